// Chooses the pool of a replica from the answers of a remote cluster's pools.
#pragma once

#include "replication/remote_cluster.h"

namespace pairstore {

using RemoteAnswers = std::vector<std::optional<Result<RemoteReplication>>>;

// answers is parallel to pools, and each has arrived or failed. Returns the pool that has the
// replication, or else the one in which to create it. See RemoteCluster::locate_replication().
Result<RemoteReplication> choose_remote_pool(const std::vector<PoolLocator>& pools,
                                             const RemoteAnswers& answers, bool had_replica);

}  // namespace pairstore
