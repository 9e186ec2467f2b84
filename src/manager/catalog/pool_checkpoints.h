#pragma once

#include "manager/catalog/pool_gateway.h"

namespace pairstore {

// Succeeds once no rollback can discard a command that one of pools has already acknowledged.
Status wait_for_checkpoints(PoolGateway& gateway, const std::vector<PoolLocator>& pools,
                            Duration timeout);

}  // namespace pairstore
