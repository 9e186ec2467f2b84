#include "host/client/pool_client_set.h"

#include "config/topology.h"
#include "host/client/pool_location.h"
#include "host/client/request_dispatcher.h"

namespace pairstore {
namespace {

Task<> send_session_query(PoolClient& client, Condition& reply_condition) {
  proto::MoveQuery query;
  query.set_locate_volume_id(0);  // This kind of query needs a valid session.
  const auto reply = client.query_move(std::move(query));
  std::ignore = co_await reply;
  reply_condition.notify_all();
}

}  // namespace

PoolClientSet::PoolClientSet(Runtime& runtime, const ClusterConfig& cluster,
                             PoolClientOptions options)
    : runtime_(runtime), cluster_(cluster), options_(std::move(options)) {
  options_.group = std::make_shared<DispatcherGroup>();
}

Result<PoolClient*> PoolClientSet::get_destination_client(
    const proto::MoveQueryResult::Redirect& redirect) {
  if (const auto entry = clients_.find(redirect.destination().pool_name());
      entry != clients_.end()) {
    return entry->second.get();
  }
  const Result<PoolLocator> pool = resolve_location(redirect.destination());
  if (!pool) return forward_error(pool);
  PoolClientOptions options = options_;
  options.last_older_client_id = redirect.destination_client_id();
  return &get_client(*pool, options);
}

Task<> PoolClientSet::check_sessions(Duration timeout) {
  Condition condition(runtime_);
  std::vector<Task<>> checks;
  checks.reserve(clients_.size());
  for (const auto& [name, client] : clients_) {
    const PoolClientStatistics statistics = client->get_statistics();
    if (statistics.client_id == 0 || statistics.is_pool_offline) continue;
    checks.push_back(send_session_query(*client, condition));
  }
  const auto is_complete = [&checks] { return std::ranges::none_of(checks, &Task<>::is_running); };
  const auto wait = condition.wait_until(is_complete, timeout);
  co_await wait;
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
  return *client;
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
