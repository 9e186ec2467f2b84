#include "manager/catalog/pool_gateway.h"

#include <absl/cleanup/cleanup.h>

#include "config/units.h"
#include "manager/admin/pool_view.h"
#include "protocol/volume_rules.h"
#include "runtime/condition.h"

namespace pairstore {
namespace {

// Further calls get the short timeout, so that an offline pool cannot occupy every server thread.
constexpr size_t kMaxWaitingCallsPerPool = 32;
constexpr Duration kOverloadTimeout = std::chrono::seconds(2);
constexpr Duration kDiagnosisTimeout = std::chrono::milliseconds(250);

template <typename T>
Task<> store_result(Task<T> task, std::optional<T>& result, Condition& finished) {
  result.emplace(co_await task);
  finished.notify_all();
}

// Returns true if the error of result is permanent for a PoolClient, but not for the pool.
template <typename T>
bool needs_new_client(const Result<T>& result) {
  return !result && (result.error().code == ErrorCode::kDataLoss ||
                     result.error().code == ErrorCode::kPermissionDenied ||
                     result.error().code == ErrorCode::kProtocolError);
}

}  // namespace

PoolGateway::PoolGateway(std::unique_ptr<UringRuntime> runtime,
                         std::function<void(const std::string&)> on_answer)
    : runtime_(std::move(runtime)),
      on_answer_(std::move(on_answer)),
      thread_([this] { runtime_->run(); }) {}

PoolGateway::~PoolGateway() {
  cancel_tasks();
  runtime_->stop();
  thread_.join();
  std::vector<Task<Status>> closures;
  closures.reserve(clients_.size());
  for (const auto& [name, client] : clients_) {
    closures.push_back(client->close_session(kDiagnosisTimeout));
  }
  // A session that cannot be closed expires.
  for (Task<Status>& closure : closures) std::ignore = runtime_->run_task(std::move(closure));
}

std::vector<Result<proto::QueryResult>> PoolGateway::query_pools(
    const std::vector<PoolLocator>& pools, const std::string& selector, Duration timeout) {
  proto::Query query;
  query.set_volume_name(selector);
  return execute_queries(pools, query, timeout);
}

std::vector<Result<proto::QueryResult>> PoolGateway::execute_queries(
    const std::vector<PoolLocator>& pools, const proto::Query& query, Duration timeout) {
  auto results = run_queries<proto::QueryResult>(
      pools, [&](PoolClient& client) { return client.execute_query(query); }, timeout);
  for (size_t index = 0; index < pools.size(); ++index) {
    if (on_answer_ && results[index]) on_answer_(pools[index].get_pool().name);
  }
  return results;
}

std::vector<Result<proto::QueryResult>> PoolGateway::query_families(
    const std::vector<PoolLocator>& pools, const std::string& name, Duration timeout,
    uint64_t request_digest) {
  proto::Query query;
  query.set_request_digest(request_digest);
  if (!name.empty()) query.set_volume_name(split_snapshot_name(name).first + kSnapshotSeparator);
  query.set_omits_snapshots(true);
  query.set_required_snapshot_name(name);
  return execute_queries(pools, query, timeout);
}

Result<proto::QueryResult> PoolGateway::query_family(const PoolLocator& pool,
                                                     const std::string& name, Duration timeout,
                                                     uint64_t request_digest) {
  return std::move(query_families({pool}, name, timeout, request_digest).front());
}

std::vector<Result<proto::MoveQueryResult>> PoolGateway::query_moves(
    const std::vector<PoolLocator>& pools, const proto::MoveQuery& query, Duration timeout) {
  return run_queries<proto::MoveQueryResult>(
      pools, [&](PoolClient& client) { return client.query_move(query); }, timeout);
}

Result<proto::QueryResult> PoolGateway::query_pool(const PoolLocator& pool,
                                                   const std::string& selector, Duration timeout) {
  return std::move(query_pools({pool}, selector, timeout).front());
}

Status PoolGateway::execute_command(const PoolLocator& pool, const proto::Command& command,
                                    Duration timeout) {
  const ClientCall<void> call = [&](PoolClient& client) { return client.execute_command(command); };
  return run_task<void>([&](Runtime&) { return call_pool(pool, call, timeout); });
}

std::vector<Status> PoolGateway::execute_commands(const std::vector<PoolLocator>& pools,
                                                  const proto::Command& command, Duration timeout) {
  return run_queries<void>(
      pools, [&](PoolClient& client) { return client.execute_command(command); }, timeout);
}

void PoolGateway::cancel_tasks() {
  runtime_->post([this] {
    is_cancelled_ = true;
    tasks_.cancel_tasks();
  });
}

void PoolGateway::start_task(std::move_only_function<Task<>(Runtime&)> start) {
  runtime_->post([this, start = std::move(start)]() mutable {
    if (!is_cancelled_) tasks_.add_task(start(*runtime_));
    start = nullptr;
  });
}

template <typename T>
Task<Result<T>> PoolGateway::call_pool(PoolLocator pool, ClientCall<T> call, Duration timeout) {
  const std::string& name = pool.get_pool().name;
  std::shared_ptr<PoolClient>& entry = clients_[name];
  if (!entry) entry = create_pool_client(*runtime_, pool, {.is_logging_enabled = false});
  size_t& call_count = call_counts_[name];
  if (++call_count > kMaxWaitingCallsPerPool) timeout = std::min(timeout, kOverloadTimeout);
  const absl::Cleanup end_call = Callback<>([&call_count] { --call_count; });
  const std::shared_ptr<PoolClient> client = entry;
  std::optional<Result<T>> result;
  Condition finished(*runtime_);
  const Task<> request = store_result(call(*client), result, finished);
  if (!result) co_await finished.wait(timeout);
  // Replacing the client also drops the requests that nobody waits for any longer.
  if (!result || needs_new_client(*result)) {
    std::erase_if(clients_, [&client](const auto& other) { return other.second == client; });
  }
  if (result) co_return std::move(*result);
  const PoolView view = co_await fetch_pool_view(*runtime_, pool, kDiagnosisTimeout);
  const std::string reason = view.get_offline_reason();
  co_return make_error(ErrorCode::kTimeout, "pool {} did not answer within {}: {}", name,
                       format_duration(timeout),
                       reason.empty() ? "it is busy" : "it is offline: " + reason);
}

template <typename T>
Task<Result<T>> PoolGateway::send_query(PoolLocator pool, ClientCall<T> call, Duration timeout) {
  auto result = co_await call_pool(pool, call, timeout);
  if (needs_new_client(result)) result = co_await call_pool(pool, call, timeout);
  co_return result;
}

template <typename T>
Task<Result<std::vector<Result<T>>>> PoolGateway::send_queries(
    const std::vector<PoolLocator>& pools, ClientCall<T> call, Duration timeout) {
  std::vector<Task<Result<T>>> queries;
  queries.reserve(pools.size());
  for (const PoolLocator& pool : pools) queries.push_back(send_query(pool, call, timeout));
  std::vector<Result<T>> results;
  results.reserve(pools.size());
  for (const auto& running_query : queries) results.push_back(co_await running_query);
  co_return results;
}

template <typename T>
std::vector<Result<T>> PoolGateway::run_queries(const std::vector<PoolLocator>& pools,
                                                const ClientCall<T>& call, Duration timeout) {
  using Results = std::vector<Result<T>>;
  auto results = run_task<Results>([&](Runtime&) { return send_queries(pools, call, timeout); });
  return results ? std::move(*results) : Results(pools.size(), forward_error(results));
}

}  // namespace pairstore
