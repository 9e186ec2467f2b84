#pragma once

#include "config/cluster_config.h"

namespace pairstore {

// The optional threads of one pool in one process.
struct ThreadPlan {
  size_t reader_count = 0;
  IoThreadOptions pool_loop_io;
  IoThreadOptions worker_io;
  IoThreadOptions shelf_io;
};

// core_count is that of the process, which may have to serve every pool of its pair.
ThreadPlan plan_threads(const PoolLocator& pool, size_t core_count);

}  // namespace pairstore
