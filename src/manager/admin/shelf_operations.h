// Adds shelves to the stripes of running pools, and retires them.
#pragma once

#include "base/task.h"
#include "config/cluster_config.h"
#include "runtime/runtime.h"

namespace pairstore {

struct ShelfLocator {
  std::vector<PoolLocator> pair_pools;  // Every pool of the shelf's pair.
  size_t shelf_index = 0;
};

Result<ShelfLocator> find_shelf(const ClusterConfig& config, std::string_view name);

// Returns once a checkpoint of each pool has stored the addition. Old segments are widened
// afterwards. Requires that both controllers run with the shelf in their cluster file. Repeating it
// is harmless, and it ends a drain.
Task<Status> add_shelf(Runtime& runtime, ShelfLocator shelf);

// Returns once no pool needs the shelf, or with should_wait false, once each has stored the start
// of its drain. That continues without the caller. Calls report_progress with the remaining bytes.
Task<Status> retire_shelf(Runtime& runtime, ShelfLocator shelf, bool should_wait,
                          std::function<void(const PoolLocator&, uint64_t)> report_progress);

}  // namespace pairstore
