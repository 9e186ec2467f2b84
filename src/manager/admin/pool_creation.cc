#include "manager/admin/pool_creation.h"

#include "manager/admin/admin_client.h"
#include "runtime/condition.h"

namespace pairstore {

Task<Result<bool>> find_existing_pool(Runtime& runtime, PoolLocator pool, Duration timeout) {
  const TimePoint deadline = runtime.get_time() + timeout;
  while (true) {
    const PoolView view = co_await fetch_pool_view(runtime, pool, kDefaultStatusTimeout);
    if (view.record.epoch() != 0) co_return true;
    if (view.is_awaiting_creation()) co_return false;
    if (runtime.get_time() >= deadline) {
      co_return make_error(ErrorCode::kUnavailable,
                           "pool {} can be created only while both controllers run, reach all "
                           "three shelves and know of no earlier pool: {}",
                           pool.get_pool().name, view.get_offline_reason());
    }
    co_await sleep_for(runtime, pool.get_settings().detection.heartbeat_interval);
  }
}

Task<Status> create_pool(Runtime& runtime, PoolLocator pool, bool is_new_cluster,
                         Duration timeout) {
  proto::AdminRequest request;
  request.mutable_create_pool()->set_is_new_cluster(is_new_cluster);
  const auto reply = co_await send_admin_request(runtime, pool, pool.get_pool().home_owner_index,
                                                 request, timeout);
  co_return reply ? Status() : forward_error(reply);
}

}  // namespace pairstore
