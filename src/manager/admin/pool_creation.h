#pragma once

#include "manager/admin/pool_view.h"

namespace pairstore {

// Returns true once the pool is known to exist, and false once both controllers report that their
// journals and all three shelves are empty. Fails if neither is known after timeout.
Task<Result<bool>> find_existing_pool(Runtime& runtime, PoolLocator pool, Duration timeout);

// Makes the home owner create the pool, and waits until it serves. Does nothing to a pool that the
// home owner finds on the shelves. See AdminRequest for is_new_cluster and expected_incarnation.
Task<Status> create_pool(Runtime& runtime, PoolLocator pool, bool is_new_cluster, Duration timeout,
                         std::optional<uint64_t> expected_incarnation = std::nullopt);

}  // namespace pairstore
