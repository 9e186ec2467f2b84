#pragma once

#include <algorithm>
#include <functional>

#include "base/types.h"
#include "config/cluster_config.h"
#include "protocol/disks.pb.h"

namespace pairstore {

// A stalled disk stays in service until detection.shelf_timeout has passed.
inline bool is_disk_in_service(const proto::DataDiskStatus& disk) {
  return disk.health() == proto::DISK_HEALTH_ONLINE ||
         disk.health() == proto::DISK_HEALTH_REBUILDING ||
         disk.health() == proto::DISK_HEALTH_STALLED;
}

// Turns a store's report, which describes its memory, into the one that operators see: all disks
// are online and the result is 0 only if any owner could lose any one shelf now. is_shelf_complete
// judges a shelf's mailbox and log disks, without which all of used_bytes is at risk. Returns the
// degraded bytes.
inline uint64_t add_pending_repairs(proto::RedundancyStatus& status, uint64_t degraded_bytes,
                                    uint64_t used_bytes,
                                    const std::function<bool(size_t)>& is_shelf_complete) {
  const uint64_t total_bytes = std::max<uint64_t>(used_bytes, kBlockSize);
  // A retired quorum shelf has no data disks, but the pool still needs its vote.
  for (size_t shelf_index = 0; shelf_index < kQuorumShelfCount; ++shelf_index) {
    if (!is_shelf_complete(shelf_index)) degraded_bytes = std::max(degraded_bytes, total_bytes);
  }
  for (proto::DataDiskStatus& disk : *status.mutable_disks()) {
    uint64_t pending_bytes = disk.uncommitted_bytes() * status.data_column_count();
    if (!is_shelf_complete(disk.shelf_index())) pending_bytes = total_bytes;
    if (pending_bytes == 0) continue;
    if (disk.health() == proto::DISK_HEALTH_ONLINE) disk.set_health(proto::DISK_HEALTH_REBUILDING);
    degraded_bytes = std::max(degraded_bytes, pending_bytes);
  }
  return degraded_bytes;
}

}  // namespace pairstore
