#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "base/types.h"
#include "protocol/pool_state.pb.h"

namespace pairstore {

using VolumeIdSet = absl::btree_set<VolumeId>;

// Finds the entries of a VolumeCatalog by their proto::VolumeProtection. It stores nothing.
class ProtectionIndex {
 public:
  // Maps a deadline's running_milliseconds and its volume to its unix_milliseconds.
  using Deadlines = absl::btree_map<std::pair<uint64_t, VolumeId>, int64_t>;
  // The named volumes, by the name of their group or schedule. No set is empty.
  using MembersByName = absl::btree_map<std::string, VolumeIdSet>;

  void add_volume(const proto::PoolMetadata::Volume& volume);
  // Requires that volume has the name and protection with which it was added.
  void remove_volume(const proto::PoolMetadata::Volume& volume);

  [[nodiscard]] const Deadlines& get_lock_ends() const { return lock_ends_; }
  [[nodiscard]] const Deadlines& get_deletion_expiries() const { return deletion_expiries_; }
  // A deletion issues a new ID, so these are in the order of their deletions.
  [[nodiscard]] const VolumeIdSet& get_deleted_ids() const { return deleted_ids_; }
  // Those of them that have no name. See deletion_transit.h.
  [[nodiscard]] size_t get_hidden_deletion_count() const {
    return deleted_ids_.size() - transit_count_;
  }
  // Returns the first deleted volume with this UUID or deletion ID, or 0.
  [[nodiscard]] VolumeId find_deleted_id(const std::string& uuid) const;
  // The encoded size of the deleted volumes' names and mappings.
  [[nodiscard]] uint64_t get_deletion_bytes() const { return deletion_bytes_; }
  [[nodiscard]] const MembersByName& get_groups() const { return groups_; }
  [[nodiscard]] const MembersByName& get_schedules() const { return schedules_; }
  // The deleted members, which the two functions above omit.
  [[nodiscard]] const MembersByName& get_deleted_groups() const { return deleted_groups_; }
  [[nodiscard]] const MembersByName& get_deleted_schedules() const { return deleted_schedules_; }
  // These three are by the name of the replication: its volumes, the snapshots of its recovery
  // points, and the staging volumes of its unfinished update.
  [[nodiscard]] const MembersByName& get_replications() const { return replications_; }
  [[nodiscard]] const MembersByName& get_points() const { return points_; }
  [[nodiscard]] const MembersByName& get_updates() const { return updates_; }

 private:
  Deadlines lock_ends_;
  Deadlines deletion_expiries_;
  VolumeIdSet deleted_ids_;
  absl::btree_set<std::pair<std::string, VolumeId>> deleted_uuids_;
  uint64_t deletion_bytes_ = 0;
  size_t transit_count_ = 0;
  MembersByName groups_;
  MembersByName schedules_;
  MembersByName deleted_groups_;
  MembersByName deleted_schedules_;
  MembersByName replications_;
  MembersByName points_;
  MembersByName updates_;
};

}  // namespace pairstore
