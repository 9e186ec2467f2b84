#pragma once

#include "base/task.h"
#include "config/cluster_config.h"
#include "io/runtime.h"

namespace pairstore {

// Verifies all data, parity and metadata of the pool's last checkpoint, and returns one line for
// each defect. It reserves the disks but repairs nothing. Both controllers must be stopped. Stopped
// shelves whose directories are on this machine are served from runtime meanwhile.
Task<Result<std::vector<std::string>>> check_pool(Runtime& runtime, PoolLocator pool);

}  // namespace pairstore
