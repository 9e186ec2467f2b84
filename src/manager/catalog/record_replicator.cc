#include "manager/catalog/record_replicator.h"

#include <absl/strings/numbers.h>
#include <absl/time/clock.h>

#include "protocol/manager_record_rules.h"
#include "protocol/replication_rules.h"

namespace pairstore {
namespace {

constexpr std::array kReplicatedPrefixes{kTokenPrefix, kAbandonedCopyPrefix, kRemotePrefix};
// For a first attempt, so that an offline pool delays a change only briefly.
constexpr Duration kFirstReplicationTimeout = std::chrono::seconds(1);
// Outlasts the takeover of a pool.
constexpr Duration kConfirmationTimeout = std::chrono::seconds(15);

struct StoredRecord {
  StoredValue value;
  StoredValue version;

  // 0 if the key never existed, or only an earlier release has written it.
  [[nodiscard]] uint64_t get_version() const {
    uint64_t number = 0;
    return absl::SimpleAtoi(version.value, &number) ? number : 0;
  }
};
using StoredRecords = std::map<std::string, StoredRecord>;  // By key.

bool is_replicated_key(const std::string& key) {
  return key == kMembershipKey ||
         std::ranges::any_of(kReplicatedPrefixes,
                             [&key](const char* prefix) { return key.starts_with(prefix); });
}

// Reads the versions first. A concurrent change can then pair a new value with an old version,
// which the next pass replaces, but never an old value with a new version.
Result<StoredRecords> read_records(KeyValueStore& store) {
  StoredRecords records;
  const Result<StoredValues> versions = store.read_prefix(kVersionPrefix);
  const auto membership = versions ? store.read_key(kMembershipKey) : forward_error(versions);
  if (!membership) return forward_error(membership);
  for (const auto& [key, version] : *versions) records[key].version = version;
  if (membership->is_present()) records[kMembershipKey].value = *membership;
  for (const char* prefix : kReplicatedPrefixes) {
    const Result<StoredValues> values = store.read_prefix(prefix);
    if (!values) return forward_error(values);
    for (const auto& [name, value] : *values) records[prefix + name].value = value;
  }
  return records;
}

// Returns the transaction that reconciles key with its newest replica, if one is needed.
std::optional<Transaction> make_restoration(const std::string& key,
                                            const proto::ManagerRecord& newest,
                                            const StoredRecord& stored) {
  const std::string version_key = kVersionPrefix + key;
  Transaction transaction{
      .expected_revisions = {{key, stored.value.revision}, {version_key, stored.version.revision}}};
  if (newest.version() > stored.get_version()) {
    transaction.writes[version_key] = std::to_string(newest.version());
    auto& value = transaction.writes[key];
    if (!newest.value().empty()) value = newest.value();
  } else if (!stored.version.is_present() ||
             (newest.version() == stored.get_version() && newest.value() != stored.value.value)) {
    // A manager of an earlier release has changed the key, but not its version.
    transaction.writes[version_key] = std::to_string(stored.get_version() + 1);
  } else {
    return std::nullopt;
  }
  return transaction;
}

// Fails with kFailedPrecondition if the pool is below feature level 3.
Status update_replica(PoolGateway& pools, const PoolLocator& pool,
                      const proto::QueryResult& replica, StoredRecords records, Duration timeout) {
  if (!replica.stores_manager_records()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "pool {} stores no manager records; upgrade its pair", pool.get_pool().name);
  }
  for (const proto::ManagerRecord& record : replica.manager_records()) {
    if (record.version() >= records[record.name()].get_version()) records.erase(record.name());
  }
  for (const auto& [key, stored] : records) {
    if (stored.get_version() == 0) continue;
    proto::Command command;
    proto::ManagerRecord& record = *command.mutable_put_manager_record();
    record.set_name(key);
    record.set_version(stored.get_version());
    record.set_value(stored.value.value);
    if (Status status = pools.execute_command(pool, command, timeout); !status) return status;
  }
  return {};
}

// Assumes that a member pair that the cluster file lacks has as many pools as the largest one.
size_t estimate_unconfigured_pool_count(const Membership& membership) {
  size_t pair_count = membership.states.size();
  size_t max_pool_count = 1;
  for (const PairConfig& pair : membership.config->pairs) {
    pair_count -= membership.states.count(pair.name);
    max_pool_count = std::max(max_pool_count, pair.pools.size());
  }
  return pair_count * max_pool_count;
}

Status find_first_error(const std::vector<Status>& results) {
  const auto failure = std::ranges::find(results, false, &Status::has_value);
  return failure == results.end() ? Status() : *failure;
}

}  // namespace

std::map<std::string, proto::ManagerRecord> select_newest_records(
    std::span<const Result<proto::QueryResult>> replicas) {
  std::map<std::string, proto::ManagerRecord> newest_records;
  for (const Result<proto::QueryResult>& replica : replicas) {
    if (!replica) continue;
    for (const proto::ManagerRecord& record : replica->manager_records()) {
      proto::ManagerRecord& newest = newest_records[record.name()];
      if (record.version() > newest.version()) newest = record;
    }
  }
  return newest_records;
}

Status add_record_versions(KeyValueStore& store, Transaction& transaction) {
  std::map<std::string, std::optional<std::string>> versions;
  for (const auto& [key, value] : transaction.writes) {
    if (!is_replicated_key(key) || transaction.writes.contains(kVersionPrefix + key)) continue;
    const Result<StoredValue> version = store.read_key(kVersionPrefix + key);
    if (!version) return forward_error(version);
    // The time matters only if the store has lost a version that just an offline pool has.
    versions[kVersionPrefix + key] = std::to_string(std::max<uint64_t>(
        StoredRecord{.version = *version}.get_version() + 1, absl::ToUnixMicros(absl::Now())));
  }
  transaction.writes.merge(versions);
  return {};
}

Status RecordReplicator::restore_records(std::span<const Result<proto::QueryResult>> replicas) {
  auto newest_records = select_newest_records(replicas);
  for (bool has_conflict = true; std::exchange(has_conflict, false);) {
    Result<StoredRecords> records = read_records(store_);
    if (!records) return forward_error(records);
    for (const auto& [key, newest] : newest_records) {
      if (is_replicated_key(key) && newest.version() != 0) records->try_emplace(key);
    }
    for (const auto& [key, stored] : *records) {
      const auto restoration = make_restoration(key, newest_records[key], stored);
      const auto is_committed = restoration ? store_.commit_transaction(*restoration) : true;
      if (!is_committed) return forward_error(is_committed);
      has_conflict |= !*is_committed;
    }
  }
  return {};
}

std::optional<std::map<std::string, proto::ManagerRecord>> RecordReplicator::sample_replicas(
    const std::vector<PoolLocator>& pools, Duration timeout) {
  bool has_answer = pools.empty();
  const auto query_pools = [&](const std::vector<PoolLocator>& sampled_pools) {
    auto results = pools_.query_pools(sampled_pools, kManagerRecordSelector, timeout);
    has_answer |= std::ranges::any_of(results, &Result<proto::QueryResult>::has_value);
    return results;
  };
  const auto replicas = sampler_.read_sample(pools, std::chrono::steady_clock::now(), query_pools);
  if (!has_answer) return std::nullopt;
  return select_newest_records(replicas);
}

Result<bool> RecordReplicator::restore_outdated_records(
    const std::map<std::string, proto::ManagerRecord>& stored, Duration timeout) {
  const Result<Membership> membership = catalog_.read_membership();
  if (!membership) return forward_error(membership);
  const std::vector<PoolLocator> members = membership->list_member_pools();
  auto newest_records = sample_replicas(members, timeout);
  if (!newest_records) {
    const auto replicas = pools_.query_pools(members, kManagerRecordSelector, kConfirmationTimeout);
    if (std::ranges::none_of(replicas, &Result<proto::QueryResult>::has_value)) {
      return forward_error(replicas.front());
    }
    newest_records = select_newest_records(replicas);
  }
  const auto is_outdated = [&newest_records](const auto& entry) {
    return (*newest_records)[entry.first].version() > entry.second.version();
  };
  if (std::ranges::none_of(stored, is_outdated)) return false;
  Result<proto::QueryResult> replica;
  for (const auto& [key, record] : *newest_records) *replica->add_manager_records() = record;
  const Status status = restore_records({&replica, 1});
  if (!status) return forward_error(status);
  return true;
}

Status RecordReplicator::check_capacity(const std::string& key) {
  const Result<StoredRecords> records = read_records(store_);
  if (!records) return forward_error(records);
  // The other half is for the keys whose changes are never refused.
  constexpr size_t kMaxKeyCount = kMaxManagerRecordCount / 2;
  if (records->size() < kMaxKeyCount || records->contains(key)) return {};
  return make_error(ErrorCode::kLimitExceeded,
                    "cannot store '{}': the cluster has its limit of {} records; reuse the name of "
                    "a revoked token",
                    key, kMaxKeyCount);
}

Status RecordReplicator::confirm_records(Duration timeout,
                                         const proto::ManagerRecord& committed_record,
                                         bool needs_every_pool) {
  Status status;
  for (const Duration attempt_timeout : {std::min(kFirstReplicationTimeout, timeout), timeout}) {
    auto results = update_replicas(attempt_timeout, committed_record);
    if (!results) return forward_error(results);
    // During an upgrade, changes must succeed as they did before it.
    for (Status& result : *results) {
      if (!result && result.error().code == ErrorCode::kFailedPrecondition) result = {};
    }
    const size_t failure_count = std::ranges::count(*results, false, &Status::has_value);
    if (failure_count < (needs_every_pool ? 1 : get_read_quorum(results->size()))) return {};
    status = find_first_error(*results);
  }
  return make_error(status.error().code,
                    "the change is in effect, but a restore of etcd can undo it until {} of the "
                    "pools are online: {}",
                    needs_every_pool ? "all" : "half", status.error().message);
}

Status RecordReplicator::synchronize_pools(Duration timeout) {
  const auto results = update_replicas(timeout);
  return results ? find_first_error(*results) : forward_error(results);
}

Status RecordReplicator::synchronize_if_changed(std::string& synchronized_records,
                                                Duration timeout) {
  const Result<StoredRecords> records = read_records(store_);
  if (!records) return forward_error(records);
  std::string revisions;
  for (const auto& [key, record] : *records) {
    revisions += fmt::format("{} {} {}\n", key, record.value.revision, record.get_version());
  }
  if (revisions == synchronized_records) return {};
  Status status = synchronize_pools(timeout);
  if (status) synchronized_records = std::move(revisions);
  return status;
}

Result<std::vector<Status>> RecordReplicator::update_replicas(
    Duration timeout, const proto::ManagerRecord& committed_record) {
  const Result<Membership> membership = catalog_.read_membership();
  if (!membership) return forward_error(membership);
  const std::vector<PoolLocator> pools = membership->list_member_pools();
  auto replicas = pools_.query_pools(pools, kManagerRecordSelector, timeout);
  *replicas.emplace_back()->add_manager_records() = committed_record;
  const Status restored = restore_records(replicas);
  Result<StoredRecords> records = restored ? read_records(store_) : forward_error(restored);
  if (!records) return forward_error(records);
  if (StoredRecord& stored = (*records)[committed_record.name()];
      stored.get_version() < committed_record.version()) {
    stored = {.value = {committed_record.value()},
              .version = {std::to_string(committed_record.version())}};
  }
  std::vector<Status> results;
  results.reserve(pools.size());
  for (size_t index = 0; index < pools.size(); ++index) {
    results.push_back(
        replicas[index] ? update_replica(pools_, pools[index], *replicas[index], *records, timeout)
                        : forward_error(replicas[index]));
  }
  results.resize(pools.size() + estimate_unconfigured_pool_count(*membership),
                 membership->check_pairs_are_configured());
  return results;
}

}  // namespace pairstore
