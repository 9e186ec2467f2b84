#pragma once

#include "config/cluster_config.h"
#include "pool/state/pool_state.h"

namespace pairstore {

// Fails with kLimitExceeded if command would add mappings beyond the limit of pool. Only the owner
// checks this, before it appends the record, so a pool that already has more mappings still opens.
Status check_mapping_limit(const PoolState& state, const PoolConfig& pool,
                           const proto::Command& command);

}  // namespace pairstore
