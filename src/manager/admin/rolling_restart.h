#pragma once

#include "manager/admin/pool_move.h"

namespace pairstore {

struct RestartPlan {
  std::vector<std::vector<PoolLocator>> pairs;  // The pools of each.
  bool includes_managers = false;
  bool includes_shelves_and_watchdogs = false;
  bool may_change_journal_size = false;
  size_t max_concurrent_pair_count = 1;
};

// Restarts the managers, and then each pair's nodes one at a time. A controller gets a planned
// takeover, a restart and a giveback. Once a pair is not fully redundant, before or after a
// restart, no further pair starts.
Task<Status> restart_nodes(Runtime& runtime, RestartPlan plan, MoveOptions options);

}  // namespace pairstore
