#pragma once

#include "pool/state/pool_state.h"

namespace pairstore {

// Returns the parts of range that hold data, as of the call. The rest reads as zeros.
Task<Result<proto::AllocationMap>> find_allocated_extents(const PoolState& state, Store& store,
                                                          BlockRange range);

}  // namespace pairstore
