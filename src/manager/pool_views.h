#pragma once

#include "manager/admin/pool_view.h"
#include "manager/catalog/pool_gateway.h"

namespace pairstore {

// Blocks while the event loop of gateway fetches the views.
inline Result<std::vector<PoolView>> fetch_pool_views(PoolGateway& gateway,
                                                      const std::vector<PoolLocator>& pools) {
  const auto fetch_views = [](std::vector<PoolLocator> fetched_pools,
                              Runtime& runtime) -> Task<Result<std::vector<PoolView>>> {
    co_return co_await fetch_pool_views(runtime, fetched_pools, kDefaultStatusTimeout);
  };
  return gateway.run_task<std::vector<PoolView>>(std::bind_front(+fetch_views, pools));
}

}  // namespace pairstore
