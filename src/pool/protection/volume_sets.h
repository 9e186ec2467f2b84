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
  // For a deleted volume: the replication that it must join with its group, if any.
  [[nodiscard]] Result<std::optional<proto::ReplicationMembership>> find_group_replication(
      const Volume& volume) const {
    return find_group_replication(volume.protection().group_name(), {volume.id()});
  }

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
  // Includes the deleted members if the catalog is strict.
  [[nodiscard]] VolumeIdSet list_all_members(const ProtectionIndex::MembersByName& sets,
                                             const ProtectionIndex::MembersByName& deleted_sets,
                                             const std::string& name) const;
  // These two also change the deleted volumes.
  void dissolve_group(const std::string& name);
  void dissolve_schedule(const std::string& name);
  [[nodiscard]] Result<VolumeIdSet> find_volumes(
      const google::protobuf::RepeatedPtrField<std::string>& names) const;

  VolumeCatalog& catalog_;
  const ProtectionIndex& index_;
};

// Returns an empty set if the name is unknown.
VolumeIdSet get_members(const ProtectionIndex::MembersByName& sets, const std::string& name);

// These are for the owner, before it journals a command.
// Fails if the volume's group or one of its schedules would be too large with this name for it.
Status check_member_name(const VolumeCatalog& catalog, const Volume& volume,
                         const std::string& name);
// Fails if the pool has another group or schedule with the name of one that a move brings.
Status check_arriving_sets(const VolumeCatalog& catalog, const std::string& volume_name,
                           const proto::VolumeProtection& protection);
// Fails if a move of the named volumes would leave a deleted member of their sets behind.
Status check_departing_sets(const VolumeCatalog& catalog,
                            const google::protobuf::RepeatedPtrField<std::string>& volume_names);
// Fails if command would take a group or schedule from a deleted volume, or give it one too many.
Status check_deleted_members(const VolumeCatalog& catalog, const proto::ProtectionCommand& command);

}  // namespace pairstore
