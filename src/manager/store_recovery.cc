#include "manager/store_recovery.h"

#include <absl/cleanup/cleanup.h>

#include <set>

#include "config/topology.h"
#include "protocol/manager_record_rules.h"

namespace pairstore {
namespace {

// For a first attempt, so that an offline pool only briefly delays the requests that do not need
// it.
constexpr Duration kFirstRecoveryTimeout = std::chrono::seconds(1);
constexpr Duration kRecoveryTimeout = std::chrono::seconds(5);

std::string_view describe_level(RecoveryLevel level) {
  return std::array{"no pool", "a pool", "a majority of the pools", "the volumes of every pool",
                    "every pool"}[std::to_underlying(level)];
}

}  // namespace

bool StoreRecovery::has_started(const StoreEpoch& epoch) {
  const std::scoped_lock lock(mutex_);
  return get_progress(epoch).attempt_count != 0;
}

Status StoreRecovery::reach_level(RecoveryLevel level, const StoreEpoch& epoch) {
  std::unique_lock lock(mutex_);
  Progress progress = get_progress(epoch);
  for (const Duration timeout : {kFirstRecoveryTimeout, kRecoveryTimeout}) {
    if (progress.level >= level) return {};
    if (timeout == kFirstRecoveryTimeout && progress.level != RecoveryLevel::kNone) continue;
    // All threads that wait for an attempt share its outcome, even if the next one has started.
    const uint64_t previous_attempt_count = progress.attempt_count;
    bool has_outcome = false;
    attempt_finished_.wait(lock, [&] {
      progress = get_progress(epoch);
      has_outcome = progress.level >= level || (progress.attempt_count > previous_attempt_count &&
                                                progress.timeout >= timeout);
      return has_outcome || !is_attempt_running_;
    });
    if (has_outcome) continue;
    // The caller repeats its operation in the new epoch.
    if (store_.get_interruption_count() != epoch.interruption_count) return {};
    is_attempt_running_ = true;
    lock.unlock();
    const absl::Cleanup finish_attempt = Callback<>([&] {
      lock.lock();
      progress_ = progress;
      is_attempt_running_ = false;
      attempt_finished_.notify_all();
    });
    progress.status = attempt_recovery(progress.level, timeout);
    progress.timeout = timeout;
    ++progress.attempt_count;
  }
  if (progress.level >= level) return {};
  return make_error(ErrorCode::kUnavailable,
                    "the manager or etcd has restarted, so the catalog may be outdated, and this "
                    "request needs it to catch up with {}: {}",
                    describe_level(level), progress.status.error().message);
}

StoreRecovery::Progress StoreRecovery::get_progress(const StoreEpoch& epoch) const {
  return progress_.epoch == epoch ? progress_ : Progress{.epoch = epoch};
}

Status StoreRecovery::attempt_recovery(RecoveryLevel& level, Duration timeout) {
  // 1. Restore the replicated keys. The old membership may lack a pair, so ask every pool.
  const std::vector<PoolLocator> all_pools = list_pools(cluster_file_.load_config());
  const auto replicas = pools_.query_pools(all_pools, kManagerRecordSelector, timeout);
  const Status restored = records_.restore_records(replicas);
  const auto membership = restored ? catalog_.read_membership() : forward_error(restored);
  if (!membership) return forward_error(membership);

  Status availability = membership->check_pairs_are_configured();
  const std::vector<PoolLocator> members = membership->list_member_pools();
  std::vector<PoolLocator> online_members;
  for (size_t index = 0; index < all_pools.size(); ++index) {
    if (membership->get_state(all_pools[index].get_pair().name) == PairState::kUnused) continue;
    if (replicas[index]) online_members.push_back(all_pools[index]);
    if (!replicas[index]) availability = forward_error(replicas[index]);
  }
  if (availability && online_members.size() != members.size()) {
    return make_error(ErrorCode::kUnavailable, "{} has changed; retry", membership->config->path);
  }
  if (online_members.empty() && !members.empty()) return availability;

  // 2. Restore the hosts, request IDs and volume names of the pools that have answered.
  Status status = hosts_.restore_hosts(online_members, kRecoveryTimeout);
  for (size_t index = 0; status && index < all_pools.size(); ++index) {
    if (replicas[index]) status = changes_.restore_request_ids(all_pools[index], *replicas[index]);
  }
  if (status) status = catalog_.copy_names(online_members, kRecoveryTimeout);
  if (!status) return status;
  const bool has_majority = online_members.size() >= get_read_quorum(members.size());
  level = std::max(
      level, has_majority || members.empty() ? RecoveryLevel::kMajority : RecoveryLevel::kOnePool);

  // 3. With every pool, or the proof that the store is not old, make the volume names exact.
  return make_names_exact(level, *membership, online_members, availability);
}

Status StoreRecovery::make_names_exact(RecoveryLevel& level, const Membership& membership,
                                       std::vector<PoolLocator> online_members,
                                       Status availability) {
  if (availability) {
    Status status = recover_volume_names(online_members);
    if (status) level = RecoveryLevel::kEveryPool;
    if (status || status.error().code != ErrorCode::kTimeout || level == RecoveryLevel::kEveryName)
      return status;
    // A pool with a full journal answers queries, but cannot be fenced.
    availability = status;
    std::erase_if(online_members, [this](const PoolLocator& pool) {
      return !catalog_.fence_pool(pool, kFirstRecoveryTimeout);
    });
  }
  if (level == RecoveryLevel::kEveryName) return availability;
  const Status status = recover_without_offline_pair(membership, online_members);
  if (!status) {
    return make_error(ErrorCode::kUnavailable, "{}; {}", availability.error().message,
                      status.error().message);
  }
  level = RecoveryLevel::kEveryName;
  return availability;
}

Status StoreRecovery::recover_without_offline_pair(const Membership& membership,
                                                   const std::vector<PoolLocator>& online_pools) {
  if (Status configured = membership.check_pairs_are_configured(); !configured) return configured;
  std::set<std::string> offline_pairs;
  for (const PoolLocator& member : membership.list_member_pools()) {
    const bool is_online = std::ranges::any_of(online_pools, [&](const PoolLocator& pool) {
      return pool.get_pool().name == member.get_pool().name;
    });
    if (!is_online) offline_pairs.insert(member.get_pair().name);
  }
  if (offline_pairs.size() != 1) {
    return make_error(ErrorCode::kUnavailable, "{} pairs have a pool that does not answer",
                      offline_pairs.size());
  }
  const Status status = witness_.check_store_is_current(
      pools_.query_pools(online_pools, kManagerRecordSelector, kRecoveryTimeout));
  return status ? recover_volume_names(online_pools) : status;
}

Status StoreRecovery::recover_volume_names(const std::vector<PoolLocator>& pools) {
  // An outdated intent excludes its name from the copy, and its resolution can delete the entry.
  Status status = changes_.resolve_intents(pools, kRecoveryTimeout);
  const Result<Membership> membership = status ? catalog_.read_membership() : forward_error(status);
  status = membership ? membership->check_pairs_are_configured() : forward_error(membership);
  return status ? catalog_.index_pools(pools, kRecoveryTimeout) : status;
}

}  // namespace pairstore
