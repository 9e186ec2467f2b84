#pragma once

#include "config/cluster_config.h"

namespace pairstore {

// The optional threads of one pool in a controller.
struct ThreadPlan {
  // The controller's front-end threads, which its pools share. Each is a reader of every pool.
  size_t reader_count = 0;
  size_t encoder_count = 0;
  size_t log_count = 0;  // See LogThreads.
};

// core_count is that of the process, which may have to serve every pool of its pair.
ThreadPlan plan_threads(const PoolLocator& pool, size_t core_count);

}  // namespace pairstore
