#pragma once

#include "manager/admin/pool_move.h"

namespace pairstore {

// Gives the pair of pools the journal_size of their cluster file, or finishes an interrupted
// attempt. Returns once every pool is redundant again.
Task<Status> resize_journal(Runtime& runtime, std::vector<PoolLocator> pools, MoveOptions options);

}  // namespace pairstore
