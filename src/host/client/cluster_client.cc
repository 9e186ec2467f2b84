#include "host/client/cluster_client.h"

#include <algorithm>

#include "config/topology.h"
#include "protocol/volume_identity.h"
#include "protocol/volume_rules.h"
#include "protocol/writer_name.h"
#include "runtime/condition.h"

namespace pairstore {
namespace {

// After a failed lookup, only the pools are asked for this long, so that a host with many volumes
// waits once for a frozen manager. A volume that no listed pool has ends the delay.
constexpr Duration kLookupRetryDelay = std::chrono::seconds(10);
constexpr Duration kCutoverPollInterval = std::chrono::milliseconds(50);
constexpr Duration kLookupPollInterval = std::chrono::milliseconds(250);
constexpr Duration kClaimRetryInterval = std::chrono::milliseconds(250);

// How long a search that has found a volume waits for other pools to report the same name.
constexpr Duration kDuplicateSearchTimeout = std::chrono::milliseconds(500);
constexpr Duration kDuplicatePollInterval = std::chrono::milliseconds(10);

struct SearchState {
  Result<VolumeDescription> result;
  Condition condition;
  std::map<std::string, const PoolClient*> unanswered_clients;  // By pool name.
  Status uniqueness;
};

void add_search_result(SearchState& search, const PoolLocator& pool,
                       const proto::VolumeInfo& info) {
  if (!search.result) {
    search.result = VolumeDescription{
        pool, info.id(), info.name(), info.size_bytes(), info.is_read_only(), info.identity()};
    search.result->access = info.access();
    search.result->writer_change_count = info.writer_change_count();
    search.result->has_single_writers = info.has_single_writers();
    for (const auto& writer : info.access().writers()) {
      search.result->writers.push_back(get_stored_identity(writer, writer.name()));
    }
    return;
  }
  // With equal identities, a move has ended between the answers. The content IDs differ if a pool
  // has returned after an operator cancelled the move into it.
  const proto::VolumeIdentity& first = search.result->identity;
  if (!first.uuid().empty() && first.uuid() == info.identity().uuid() &&
      first.content_id() == info.identity().content_id()) {
    return;
  }
  search.uniqueness = make_error(
      ErrorCode::kAlreadyExists,
      "'{}' is volume {} in pool {}, and also volume {} in pool {}; 'pairstore volume list' shows "
      "both, and one must be deleted",
      info.name(), format_volume_uuid(first), search.result->pool.get_pool().name,
      format_volume_uuid(info.identity()), pool.get_pool().name);
}

Task<> query_pool(std::unique_ptr<PoolClient> client, PoolLocator pool, std::string name,
                  SearchState& search) {
  const auto contents = co_await client->query_volumes(name);
  search.unanswered_clients.erase(pool.get_pool().name);
  if (contents && !contents->volumes().empty()) {
    add_search_result(search, pool, contents->volumes(0));
  } else if (contents && !contents->moving_names().empty() && !search.result) {
    search.result =
        make_error(ErrorCode::kMoved,
                   "cannot find '{}' while its volume is moving; see `pairstore move list`", name);
  } else if (!contents && !search.result) {
    search.result = make_error(contents.error().code, "cannot find volume '{}': {}", name,
                               contents.error().message);
  }
  search.condition.notify_all();
}

}  // namespace

ClusterClient::ClusterClient(Runtime& runtime, const ClusterConfig& cluster,
                             ClusterClientOptions options)
    : runtime_(runtime), cluster_(cluster), options_(std::move(options)) {}

Task<Result<VolumeDescription>> ClusterClient::find_volume(std::string name) {
  if (const Status status = validate_volume_or_snapshot_name(name); !status) {
    co_return forward_error(status);
  }
  const TimePoint start_time = runtime_.get_time();
  Result<VolumeDescription> volume = co_await search_cluster(name);
  while ((has_moved(volume) || (!volume && volume.error().code == ErrorCode::kUnavailable)) &&
         runtime_.get_time() - start_time < options_.control_timeout.value_or(Duration::max())) {
    co_await sleep_for(runtime_, has_moved(volume) ? kCutoverPollInterval : kLookupPollInterval);
    volume = co_await search_cluster(name);
  }
  co_return volume;
}

Task<Result<VolumeDescription>> ClusterClient::search_cluster(std::string name) {
  Status lookup_status;
  if (runtime_.get_time() < next_lookup_time_) {
    lookup_status = last_lookup_failure_;
  } else if (options_.locate_volume != nullptr) {
    const Result<PoolLocator> pool = co_await options_.locate_volume(runtime_, cluster_, name);
    if (pool) {
      const std::vector pools{*pool};
      const Result<VolumeDescription> volume = co_await search_pools(pools, name);
      if (volume || volume.error().code != ErrorCode::kNotFound) co_return volume;
    } else if (pool.error().code == ErrorCode::kNotFound) {
      co_return forward_error(pool);
    } else {
      next_lookup_time_ = runtime_.get_time() + kLookupRetryDelay;
      lookup_status = last_lookup_failure_ = forward_error(pool);
    }
  }
  const Result<VolumeDescription> volume = co_await search_pools(list_pools(cluster_), name);
  if (volume || volume.error().code != ErrorCode::kNotFound || cluster_.managers.empty() ||
      lookup_status || !lookup_status.error().is_retryable()) {
    co_return volume;
  }
  // The volume may be in a pair that was added after cluster_ was loaded.
  next_lookup_time_ = TimePoint::min();
  co_return make_error(ErrorCode::kUnavailable,
                       "volume '{}' is absent from the pools of {} or is not mapped to this host "
                       "there, and the lookup in other pools has failed: {}",
                       name, cluster_.path, lookup_status.error().message);
}

Task<Result<VolumeDescription>> ClusterClient::attach_volume(std::string name, AttachMode mode) {
  const Result<VolumeDescription> volume = co_await find_mapped_volume(name);
  if (!volume) co_return volume;
  const Status status = co_await pools_->check_first_use(volume->pool, options_.control_timeout);
  if (!status) co_return forward_error(status);
  const auto claim = claim_volume(*volume, mode);
  co_return co_await claim;
}

Task<Result<VolumeDescription>> ClusterClient::find_mapped_volume(std::string name) {
  const Result<VolumeDescription> volume = co_await find_volume(name);
  if (!volume && volume.error().code == ErrorCode::kNotFound &&
      !cluster_.principal.is_administrator()) {
    co_return make_error(ErrorCode::kNotFound,
                         "'{0}' does not exist or is not mapped to host '{1}'; an administrator "
                         "maps it with 'pairstore volume map {0} {1}'",
                         name, cluster_.principal.host_name);
  }
  co_return volume;
}

Task<Result<VolumeDescription>> ClusterClient::claim_volume(
    VolumeDescription volume, AttachMode mode, proto::AccessCommand::AttachVolume conditions) {
  if (mode == AttachMode::kReadOnly) volume.is_read_only = true;
  Status status = co_await renew_volume_client(volume);
  if (!status) co_return forward_error(status);
  if (volume.is_read_only && mode != AttachMode::kForced) co_return volume;
  conditions.set_volume_id(volume.id);
  conditions.set_is_forced(mode == AttachMode::kForced);
  proto::Command command;
  *command.mutable_access()->mutable_attach_volume() = conditions;
  const TimePoint start_time = runtime_.get_time();
  PoolClient& client = get_volume_client(volume);
  status = co_await client.execute_timed_command(command, options_.control_timeout);
  // The pool's client may only now have noticed a loss.
  if (!status && status.error().code == ErrorCode::kDataLoss &&
      client.get_statistics().has_failed) {
    status = co_await renew_volume_client(volume);
    if (!status) co_return forward_error(status);
    status =
        co_await get_volume_client(volume).execute_timed_command(command, options_.control_timeout);
  }
  while (!status && status.error().code == ErrorCode::kClaimPending &&
         runtime_.get_time() - start_time < options_.control_timeout.value_or(Duration::max())) {
    co_await sleep_for(runtime_, kClaimRetryInterval);
    status =
        co_await get_volume_client(volume).execute_timed_command(command, options_.control_timeout);
  }
  if (!status) co_return forward_error(status);
  co_return volume;
}

ClusterClient::VolumeKey ClusterClient::make_volume_key(const VolumeDescription& volume) {
  return {volume.pool.get_pool().name, volume.id, volume.identity.uuid(),
          volume.identity.content_id()};
}

Task<Status> ClusterClient::renew_volume_client(VolumeDescription volume) {
  const VolumeAddress address{volume.pool.get_pool().name, volume.id};
  const std::string& uuid = volume.identity.uuid();
  const bool is_tracked_writer = !volume.is_read_only && !uuid.empty();
  std::vector<MoveFollowingClient*> earlier_clients;
  if (is_tracked_writer) earlier_clients = writer_clients_[uuid];
  std::set<MoveFollowingClient*> replaced_clients;
  // A writer that starts in a move's destination would escape the fences of the source.
  for (MoveFollowingClient* earlier : earlier_clients) {
    const Result<bool> is_other_volume =
        co_await earlier->check_move_fences(address, options_.control_timeout);
    if (!is_other_volume) co_return forward_error(is_other_volume);
    if (!*is_other_volume) replaced_clients.insert(earlier);
  }
  const VolumeKey key = make_volume_key(volume);
  if (volume_clients_.contains(key) && !volume_clients_[key]->can_reach(address)) {
    volume_clients_.erase(key);
  }
  get_volume_client(volume);
  if (!is_tracked_writer) co_return Status();
  replaced_clients.insert(volume_clients_[key]);
  std::erase_if(writer_clients_[uuid],
                [&](MoveFollowingClient* client) { return replaced_clients.contains(client); });
  writer_clients_[uuid].push_back(volume_clients_[key]);
  co_return Status();
}

PoolClient& ClusterClient::get_volume_client(const VolumeDescription& volume) {
  MoveFollowingClient*& client = volume_clients_[make_volume_key(volume)];
  if (client == nullptr) {
    owned_clients_.push_back(
        create_volume_client(runtime_, pools_, volume.pool, volume.id,
                             {volume.name, volume.identity, volume.move_history}));
    client = owned_clients_.back().get();
  }
  return *client;
}

Task<Status> ClusterClient::close_sessions(Duration timeout) {
  const TimePoint deadline = runtime_.get_time() + timeout;
  // A request may have to follow a move into any pool, so no session closes before it has ended.
  std::vector<Task<>> drains;
  drains.reserve(owned_clients_.size());
  for (const auto& client : owned_clients_) drains.push_back(client->drain_requests(timeout));
  for (const Task<>& drain : drains) co_await drain;
  // A pool that does not answer must leave time to release the claims in the others.
  const auto closure =
      pools_->close_sessions(std::max(deadline - runtime_.get_time(), timeout / 8));
  co_return co_await closure;
}

Task<Result<VolumeDescription>> ClusterClient::search_pools(std::vector<PoolLocator> pools,
                                                            std::string name) {
  const PoolClientOptions options{.request_timeout = options_.control_timeout,
                                  .is_logging_enabled = false};
  SearchState search{make_missing_volume_error(name), Condition(runtime_)};
  std::vector<Task<>> queries;
  queries.reserve(pools.size());
  for (const PoolLocator& pool : pools) {
    auto client = create_pool_client(runtime_, pool, options);
    search.unanswered_clients[pool.get_pool().name] = client.get();
    queries.push_back(query_pool(std::move(client), pool, name, search));
  }
  while (!search.result && std::ranges::any_of(queries, &Task<>::is_running)) {
    co_await search.condition.wait();
  }
  const auto may_answer = [this](const auto& entry) {
    return !silent_pool_names_.contains(entry.first) &&
           !entry.second->get_statistics().is_pool_offline;
  };
  const TimePoint deadline = runtime_.get_time() + kDuplicateSearchTimeout;
  while (runtime_.get_time() < deadline &&
         std::ranges::any_of(search.unanswered_clients, may_answer)) {
    co_await search.condition.wait(kDuplicatePollInterval);
  }
  for (const PoolLocator& pool : pools) silent_pool_names_.erase(pool.get_pool().name);
  for (const auto& entry : search.unanswered_clients) silent_pool_names_.insert(entry.first);
  if (!search.uniqueness) co_return forward_error(search.uniqueness);
  co_return search.result;
}

}  // namespace pairstore
