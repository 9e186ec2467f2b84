#pragma once

#include "protocol/disks.pb.h"

namespace pairstore {

// A stalled disk stays in service until detection.shelf_timeout has passed.
inline bool is_disk_in_service(const proto::DataDiskStatus& disk) {
  return disk.health() == proto::DISK_HEALTH_ONLINE ||
         disk.health() == proto::DISK_HEALTH_REBUILDING ||
         disk.health() == proto::DISK_HEALTH_STALLED;
}

}  // namespace pairstore
