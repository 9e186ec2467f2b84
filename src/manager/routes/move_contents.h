// What a move would take from a pool.
#pragma once

#include "manager/routes/route.h"

namespace pairstore {

// Appends the pool's deleted volumes, under the names by which a move addresses them.
Result<proto::QueryResult> query_movable_contents(Manager& manager, const PoolLocator& pool,
                                                  Duration timeout);

// A lower bound, which omits the blocks that only several snapshots share.
uint64_t estimate_moved_bytes(const proto::VolumeInfo& volume);

}  // namespace pairstore
