#pragma once

#include "config/cluster_config.h"
#include "protocol/move.pb.h"

namespace pairstore {

// For a pool that the cluster file lacks. Replaces the pairs of cluster with one that has the
// controllers and the pool of location, and no shelf addresses. The result refers to cluster.
inline Result<PoolLocator> configure_unlisted_pool(const proto::PoolLocation& location,
                                                   ClusterConfig& cluster) {
  if (location.controllers_size() != kControllerCount || location.pool_index() > UINT16_MAX) {
    return make_error(ErrorCode::kProtocolError,
                      "the location of pool {} has {} controllers and pool index {}, expected {} "
                      "controllers and an index up to {}",
                      location.pool_name(), location.controllers_size(), location.pool_index(),
                      kControllerCount, UINT16_MAX);
  }
  PairConfig pair;
  for (size_t index = 0; index < kControllerCount; ++index) {
    const auto& controller = location.controllers(static_cast<int>(index));
    pair.controllers[index].name = controller.name();
    pair.controllers[index].address = {controller.host(), static_cast<uint16_t>(controller.port())};
  }
  pair.pools.resize(location.pool_index() + 1);
  pair.pools.back().name = location.pool_name();
  cluster.pairs = {pair};
  return PoolLocator{.cluster = &cluster, .pool_index = location.pool_index()};
}

}  // namespace pairstore
