#include "manager/host_registry.h"

#include <absl/time/clock.h>

#include <future>

#include "manager/admin/pool_view.h"
#include "manager/catalog/pool_checkpoints.h"
#include "manager/catalog/request_records.h"
#include "manager/catalog/retry_delay.h"
#include "manager/catalog/wall_clock.h"
#include "manager/host_replicas.h"
#include "protocol/host_rules.h"
#include "protocol/host_space.h"

namespace pairstore {
namespace {

// Every change writes it to kHostStateKey. A synchronization writes the revision of the membership.
constexpr const char* kPendingState = "pending";
// For a first attempt, so that an offline pool delays a revocation in the others only briefly.
constexpr Duration kShortTimeout = std::chrono::seconds(1);
constexpr size_t kMinUpdateAttemptCount = 8;

Status check_unique_initiator_names(const HostSnapshot& hosts, const proto::HostRecord& host) {
  const std::vector<std::string> own_names = list_initiator_names(host);
  for (const proto::HostRecord& other : hosts.list_hosts()) {
    const std::string& name = other.name();
    const auto shared_name = std::ranges::find_first_of(own_names, list_initiator_names(other));
    if (shared_name == own_names.end() || name == host.name() || is_host_deleted(other)) continue;
    return make_error(ErrorCode::kAlreadyExists,
                      "host '{}' already has {} {}; give each host its own", name,
                      *shared_name == host.nqn() ? "NQN" : "IQN", *shared_name);
  }
  return {};
}

// A stored record that the pools refuse would fail every later synchronization.
Status check_host_count(const HostSnapshot& hosts, const std::string& name) {
  if (hosts.get_host_count() < kMaxHostCount || hosts.get_host_revision(name) != 0) return {};
  return make_error(ErrorCode::kLimitExceeded,
                    "the cluster has its limit of {} host names; reuse the name of a deleted host",
                    kMaxHostCount);
}

// Every pool stores all records, so the smallest pool limits them.
Status check_host_space(Catalog& catalog, const HostSnapshot& hosts,
                        const proto::HostRecord& host) {
  const uint64_t old_size = estimate_host_record_size(hosts.get_host(host.name()));
  const uint64_t new_size = estimate_host_record_size(host);
  if (new_size <= old_size) return {};
  uint64_t total_bytes = new_size - old_size;
  for (const proto::HostRecord& record : hosts.list_hosts()) {
    total_bytes += estimate_host_record_size(record);
  }
  if (total_bytes <= kMinHostRecordsLimit) return {};
  const Result<Membership> membership = catalog.read_membership();
  if (!membership) return forward_error(membership);
  for (const PoolLocator& locator : membership->list_member_pools()) {
    const PoolConfig& pool = locator.get_pool();
    Status status = check_host_records_size(pool.name, pool.capacity_bytes, total_bytes);
    if (!status) return status;
  }
  return {};
}

// True if host differs from previous at most by the end of an overlap.
bool is_overlap_end(proto::HostRecord previous, proto::HostRecord host) {
  end_credential_overlap(previous);
  host.set_version(previous.version());
  return host.SerializeAsString() == previous.SerializeAsString();
}

// Returns the next version of the host name.
Result<proto::HostRecord> apply_update(Catalog& catalog, const HostSnapshot& hosts,
                                       const std::string& name,
                                       const HostRegistry::Update& update) {
  proto::HostRecord host = hosts.get_host(name);
  host.set_name(name);
  const proto::HostRecord previous = host;
  Status status = update(host);
  if (status) status = check_host_count(hosts, name);
  if (status) status = validate_host_record(host);
  if (status) status = check_unique_initiator_names(hosts, host);
  if (!status) return forward_error(status);
  // The time matters only if the store has lost a version that just an offline pool has. The end of
  // an overlap yields to such a version, which may be a revocation, and to any concurrent change.
  const bool has_only_ended_overlap = !is_host_deleted(host) && is_overlap_end(previous, host);
  host.set_version(has_only_ended_overlap ? previous.version() + 1
                                          : std::max<uint64_t>(previous.version() + 2,
                                                               absl::ToUnixMicros(absl::Now())));
  if (status = check_host_space(catalog, hosts, host); !status) return forward_error(status);
  return host;
}

// True if host refuses a credential, an initiator or a way to authenticate that previous accepts.
bool is_revocation(const proto::HostRecord& previous, const proto::HostRecord& host) {
  const auto is_subset = [](const auto& elements, const auto& superset) {
    return std::ranges::all_of(elements, [&superset](const auto& element) {
      return std::ranges::count(superset, element) != 0;
    });
  };
  if (is_host_deleted(host)) return true;
  return !is_host_deleted(previous) &&
         (!is_subset(list_valid_credentials(previous), list_valid_credentials(host)) ||
          !is_subset(list_initiator_names(previous), list_initiator_names(host)) ||
          (previous.allows_nqn_alone() && !host.allows_nqn_alone()) ||
          (!previous.requires_tls() && host.requires_tls()));
}

// Returns the median of the controllers' wall clocks.
Task<Result<int64_t>> fetch_controller_unix_seconds(Runtime& runtime,
                                                    std::vector<PoolLocator> pools) {
  const auto views = co_await fetch_pool_views(runtime, pools, kDefaultStatusTimeout);
  std::vector<int64_t> times;
  for (const PoolView& view : views) {
    for (const Result<proto::PoolStatus>& reply : view.replies) {
      if (reply) times.push_back(reply->unix_seconds());
    }
  }
  if (times.empty())
    co_return make_error(ErrorCode::kUnavailable, "no controller reports its time");
  std::ranges::sort(times);
  co_return times[(times.size() - 1) / 2];
}

bool has_host(const HostSnapshot& hosts, const std::string& name) {
  return !is_host_deleted(hosts.get_host(name));
}

}  // namespace

void mark_host_deleted(proto::HostRecord& host) {
  host.clear_credential_id();
  host.clear_aliases();
  host.clear_nqn();
  host.clear_allows_nqn_alone();
  host.clear_requires_tls();
  host.clear_is_remote();
  host.clear_quota_bytes();
  host.clear_labels();
  host.clear_group_name();
  host.clear_iqns();
  host.clear_allows_multiple_addresses();
}

Result<HostRecords> HostRegistry::list_hosts(Duration timeout, std::string_view name_prefix) {
  const Result<HostSnapshot> hosts = read_hosts("", timeout);
  if (!hosts) return forward_error(hosts);
  HostRecords records;
  for (const proto::HostRecord& host : hosts->list_hosts()) {
    if (host.name().starts_with(name_prefix)) records[host.name()] = host;
  }
  return records;
}

Result<proto::HostRecord> HostRegistry::find_host(const std::string& name, Duration timeout) {
  const Result<HostSnapshot> hosts = read_hosts(name, timeout);
  if (!hosts) return forward_error(hosts);
  if (!has_host(*hosts, name)) return make_missing_host_error(name);
  return hosts->get_host(name);
}

Result<HostSnapshot> HostRegistry::read_hosts(const std::string& name, Duration timeout) {
  const Result<StoredValue> state = store_.read_key(kHostStateKey);
  if (!state) return forward_error(state);
  if (state->is_present()) return cache_.read_snapshot();
  const Result<Membership> membership = catalog_.read_membership();
  if (!membership) return forward_error(membership);
  Status status;
  for (const Duration attempt_timeout : {std::min(kShortTimeout, timeout), timeout}) {
    const Result<Status> result = update_replicas({}, attempt_timeout);
    status = result ? *result : forward_error(result);
    if (!result) continue;
    Result<HostSnapshot> hosts = cache_.read_snapshot();
    // Managers copy every record to a new pool, so any pool that answers has all records.
    if (!hosts || status || !status.error().is_retryable() ||
        !membership->config->managers.empty() || has_host(*hosts, name)) {
      return hosts;
    }
  }
  return make_error(status.error().code, "cannot read the hosts: {}", status.error().message);
}

Result<proto::HostRecord> HostRegistry::update_host(const std::string& name, const Update& update,
                                                    const std::string& request_id,
                                                    Duration timeout) {
  bool may_revoke = true;  // Unknown if an earlier attempt has stored the record.
  const auto update_and_compare = [&](proto::HostRecord& record) {
    const proto::HostRecord previous = record;
    Status status = update(record);
    may_revoke = is_revocation(previous, record);
    return status;
  };
  Result<proto::HostRecord> host = commit_update(name, update_and_compare, request_id, timeout);
  if (!host) return host;
  Status status;
  for (const Duration attempt_timeout : {std::min(kShortTimeout, timeout), timeout}) {
    const Result<Status> result = update_replicas(*host, attempt_timeout);
    status = result ? *result : forward_error(result);
    if (status) break;
    // A pool refuses a credential ID while it has an outdated record of another host with that ID.
    if (!status.error().is_retryable()) std::ignore = update_replicas({}, attempt_timeout);
  }
  if (!status) {
    return make_error(
        status.error().code,
        "the change of host '{}' is in effect in the pools that answer, and a manager "
        "applies it to the others when they return: {}",
        name, status.error().message);
  }
  if (may_revoke) {
    const Result<Membership> membership = catalog_.read_membership();
    status = membership ? wait_for_checkpoints(pools_, membership->list_member_pools(), timeout)
                        : forward_error(membership);
  }
  if (!status) {
    return make_error(status.error().code,
                      "the change of host '{}' is in effect, but `takeover --accept-data-loss` can "
                      "still undo it: {}",
                      name, status.error().message);
  }
  // A later version includes this change, unless the store had lost it.
  const Result<StoredValue> stored = store_.read_key(kHostPrefix + name);
  if (!stored) return forward_error(stored);
  if (stored->value != host->SerializeAsString()) status = check_request_effect(store_, request_id);
  return status ? host : forward_error(status);
}

Status HostRegistry::delete_hosts(std::span<const proto::HostRecord> hosts, Duration timeout) {
  Status first_error;
  for (const proto::HostRecord& host : hosts) {
    const auto mark_deleted = [&host](proto::HostRecord& current) {
      if (current.registration_id() == host.registration_id()) mark_host_deleted(current);
      return Status();
    };
    const auto deleted = commit_update(host.name(), mark_deleted, "", timeout);
    if (!deleted && first_error) first_error = forward_error(deleted);
  }
  if (!hosts.empty()) std::ignore = update_replicas({}, std::min(kShortTimeout, timeout));
  return first_error;
}

Status HostRegistry::confirm_hosts(Duration timeout) {
  const Status status = synchronize_pools(timeout);
  const auto membership = status ? catalog_.read_membership() : forward_error(status);
  if (!membership) return forward_error(membership);
  return wait_for_checkpoints(pools_, membership->list_member_pools(), timeout);
}

Result<proto::HostRecord> HostRegistry::commit_update(const std::string& name, const Update& update,
                                                      const std::string& request_id,
                                                      Duration timeout) {
  const Result<Membership> membership = catalog_.read_membership();
  if (!membership) return forward_error(membership);
  const bool has_managers = !membership->config->managers.empty();
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  // An update that waits for an offline pool must not block a revocation.
  const auto ticket = updates_.acquire_ticket(kShortTimeout);
  for (size_t count = 0;
       count < kMinUpdateAttemptCount || std::chrono::steady_clock::now() < deadline; ++count) {
    const auto start_time = std::chrono::steady_clock::now();
    const auto attempt = has_managers ? attempt_update(name, update, request_id, timeout)
                                      : attempt_update_in_pool(
                                            name, update, membership->list_member_pools(), timeout);
    if (!attempt) return forward_error(attempt);
    if (attempt->has_value()) return **attempt;
    if (!has_managers) wait_before_retry(count, std::chrono::steady_clock::now() - start_time);
  }
  return make_error(
      ErrorCode::kUnavailable,
      "host '{}' was not changed, because other requests keep changing hosts; retry later", name);
}

Status HostRegistry::check_third_level(std::string_view consequence, Duration timeout) {
  const Result<Membership> membership = catalog_.read_membership();
  if (!membership) return forward_error(membership);
  const std::vector<PoolLocator> pools = membership->list_member_pools();
  const auto replicas = pools_.execute_queries(pools, make_host_query({}, {0}), timeout);
  for (size_t index = 0; index < pools.size(); ++index) {
    if (!replicas[index]) return forward_error(replicas[index]);
    if (replicas[index]->stores_manager_records()) continue;
    return make_error(ErrorCode::kFailedPrecondition,
                      "pool {} is below feature level 3, so {}; nothing "
                      "was changed; upgrade both controllers of {} first",
                      pools[index].get_pool().name, consequence, pools[index].get_pair().name);
  }
  return {};
}

Result<int64_t> HostRegistry::fetch_latest_unix_seconds() {
  const Result<Membership> membership = catalog_.read_membership();
  if (!membership) return forward_error(membership);
  const Result<int64_t> controller_seconds = pools_.run_task<int64_t>([&](Runtime& runtime) {
    return fetch_controller_unix_seconds(runtime, membership->list_member_pools());
  });
  if (!controller_seconds) return controller_seconds;
  return std::max(absl::ToUnixSeconds(absl::Now()),
                  *controller_seconds == INT64_MAX ? 0 : *controller_seconds);
}

Status HostRegistry::end_expired_overlaps(Duration timeout) {
  const Result<HostSnapshot> hosts = cache_.read_snapshot();
  if (!hosts) return forward_error(hosts);
  int64_t now_seconds = get_earliest_unix_seconds();
  const auto has_expired = [&now_seconds](const proto::HostRecord& host) {
    const int64_t end_seconds = host.aliases().end_unix_seconds();
    return has_credential_aliases(host) && end_seconds != 0 && end_seconds <= now_seconds;
  };
  if (std::ranges::none_of(hosts->list_hosts(), has_expired)) return {};
  // This machine's clock may have been ahead since before this process started.
  const Result<Membership> membership = catalog_.read_membership();
  if (!membership) return forward_error(membership);
  const Result<int64_t> controller_seconds = pools_.run_task<int64_t>([&](Runtime& runtime) {
    return fetch_controller_unix_seconds(runtime, membership->list_member_pools());
  });
  if (!controller_seconds) return forward_error(controller_seconds);
  now_seconds = std::min(now_seconds, *controller_seconds);
  const auto end_if_expired = [&](proto::HostRecord& host) {
    if (has_expired(host)) end_credential_overlap(host);
    return Status();
  };
  Status first_error;
  for (const proto::HostRecord& host : hosts->list_hosts()) {
    if (!has_expired(host)) continue;
    const Result<proto::HostRecord> updated =
        commit_update(host.name(), end_if_expired, "", timeout);
    if (!updated && first_error) first_error = forward_error(updated);
  }
  if (std::ranges::any_of(hosts->list_hosts(), has_expired)) {
    // synchronize_if_pending() repeats it.
    std::ignore = synchronize_pools(kShortTimeout);
  }
  return first_error;
}

Status HostRegistry::restore_hosts(const std::vector<PoolLocator>& pools, Duration timeout) {
  cache_.clear();
  const Result<HostSnapshot> stored = cache_.read_snapshot();
  if (!stored) return forward_error(stored);
  const auto replicas =
      pools_.execute_queries(pools, make_host_query(*stored, list_host_buckets()), timeout);
  for (const Result<proto::QueryResult>& replica : replicas) {
    if (!replica) return forward_error(replica);
  }
  const Result<HostSnapshot> hosts = merge_replicas(replicas);
  return hosts ? Status() : forward_error(hosts);
}

Status HostRegistry::synchronize_pools(Duration timeout) {
  cache_.clear();
  const Result<Status> result = update_replicas({}, timeout);
  return result ? *result : forward_error(result);
}

Result<Status> HostRegistry::update_replicas(const proto::HostRecord& committed_host,
                                             Duration timeout) {
  const Result<StoredValue> state = store_.read_key(kHostStateKey);
  const Result<Membership> membership = state ? catalog_.read_membership() : forward_error(state);
  if (!membership) return forward_error(membership);
  const std::vector<PoolLocator> pools = membership->list_member_pools();
  const Result<HostSnapshot> compared = cache_.read_snapshot();
  if (!compared) return forward_error(compared);
  const bool is_complete = committed_host.version() == 0;
  const std::vector<uint32_t> buckets =
      is_complete ? list_host_buckets() : std::vector{get_host_bucket(committed_host.name())};
  // Each round waits for the slowest pool. So a record that is still the newest is sent at once.
  std::future<std::vector<Status>> send_results;
  if (!is_complete &&
      compared->get_host(committed_host.name()).version() == committed_host.version()) {
    send_results = std::async(std::launch::async,
                              [&] { return send_host(pools_, pools, committed_host, timeout); });
  }
  auto replicas = pools_.execute_queries(pools, make_host_query(*compared, buckets), timeout);
  if (!pools.empty() && std::ranges::none_of(replicas, &Result<proto::QueryResult>::has_value)) {
    return forward_error(replicas.front());
  }
  if (!is_complete) *replicas.emplace_back()->add_hosts() = committed_host;
  const Result<HostSnapshot> hosts = merge_replicas(replicas);
  if (!hosts) return forward_error(hosts);
  if (send_results.valid()) add_sent_host(committed_host, send_results.get(), replicas);
  const Status status = send_missing_hosts(
      pools_, {.pools = pools, .buckets = buckets, .compared = *compared, .replicas = replicas},
      *hosts, timeout);
  Status first_error = membership->check_pairs_are_configured();
  if (first_error) first_error = status;
  if (!first_error || !is_complete) return Result<Status>(std::in_place, first_error);
  // The write would invalidate the transaction of an update, which makes the hosts pending again.
  if (state->is_present() && !updates_.is_empty()) return {};
  const Result<bool> is_committed = store_.commit_transaction(
      {.expected_revisions = {{kHostStateKey, state->revision}},
       .writes = {{kHostStateKey, std::to_string(membership->revision)}}});
  if (!is_committed) return forward_error(is_committed);
  return {};
}

Status HostRegistry::mark_pending() {
  const auto is_committed = store_.commit_transaction({.writes = {{kHostStateKey, kPendingState}}});
  return is_committed ? Status() : forward_error(is_committed);
}

Status HostRegistry::synchronize_if_pending(Duration timeout) {
  const auto values = store_.read_keys({kHostStateKey, kMembershipKey});
  if (!values) return forward_error(values);
  if (values->at(0).value == std::to_string(values->at(1).revision)) return {};
  const Result<Status> result = update_replicas({}, timeout);
  return result ? *result : forward_error(result);
}

Result<std::optional<proto::HostRecord>> HostRegistry::attempt_update(const std::string& name,
                                                                      const Update& update,
                                                                      const std::string& request_id,
                                                                      Duration timeout) {
  const Result<StoredValue> state = store_.read_key(kHostStateKey);
  Result<HostSnapshot> hosts = state ? read_hosts(name, timeout) : forward_error(state);
  const auto effect = hosts ? read_request_effect(store_, request_id) : forward_error(hosts);
  if (!effect) return forward_error(effect);
  if (proto::HostRecord earlier; !effect->empty() && earlier.ParseFromString(*effect))
    return earlier;
  const Result<proto::HostRecord> host = apply_update(catalog_, *hosts, name, update);
  if (!host) return forward_error(host);
  const proto::HostRecord& previous = hosts->get_host(name);
  // A new version that keeps the credential would undo a revocation that just an offline pool has.
  Transaction transaction{
      .expected_revisions = {{kHostStateKey, state->revision}},
      .writes = {{kHostStateKey, kPendingState}, {kHostPrefix + name, host->SerializeAsString()}},
      .needs_every_pool = !is_host_deleted(*host) &&
                          host->credential_id() == previous.credential_id() &&
                          !is_overlap_end(previous, *host)};
  add_request_effect(transaction, request_id, host->SerializeAsString());
  const Result<bool> is_committed = store_.commit_transaction(transaction);
  if (!is_committed) return forward_error(is_committed);
  if (!*is_committed) return std::nullopt;
  cache_.add_committed_host(*host, state->revision);
  return *host;
}

Result<std::optional<proto::HostRecord>> HostRegistry::attempt_update_in_pool(
    const std::string& name, const Update& update, const std::vector<PoolLocator>& pools,
    Duration timeout) {
  Result<HostSnapshot> hosts = read_hosts(name, timeout);
  if (!hosts) return forward_error(hosts);
  // A revocation must reach the other pools even if the first is offline.
  const size_t candidate_count = has_host(*hosts, name) ? pools.size() : 1;
  const Result<PoolLock> lock = lock_first_pool(std::span(pools).first(candidate_count), timeout);
  hosts = lock ? cache_.read_snapshot() : forward_error(lock);
  const auto host = hosts ? apply_update(catalog_, *hosts, name, update) : forward_error(hosts);
  Status status = host ? Status() : forward_error(host);
  if (status) {
    proto::Command command;
    command.set_expected_catalog_generation(lock->generation);
    *command.mutable_access()->mutable_put_host() = *host;
    status = pools_.execute_command(lock->pool, command, timeout);
    if (status) return *host;
    if (status.error().is_retryable()) {
      status.error().message.insert(0, "the change may or may not have been applied: ");
    }
  }
  if (status.error().code == ErrorCode::kStaleRequest) return std::nullopt;
  return forward_error(status);
}

Result<HostRegistry::PoolLock> HostRegistry::lock_first_pool(std::span<const PoolLocator> pools,
                                                             Duration timeout) {
  const auto lock_pool = [this](const PoolLocator& pool,
                                Duration pool_timeout) -> Result<PoolLock> {
    auto replica = pools_.query_pool(pool, kHostRecordSelector, pool_timeout);
    if (!replica) return forward_error(replica);
    const uint64_t generation = replica->catalog_generation();
    proto::Command fence;
    fence.mutable_advance_catalog_generation();
    fence.set_expected_catalog_generation(generation);
    const Status status = pools_.execute_command(pool, fence, pool_timeout);
    // The record of an earlier lock is now either stored or refused.
    replica =
        status ? pools_.query_pool(pool, kHostRecordSelector, pool_timeout) : forward_error(status);
    const auto hosts = replica ? merge_replicas({&replica, 1}) : forward_error(replica);
    if (!hosts) return forward_error(hosts);
    return PoolLock{pool, generation + 1};
  };
  Result<PoolLock> lock = make_error(ErrorCode::kUnavailable, "the cluster file has no pool");
  for (const Duration pool_timeout : {std::min(kShortTimeout, timeout), timeout}) {
    for (const PoolLocator& pool : pools) {
      lock = lock_pool(pool, pool_timeout);
      if (lock || !lock.error().is_retryable()) return lock;
    }
  }
  return lock;
}

Result<HostSnapshot> HostRegistry::merge_replicas(
    std::span<const Result<proto::QueryResult>> replicas) {
  while (true) {
    Result<HostSnapshot> hosts = cache_.read_snapshot();
    if (!hosts) return hosts;
    Transaction restoration;
    for (const Result<proto::QueryResult>& replica : replicas) {
      if (!replica) continue;
      for (const proto::HostRecord& host : replica->hosts()) {
        if (host.version() <= hosts->get_host(host.name()).version() ||
            restoration.writes.size() + 1 == kMaxTransactionSize) {
          continue;
        }
        restoration.expected_revisions[kHostPrefix + host.name()] =
            hosts->get_host_revision(host.name());
        restoration.writes[kHostPrefix + host.name()] = host.SerializeAsString();
      }
    }
    if (restoration.writes.empty()) return hosts;
    restoration.writes[kHostStateKey] = kPendingState;
    const Result<bool> is_committed = store_.commit_transaction(restoration);
    if (!is_committed) return forward_error(is_committed);
    if (!*is_committed) cache_.clear();
  }
}

}  // namespace pairstore
