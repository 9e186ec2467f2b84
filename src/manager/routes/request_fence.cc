#include "manager/routes/request_fence.h"

#include <set>

#include "config/topology.h"
#include "manager/admin/admin_client.h"
#include "manager/catalog/request_records.h"
#include "manager/pool_views.h"

namespace pairstore {
namespace {

// The name of a pool and the index of a controller.
using FenceOwner = std::pair<std::string, size_t>;

// The controllers whose request fences the attempts of one request have read.
struct FenceHolders {
  std::string last_attempt_id;
  std::set<FenceOwner> of_last_attempt;
  std::set<FenceOwner> of_other_attempts;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FenceHolders, last_attempt_id, of_last_attempt,
                                   of_other_attempts)

// Returns the holders in stored, with the request's attempt as the last.
FenceHolders decode_holders(const StoredValue& stored, const ApiRequest& request) {
  FenceHolders holders;
  if (stored.is_present()) holders = nlohmann::json::parse(stored.value).get<FenceHolders>();
  if (std::exchange(holders.last_attempt_id, request.attempt_id) != request.attempt_id) {
    holders.of_other_attempts.merge(std::exchange(holders.of_last_attempt, {}));
  }
  return holders;
}

Result<bool> commit_holders(Manager& manager, const ApiRequest& request, Revision revision,
                            const FenceHolders& holders) {
  const std::string key = kRequestAttemptPrefix + request.id;
  return manager.unrecovered_store.commit_transaction(
      {.expected_revisions = {{key, revision}, {make_response_key(request.id), 0}},
       .writes = {{key, nlohmann::json(holders).dump()}}});
}

Task<Status> send_fence_requests(Runtime& runtime,
                                 std::vector<std::pair<PoolLocator, size_t>> controllers) {
  proto::AdminRequest request;
  request.mutable_advance_request_fence();
  std::vector<Task<Result<proto::AdminReply>>> replies;
  replies.reserve(controllers.size());
  for (const auto& [pool, index] : controllers) {
    replies.push_back(send_admin_request(runtime, pool, index, request, kDefaultStatusTimeout));
  }
  Status first_error;
  for (const auto& task : replies) {
    const Result<proto::AdminReply> reply = co_await task;
    if (!reply && first_error) first_error = forward_error(reply);
  }
  co_return first_error;
}

}  // namespace

Result<std::vector<PoolView>> fetch_views_before_response(Manager& manager,
                                                          const ApiRequest& request,
                                                          const std::vector<PoolLocator>& pools) {
  auto views = fetch_pool_views(manager.pools, pools);
  while (views && !request.attempt_id.empty()) {
    const auto stored = manager.unrecovered_store.read_keys(
        {make_response_key(request.id), kRequestAttemptPrefix + request.id});
    if (!stored) break;  // A route for recovery runs without the store.
    if (stored->front().is_present()) return make_answered_error();
    FenceHolders holders = decode_holders(stored->back(), request);
    for (const PoolView& view : *views) {
      for (size_t index = 0; index < kControllerCount; ++index) {
        if (!view.replies[index] || view.replies[index]->request_fence() == 0) continue;
        holders.of_last_attempt.emplace(view.pool.get_pool().name, index);
      }
    }
    if (commit_holders(manager, request, stored->back().revision, holders).value_or(true)) break;
  }
  return views;
}

Result<bool> exclude_other_attempts(Manager& manager, const ApiRequest& request,
                                    Transaction& transaction) {
  const std::string key = kRequestAttemptPrefix + request.id;
  const Result<StoredValue> stored = manager.unrecovered_store.read_key(key);
  if (!stored) return forward_error(stored);
  transaction.expected_revisions[key] = stored->revision;
  FenceHolders holders = decode_holders(*stored, request);
  if (holders.of_other_attempts.empty()) return true;
  std::vector<std::pair<PoolLocator, size_t>> controllers;
  for (const auto& [pool_name, index] : std::exchange(holders.of_other_attempts, {})) {
    const Result<PoolLocator> pool = find_pool(manager.cluster_file.load_config(), pool_name);
    if (!pool) return forward_error(pool);
    controllers.emplace_back(*pool, index);
  }
  const Status status = manager.pools.run_task<void>(
      [&controllers](Runtime& runtime) { return send_fence_requests(runtime, controllers); });
  if (!status) {
    return make_error(ErrorCode::kUnavailable,
                      "an earlier attempt of the request may still run, and cannot be fenced: {}",
                      status.error().message);
  }
  const Result<bool> is_committed = commit_holders(manager, request, stored->revision, holders);
  if (!is_committed) return is_committed;
  return false;
}

void advance_request_fences(Manager& manager, const std::vector<PoolLocator>& pools) {
  std::vector<std::pair<PoolLocator, size_t>> controllers;
  for (const PoolLocator& pool : pools) {
    for (size_t index = 0; index < kControllerCount; ++index) controllers.emplace_back(pool, index);
  }
  std::ignore = manager.pools.run_task<void>(
      [&controllers](Runtime& runtime) { return send_fence_requests(runtime, controllers); });
}

}  // namespace pairstore
