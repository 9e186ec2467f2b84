#include "manager/catalog/change_witness.h"

#include <absl/strings/numbers.h>
#include <absl/time/clock.h>

#include "config/topology.h"
#include "manager/catalog/record_replicator.h"
#include "protocol/manager_record_rules.h"

namespace pairstore {
namespace {

constexpr const char* kCounterKey = "changes";
constexpr size_t kWitnessCount = 2;
// For one attempt, so that an offline pool only briefly delays a change.
constexpr Duration kWitnessTimeout = std::chrono::seconds(1);

// Release f8caeae reports an unknown field, and the others their level.
bool is_below_third_level(const Error& error) {
  return error.code == ErrorCode::kInvalidArgument || error.code == ErrorCode::kFailedPrecondition;
}

}  // namespace

struct ChangeWitness::Counter {
  uint64_t count = 0;
  Revision revision = 0;
  Membership membership;
  // Another membership may have had no witnesses, or one that has left.
  std::string membership_version;

  [[nodiscard]] bool has_witnesses() const {
    return !membership.config->managers.empty() && membership.states.size() > kWitnessCount;
  }
};

Status ChangeWitness::record_change(Duration timeout) {
  const uint64_t earlier_increment_count = started_increment_count_;
  const std::scoped_lock lock(mutex_);
  if (started_increment_count_ == earlier_increment_count) {
    ++started_increment_count_;
    last_status_ = advance_counter(0, timeout);
  }
  return last_status_;
}

Status ChangeWitness::check_store_is_current(std::span<const Result<proto::QueryResult>> replicas) {
  const Result<Counter> counter = read_counter();
  if (!counter) return forward_error(counter);
  const proto::ManagerRecord newest = select_newest_records(replicas)[kCounterKey];
  const bool can_all_store = std::ranges::all_of(
      replicas, [](const auto& replica) { return replica && replica->stores_manager_records(); });
  if (!counter->has_witnesses() || !can_all_store || newest.version() == 0 ||
      newest.value() != counter->membership_version) {
    return make_error(ErrorCode::kUnavailable,
                      "only a cluster of three or more upgraded pairs can proceed without it");
  }
  if (counter->count >= newest.version()) return {};
  return make_error(ErrorCode::kUnavailable, "etcd lacks the last changes of volumes");
}

Status ChangeWitness::renew_counter(std::string& renewed_version, Duration timeout) {
  const Result<Counter> counter = read_counter();
  if (!counter) return forward_error(counter);
  if (!counter->has_witnesses() || counter->membership_version == renewed_version) return {};
  const auto replicas = pools_.query_pools(counter->membership.list_member_pools(),
                                           kManagerRecordSelector, kWitnessTimeout);
  const proto::ManagerRecord newest = select_newest_records(replicas)[kCounterKey];
  Status status;
  if (newest.version() != counter->count || newest.value() != counter->membership_version) {
    const std::scoped_lock lock(mutex_);
    status = advance_counter(newest.version(), timeout);
  }
  if (status) renewed_version = counter->membership_version;
  return status;
}

Result<ChangeWitness::Counter> ChangeWitness::read_counter() {
  const auto values =
      store_.read_keys({kCounterKey, kMembershipKey, std::string(kVersionPrefix) + kMembershipKey});
  if (!values) return forward_error(values);
  Counter counter{.revision = values->at(0).revision,
                  .membership = Membership::decode(cluster_file_.load_config(), values->at(1)),
                  .membership_version = values->at(2).value};
  if (!absl::SimpleAtoi(values->at(0).value, &counter.count)) counter.count = 0;
  return counter;
}

Status ChangeWitness::advance_counter(uint64_t min_count, Duration timeout) {
  Result<Counter> counter = read_counter();
  if (!counter) return forward_error(counter);
  if (!counter->has_witnesses()) return {};
  // The time matters only if a restore has lost a count that a pool has.
  counter->count =
      std::max<uint64_t>(std::max(counter->count, min_count) + 1, absl::ToUnixMicros(absl::Now()));
  const Result<bool> is_committed =
      store_.commit_transaction({.expected_revisions = {{kCounterKey, counter->revision}},
                                 .writes = {{kCounterKey, std::to_string(counter->count)}},
                                 .needs_every_name = true});
  if (!is_committed) return forward_error(is_committed);
  // Another manager has advanced the counter since this call began, which serves as well.
  if (!*is_committed) counter = read_counter();
  if (!counter) return forward_error(counter);

  const auto deadline = std::chrono::steady_clock::now() + timeout;
  Status status = store_in_witnesses(*counter);
  while (!status) {
    status = select_witnesses(counter->membership);
    if (status) status = store_in_witnesses(*counter);
    if (!status && (status.error().code != ErrorCode::kTimeout ||
                    std::chrono::steady_clock::now() >= deadline)) {
      return make_error(ErrorCode::kUnavailable, "a change of volumes needs {} pairs online: {}",
                        kWitnessCount, status.error().message);
    }
  }
  const Result<StoredValue> stored = store_.read_key(kCounterKey);
  return stored ? Status() : forward_error(stored);
}

Status ChangeWitness::store_in_witnesses(const Counter& counter) {
  const auto is_member = [&](const auto& name) { return counter.membership.is_member_pool(name); };
  if (std::ranges::count_if(witness_names_, is_member) != kWitnessCount) {
    return make_error(ErrorCode::kUnavailable, "the pairs have changed; retry");
  }
  proto::Command command;
  proto::ManagerRecord& record = *command.mutable_put_manager_record();
  record.set_name(kCounterKey);
  record.set_version(counter.count);
  record.set_value(counter.membership_version);
  std::vector<PoolLocator> witnesses;
  witnesses.reserve(kWitnessCount);
  for (const std::string& name : witness_names_) {
    witnesses.push_back(*find_pool(*counter.membership.config, name));
  }
  const std::vector<Status> statuses = pools_.execute_commands(witnesses, command, kWitnessTimeout);
  Status result;
  for (size_t index = 0; index < statuses.size(); ++index) {
    // No counter is trusted while such a pool answers.
    if (statuses[index] || is_below_third_level(statuses[index].error())) continue;
    failure_times_[witness_names_[index]] = std::chrono::steady_clock::now();
    result = statuses[index];
  }
  return result;
}

Status ChangeWitness::select_witnesses(const Membership& membership) {
  // A pool with a full journal answers queries, but no command.
  std::vector<PoolLocator> pools = membership.list_member_pools();
  std::ranges::stable_sort(
      pools, {}, [this](const PoolLocator& pool) { return failure_times_[pool.get_pool().name]; });
  const auto replicas = pools_.query_pools(pools, kManagerRecordSelector, kWitnessTimeout);
  Status status = membership.check_pairs_are_configured();
  std::set<std::string> pair_names;
  witness_names_.clear();
  for (size_t index = 0; index < pools.size() && pair_names.size() < kWitnessCount; ++index) {
    if (!replicas[index]) {
      status = forward_error(replicas[index]);
    } else if (pair_names.insert(pools[index].get_pair().name).second) {
      witness_names_.push_back(pools[index].get_pool().name);
    }
  }
  return pair_names.size() == kWitnessCount ? Status() : status;
}

}  // namespace pairstore
