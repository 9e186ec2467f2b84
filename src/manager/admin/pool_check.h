#pragma once

#include "base/task.h"
#include "config/cluster_config.h"
#include "runtime/runtime.h"

namespace pairstore {

// Verifies all data, parity and metadata of the pool's last checkpoint, and returns one line for
// each defect. It reserves the disks but repairs nothing. Both controllers must be stopped. Stopped
// shelves whose directories are on this machine are served from runtime meanwhile.
// report_progress gets the number of bytes read so far, every 2 s.
Task<Result<std::vector<std::string>>> check_pool(Runtime& runtime, PoolLocator pool,
                                                  std::function<void(uint64_t)> report_progress);

}  // namespace pairstore
