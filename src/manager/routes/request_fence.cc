#include "manager/routes/request_fence.h"

#include "manager/catalog/request_records.h"

namespace pairstore {
namespace {

Task<Result<std::vector<PoolView>>> fetch_views_as_result(Runtime& runtime,
                                                          std::vector<PoolLocator> pools) {
  co_return co_await fetch_pool_views(runtime, pools, kDefaultStatusTimeout);
}

}  // namespace

Result<std::vector<PoolView>> fetch_views_before_response(Manager& manager,
                                                          const ApiRequest& request,
                                                          const std::vector<PoolLocator>& pools) {
  auto views = manager.pools.run_task<std::vector<PoolView>>(
      [&pools](Runtime& runtime) { return fetch_views_as_result(runtime, pools); });
  // A route for recovery runs without the store.
  const auto response = manager.unrecovered_store.read_key(make_response_key(request.id));
  if (response && response->is_present()) return make_answered_error();
  return views;
}

}  // namespace pairstore
