// How a host learns the pool of a volume from a manager.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "base/task.h"
#include "config/cluster_config.h"
#include "runtime/clock.h"

namespace pairstore {

// Returns all that a host needs to connect to pool.
nlohmann::ordered_json describe_location(const PoolLocator& pool);

// Returns the pools of the member pairs, with the same validity as below.
Task<Result<std::vector<PoolLocator>>> list_pools_with_manager(Clock& clock,
                                                               const ClusterConfig& cluster);

// A ClusterClientOptions::locate_volume. The pool can be in a pair that was added after cluster was
// loaded. Its locator is then valid until the process exits.
Task<Result<PoolLocator>> locate_volume_with_manager(Clock& clock, const ClusterConfig& cluster,
                                                     std::string name);

}  // namespace pairstore
