#pragma once

#include "pool/state/volume_catalog.h"

namespace pairstore {

// Applies the records that change volume groups and schedules. Both are attributes of their
// volumes, so they move with them, and return with a volume that is undeleted.
//
// A failed operation changes nothing.
class VolumeSets {
 public:
  explicit VolumeSets(VolumeCatalog& catalog)
      : catalog_(catalog), index_(catalog.get_protection_index()) {}

  Status apply_command(const proto::ProtectionCommand& command);
  void record_run(const proto::ScheduledRun& run);

  // Fails if moving the named volumes would separate those of a group, schedule or replication.
  [[nodiscard]] Status check_move(
      const google::protobuf::RepeatedPtrField<std::string>& volume_names) const;
  // Call before the volumes leave the pool. Their groups and schedules lose their deleted volumes.
  void record_departure(std::span<const Volume* const> volumes);

 private:
  using Members = proto::ProtectionCommand::GroupMembers;

  Status add_to_group(const Members& members);
  // A volume that joins a group also joins the replication that sends all of the group's volumes.
  [[nodiscard]] Result<std::optional<proto::ReplicationMembership>> find_group_replication(
      const std::string& group_name, const VolumeIdSet& new_ids) const;
  Status remove_from_group(const Members& members);
  Status create_schedule(const proto::ProtectionCommand::CreateSchedule& command);
  // These two also change the deleted volumes.
  void dissolve_group(const std::string& name);
  void dissolve_schedule(const std::string& name);
  [[nodiscard]] Result<VolumeIdSet> find_volumes(
      const google::protobuf::RepeatedPtrField<std::string>& names) const;
  [[nodiscard]] Status check_set_size(const VolumeIdSet& volume_ids) const;
  [[nodiscard]] Status check_schedule_count(const VolumeIdSet& volume_ids,
                                            size_t added_count) const;

  VolumeCatalog& catalog_;
  const ProtectionIndex& index_;
};

// Returns an empty set if the name is unknown.
VolumeIdSet get_members(const ProtectionIndex::MembersByName& sets, const std::string& name);

}  // namespace pairstore
