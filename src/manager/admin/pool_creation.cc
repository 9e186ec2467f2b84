#include "manager/admin/pool_creation.h"

#include "manager/admin/admin_client.h"
#include "manager/admin/running_configuration.h"
#include "runtime/condition.h"

namespace pairstore {
namespace {

// The home owner encrypts the pool with its own key, so a partner with another could never take it.
Status check_keys_equal(const PoolView& view) {
  const size_t home_index = view.pool.get_pool().home_owner_index;
  const Result<proto::PoolStatus>& home = view.replies[home_index];
  const Result<proto::PoolStatus>& partner = view.replies[1 - home_index];
  if (!home) return forward_error(home);
  if (!partner) return forward_error(partner);
  const std::string& home_key = home->configuration().key_fingerprint();
  const std::string& partner_key = partner->configuration().key_fingerprint();
  if (home_key == partner_key || home_key.empty() || partner_key.empty() ||
      !get_running_configuration(view.pool, *home).settings.encryption.enabled) {
    return {};
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "cannot create pool {}: {} and {} run with different key files; copy one "
                    "key_file to both and restart them, but first keep a copy of a key that "
                    "another pool uses",
                    view.pool.get_pool().name, view.get_controller_name(0),
                    view.get_controller_name(1));
}

}  // namespace

Task<Result<bool>> find_existing_pool(Runtime& runtime, PoolLocator pool, Duration timeout) {
  const TimePoint deadline = runtime.get_time() + timeout;
  while (true) {
    const PoolView view = co_await fetch_pool_view(runtime, pool, kDefaultStatusTimeout);
    if (view.record.epoch() != 0) co_return true;
    if (view.is_awaiting_creation()) {
      if (const Status status = check_keys_equal(view); !status) co_return forward_error(status);
      co_return false;
    }
    if (runtime.get_time() >= deadline) {
      co_return make_error(ErrorCode::kUnavailable,
                           "pool {} can be created only while both controllers run, reach all "
                           "three shelves and have no journal of an earlier pool (see \"Recreating "
                           "a pair's pools\" in the runbook): {}",
                           pool.get_pool().name, view.get_offline_reason());
    }
    co_await sleep_for(runtime, pool.get_settings().detection.heartbeat_interval);
  }
}

Task<Status> create_pool(Runtime& runtime, PoolLocator pool, bool is_new_cluster, Duration timeout,
                         const proto::PoolStatus* expected_status) {
  proto::AdminRequest request;
  if (expected_status != nullptr) {
    request.set_expected_incarnation(expected_status->incarnation());
    request.set_expected_request_fence(expected_status->request_fence());
  }
  request.mutable_create_pool()->set_is_new_cluster(is_new_cluster);
  const auto reply = co_await send_admin_request(runtime, pool, pool.get_pool().home_owner_index,
                                                 request, timeout);
  co_return reply ? Status() : forward_error(reply);
}

}  // namespace pairstore
