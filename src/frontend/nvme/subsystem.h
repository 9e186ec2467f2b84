#pragma once

#include "base/logger.h"
#include "config/cluster_config.h"
#include "frontend/pool_port.h"
#include "runtime/runtime.h"

namespace pairstore::nvme {

// What the associations of one pool on one controller share.
struct Subsystem {
  Runtime& runtime;
  PoolLocator pool;
  Logger logger;
  PoolPort& port;
  std::shared_ptr<const AccessView> view;  // Null while this controller's copy may be out of date.
  uint64_t ana_change_count = 1;
  // Destroys the queues and associations that are closed.
  std::unique_ptr<Timer> cleanup_timer;
};

}  // namespace pairstore::nvme
