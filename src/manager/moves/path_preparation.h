#pragma once

#include "manager/moves/move_context.h"

namespace pairstore {

// Gives the NVMe and iSCSI hosts of a move standby paths to its destination, before the cutover.
class PathPreparation {
 public:
  explicit PathPreparation(MoveContext& context) : context_(context) {}

  // Asks the source which hosts use the volumes. The commit fails if that changes.
  Task<Status> read_source_hosts();
  // Requires that the images have the mappings as of read_source_hosts() or later. Returns false,
  // and reports the hosts in the move's progress, while one of them could not switch.
  Task<Result<bool>> check_destination();

  // For CommitExport.
  [[nodiscard]] uint64_t get_host_digest() const { return source_paths_.host_digest(); }

 private:
  Task<Status> update_standby_mappings();
  [[nodiscard]] NameSet list_awaited_hosts(const proto::MovePaths& destination_paths);

  MoveContext& context_;
  proto::MovePaths source_paths_;
  std::optional<uint64_t> announced_digest_;
  std::optional<TimePoint> start_time_;
  // Since when every host has had a path to the destination's owner.
  std::optional<TimePoint> owner_ready_time_;
};

}  // namespace pairstore
