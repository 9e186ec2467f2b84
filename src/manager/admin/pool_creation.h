#pragma once

#include "manager/admin/pool_view.h"

namespace pairstore {

// Returns true once the pool is known to exist, and false once both controllers report that their
// journals and all three shelves are empty. Fails if neither is known after timeout.
Task<Result<bool>> find_existing_pool(Runtime& runtime, PoolLocator pool, Duration timeout);

// Makes the home owner create the pool, and waits until it serves. Does nothing to a pool that the
// home owner finds on the shelves. See AdminRequest for is_new_cluster. With expected_status, the
// request fails if the home owner's incarnation or request fence has changed since.
Task<Status> create_pool(Runtime& runtime, PoolLocator pool, bool is_new_cluster, Duration timeout,
                         const proto::PoolStatus* expected_status = nullptr);

}  // namespace pairstore
