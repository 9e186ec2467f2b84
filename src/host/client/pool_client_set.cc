#include "host/client/pool_client_set.h"

#include "config/topology.h"
#include "host/client/pool_location.h"
#include "host/client/request_dispatcher.h"

namespace pairstore {
namespace {

// Outlasts a usual takeover, and bounds how long an unreachable pool delays the first use of
// another.
constexpr Duration kSessionCheckTimeout = std::chrono::seconds(5);
constexpr Duration kSessionCheckInterval = std::chrono::milliseconds(250);
// As last_older_client_id, it makes a pool refuse the session if it knows any namesake.
constexpr ClientId kLowestClientId = 1;

// Returns false if the query ends by the client's request_timeout.
Task<bool> send_session_query(PoolClient& client, Condition& reply_condition) {
  proto::MoveQuery query;
  query.set_locate_volume_id(0);  // This kind of query needs a valid session.
  const auto reply = client.query_move(std::move(query));
  const auto result = co_await reply;
  reply_condition.notify_all();
  co_return result || result.error().code != ErrorCode::kTimeout;
}

}  // namespace

PoolClientSet::PoolClientSet(Runtime& runtime, const ClusterConfig& cluster,
                             PoolClientOptions options)
    : runtime_(runtime), cluster_(cluster), options_(std::move(options)) {
  options_.group = std::make_shared<DispatcherGroup>();
}

PoolClient& PoolClientSet::renew_client(const std::string& pool_name) {
  std::unique_ptr<PoolClient>& client = clients_.at(pool_name);
  replace_failed_client(client, kLowestClientId);
  return *client;
}

Result<PoolClient*> PoolClientSet::get_destination_client(
    const proto::MoveQueryResult::Redirect& redirect) {
  if (const auto entry = clients_.find(redirect.destination().pool_name());
      entry != clients_.end()) {
    replace_failed_client(entry->second, redirect.destination_client_id());
    return entry->second.get();
  }
  const Result<PoolLocator> pool = resolve_location(redirect.destination());
  if (!pool) return forward_error(pool);
  PoolClientOptions options = options_;
  options.last_older_client_id = redirect.destination_client_id();
  return &get_client(*pool, options);
}

Task<Status> PoolClientSet::check_first_use(PoolLocator pool, std::optional<Duration> timeout) {
  if (options_.instance_name.empty() || has_client(pool)) co_return Status();
  const TimePoint start_time = runtime_.get_time();
  std::optional<std::string> silent_name = co_await check_sessions(kSessionCheckTimeout);
  if (!silent_name || has_client(pool)) co_return Status();

  PoolClientOptions probe_options = options_;
  probe_options.group = nullptr;
  probe_options.request_timeout = timeout;
  probe_options.last_older_client_id = kLowestClientId;
  const auto probe = create_pool_client(runtime_, pool, probe_options);
  const Status status = co_await probe->open_session();
  if (status) {
    PoolClientOptions options = options_;
    options.last_older_client_id = probe->get_statistics().client_id;
    get_client(pool, options);
  }
  if (status || status.error().code != ErrorCode::kFenced) co_return status;

  while (silent_name && runtime_.get_time() - start_time < timeout.value_or(Duration::max())) {
    co_await sleep_for(runtime_, kSessionCheckInterval);
    silent_name = co_await check_sessions(kSessionCheckTimeout);
    if (has_client(pool)) co_return Status();
  }
  if (!silent_name) co_return Status();
  co_return make_error(ErrorCode::kTimeout,
                       "another process has used instance name '{}' in pool {}, and pool {} does "
                       "not answer whether it has replaced this one; see 'pairstore status'",
                       options_.instance_name, pool.get_pool().name, *silent_name);
}

Task<std::optional<std::string>> PoolClientSet::check_sessions(Duration timeout) {
  Condition condition(runtime_);
  std::map<std::string, Task<bool>> checks;
  std::optional<std::string> silent_name;
  for (const auto& [name, client] : clients_) {
    const PoolClientStatistics statistics = client->get_statistics();
    if (statistics.client_id == 0 || statistics.has_failed) continue;
    if (statistics.is_pool_offline) {
      silent_name = name;
    } else {
      checks[name] = send_session_query(*client, condition);
    }
  }
  const auto is_running = [](const auto& entry) { return entry.second.is_running(); };
  const auto is_complete = [&] { return std::ranges::none_of(checks, is_running); };
  const auto wait = condition.wait_until(is_complete, timeout);
  co_await wait;
  for (const auto& [name, check] : checks) {
    if (check.is_running()) co_return name;
    const bool is_answered = co_await check;
    if (!is_answered) co_return name;
  }
  co_return silent_name;
}

Task<Status> PoolClientSet::close_sessions(Duration timeout) {
  std::vector<Task<Status>> tasks;
  tasks.reserve(clients_.size());
  for (const auto& [name, client] : clients_) tasks.push_back(client->close_session(timeout));
  Status first_error;
  for (const auto& task : tasks) {
    const Status status = co_await task;
    if (first_error) first_error = status;
  }
  co_return first_error;
}

PoolClient& PoolClientSet::get_client(const PoolLocator& pool, const PoolClientOptions& options) {
  auto& client = clients_[pool.get_pool().name];
  if (!client) client = create_pool_client(runtime_, pool, options);
  replace_failed_client(client, options.last_older_client_id);
  return *client;
}

void PoolClientSet::replace_failed_client(std::unique_ptr<PoolClient>& client,
                                          ClientId last_older_client_id) {
  if (auto successor = client->create_successor(last_older_client_id)) {
    failed_clients_.push_back(std::exchange(client, std::move(successor)));
  }
}

Result<PoolLocator> PoolClientSet::resolve_location(const proto::PoolLocation& location) {
  if (auto pool = find_pool(cluster_, location.pool_name())) return pool;
  Result<PoolLocator> pool =
      configure_unlisted_pool(location, unlisted_pools_.emplace_back(cluster_));
  if (!pool) unlisted_pools_.pop_back();
  return pool;
}

proto::PoolLocation make_pool_location(const PoolLocator& pool) {
  proto::PoolLocation location;
  location.set_pool_name(pool.get_pool().name);
  location.set_pool_index(static_cast<uint32_t>(pool.pool_index));
  for (const ControllerConfig& config : pool.get_pair().controllers) {
    proto::PoolLocation::Controller& controller = *location.add_controllers();
    controller.set_name(config.name);
    controller.set_host(config.address.host);
    controller.set_port(config.address.port);
  }
  return location;
}

}  // namespace pairstore
