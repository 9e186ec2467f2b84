#include "manager/admin/key_rotation.h"

#include "config/config_file.h"
#include "config/topology.h"
#include "manager/admin/admin_client.h"
#include "manager/admin/member_pairs.h"
#include "manager/admin/pool_view.h"
#include "protocol/feature_level.h"
#include "runtime/condition.h"

namespace pairstore {
namespace {

constexpr Duration kRotationRetryInterval = std::chrono::milliseconds(100);
constexpr Duration kKeyRequestTimeout = std::chrono::seconds(5);

// Fails unless the pool can be rewrapped now. One that awaits its creation can be an existing pool
// whose file systems are not mounted.
Status check_pool_is_ready(const PoolView& view) {
  for (size_t index = 0; index < kControllerCount; ++index) {
    const Result<proto::PoolStatus>& reply = view.replies[index];
    if (!reply) return forward_error(reply);
    if (supports_feature(reply->configuration(), Feature::kKeyRotation)) continue;
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} runs an earlier release, which could not unlock the pool; upgrade it",
                      view.get_controller_name(index));
  }
  if (view.is_awaiting_creation()) {
    return make_error(ErrorCode::kUnavailable, "the pool is offline, or not created yet: {}",
                      view.get_offline_reason());
  }
  if (const std::string reason = view.get_offline_reason(); !reason.empty()) {
    return make_error(ErrorCode::kUnavailable, "the pool is offline: {}", reason);
  }
  if (!supports_feature(view.record, Feature::kKeyRotation)) {
    return make_error(ErrorCode::kUnavailable, "the pool has not finished its upgrade");
  }
  const auto& shelves = view.get_best_reply().shelves();
  for (int index = 0; index < std::min<int>(shelves.size(), kQuorumShelfCount); ++index) {
    if (shelves[index] == proto::PoolStatus::SHELF_STATE_UP) continue;
    return make_error(ErrorCode::kUnavailable, "{} is not up, and would keep the former key",
                      view.pool.get_pair().shelves[index].name);
  }
  return {};
}

class KeyRotation {
 public:
  KeyRotation(Runtime& runtime, Duration timeout) : runtime_(runtime), timeout_(timeout) {}

  // Repeats the pool's steps after an error that a takeover or a restart can cause.
  Task<Status> advance_pool(PoolLocator pool, bool rewraps_key) {
    const TimePoint deadline = runtime_.get_time() + timeout_;
    while (true) {
      const Status status = co_await attempt_steps(pool, rewraps_key);
      if (status) co_return status;
      if (!status.error().is_retryable() || runtime_.get_time() >= deadline) {
        co_return make_error(status.error().code, "{}: {}", pool.get_pool().name,
                             status.error().message);
      }
      co_await sleep_for(runtime_, kRotationRetryInterval);
    }
  }

  [[nodiscard]] bool is_pending() const { return is_pending_; }

 private:
  Task<Status> attempt_steps(PoolLocator pool, bool rewraps_key) {
    const PoolView view = co_await fetch_pool_view(runtime_, pool, kDefaultStatusTimeout);
    Status status = check_pool_is_ready(view);
    for (size_t index = 0; status && index < kControllerCount; ++index) {
      status = co_await reload_keys(view, index);
    }
    if (!status || !rewraps_key) co_return status;
    const std::optional<size_t> owner_index = view.get_server_index();
    if (!owner_index) co_return make_error(ErrorCode::kUnavailable, "the owner does not answer");
    proto::AdminRequest request;
    request.mutable_rewrap_key()->set_key_fingerprint(fingerprint_);
    const auto reply =
        co_await send_admin_request(runtime_, pool, *owner_index, request, kKeyRequestTimeout);
    co_return reply ? Status() : forward_error(reply);
  }

  Task<Status> reload_keys(const PoolView& view, size_t controller_index) {
    proto::AdminRequest request;
    request.mutable_reload_keys();
    const auto reply = co_await send_admin_request(runtime_, view.pool, controller_index, request,
                                                   kKeyRequestTimeout);
    const std::string& name = view.get_controller_name(controller_index);
    if (!reply) co_return make_error(reply.error().code, "{}: {}", name, reply.error().message);
    is_pending_ = is_pending_ || reply->status().is_key_rotation_pending();
    const std::string& fingerprint = reply->status().configuration().key_fingerprint();
    if (first_controller_name_.empty()) {
      first_controller_name_ = name;
      fingerprint_ = fingerprint;
    }
    if (fingerprint == fingerprint_) co_return Status();
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "{} and {} have different new keys; copy one {} to every controller",
                         first_controller_name_, name, get_new_key_path(*view.pool.cluster));
  }

  Runtime& runtime_;
  Duration timeout_;
  std::string first_controller_name_;
  std::string fingerprint_;  // Of that controller's newest key.
  bool is_pending_ = false;
};

}  // namespace

Task<Status> rotate_master_key(Runtime& runtime, const ClusterConfig& cluster, Duration timeout,
                               std::function<void(const std::string&)> report_progress) {
  KeyRotation rotation(runtime, timeout);
  const std::vector<PoolLocator> pools = list_pools(cluster);
  for (const PoolLocator& pool : pools) {
    const Status status = co_await rotation.advance_pool(pool, /*rewraps_key=*/false);
    if (status) continue;
    co_return make_error(status.error().code, "no pool was changed: {}", status.error().message);
  }
  const Status completeness =
      co_await check_cluster_file_is_complete(runtime, cluster, timeout, /*needs_every_pool=*/true);
  if (!completeness) {
    co_return make_error(completeness.error().code, "no pool was changed: {}",
                         completeness.error().message);
  }
  if (!rotation.is_pending()) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "no controller of an encrypted pool has a new key; write one with `(umask "
                         "077; openssl rand -hex 32 >{})`, and copy it to every controller",
                         get_new_key_path(cluster));
  }
  for (const PoolLocator& pool : pools) {
    const Status status = co_await rotation.advance_pool(pool, /*rewraps_key=*/true);
    if (!status) {
      co_return make_error(status.error().code,
                           "{}; keep both key files on every controller, and repeat the command",
                           status.error().message);
    }
    report_progress(pool.get_pool().name + " needs only the new key");
  }
  co_return Status();
}

}  // namespace pairstore
