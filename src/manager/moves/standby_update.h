// Keeps the standby mappings of a move's destination equal to the source's mappings. Linux applies
// the size that any path reports, so an outdated one would shrink a host's device.
#pragma once

#include "manager/moves/move_endpoint.h"

namespace pairstore {

// Corrects the size and write protection of each. Returns false if the destination has none.
Task<Result<bool>> update_standby_attributes(MoveEndpoint& source, MoveEndpoint& destination);

// The same with clients of its own, whose requests fail after timeout.
Task<Result<bool>> update_standby_attributes(Runtime& runtime, PoolLocator source,
                                             PoolLocator destination, uint64_t move_id,
                                             Duration timeout);

}  // namespace pairstore
