#pragma once

#include "manager/admin/pool_move.h"

namespace pairstore {

// For each controller of each pair in turn: a planned takeover, a restart and a giveback. Stops at
// the first pair that is not fully redundant, before or after its restart.
Task<Status> restart_pairs(Runtime& runtime, std::vector<std::vector<PoolLocator>> pairs,
                           MoveOptions options);

}  // namespace pairstore
