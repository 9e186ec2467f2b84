#pragma once

#include "base/logger.h"
#include "frontend/flow_control.h"
#include "pool/pool_server.h"
#include "runtime/runtime.h"

namespace pairstore::nvme {

// What the associations of one pool on one controller share.
struct Subsystem {
  Runtime& runtime;
  PoolLocator pool;
  Logger logger;
  FlowControl flow_control;
  const PoolState* state = nullptr;  // Null while this controller's copy may be out of date.
  PoolServer* server = nullptr;      // Null unless this controller serves the pool.
  uint64_t ana_change_count = 1;
  // Destroys the queues and associations that are closed.
  std::unique_ptr<Timer> cleanup_timer;
};

}  // namespace pairstore::nvme
