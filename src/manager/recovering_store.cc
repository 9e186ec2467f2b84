#include "manager/recovering_store.h"

namespace pairstore {
namespace {

constexpr const char* kStoreIdKey = "id";
constexpr size_t kMaxEpochChangeCount = 16;

RecoveryLevel get_read_level(const std::string& key) {
  return key.starts_with(kTokenPrefix) ? RecoveryLevel::kMajority : RecoveryLevel::kOnePool;
}

RecoveryLevel get_commit_level(const Transaction& transaction) {
  if (transaction.needs_every_pool) return RecoveryLevel::kEveryPool;
  if (transaction.needs_every_name) return RecoveryLevel::kEveryName;
  RecoveryLevel level = RecoveryLevel::kOnePool;
  for (const auto& [key, value] : transaction.writes) {
    level = std::max(level, key == kMembershipKey ? RecoveryLevel::kMajority : get_read_level(key));
  }
  return level;
}

}  // namespace

Result<std::vector<StoredValue>> RecoveringStore::read_keys(const std::vector<std::string>& keys) {
  RecoveryLevel level = RecoveryLevel::kOnePool;
  for (const std::string& key : keys) level = std::max(level, get_read_level(key));
  return run_at_level<std::vector<StoredValue>>(
      level, [&](const StoreEpoch&) { return read_keys_and_id(keys); });
}

Result<StoredValues> RecoveringStore::read_changes(const std::string& prefix,
                                                   Revision known_revision) {
  return run_at_level<StoredValues>(get_read_level(prefix), [&](const StoreEpoch&) {
    Result<StoredValues> values = store_->read_changes(prefix, known_revision);
    const auto id = values ? read_keys_and_id({}) : forward_error(values);
    return id ? values : forward_error(id);
  });
}

Result<size_t> RecoveringStore::count_keys(const std::string& first_key,
                                           const std::string& end_key) {
  return run_at_level<size_t>(get_read_level(first_key), [&](const StoreEpoch&) {
    Result<size_t> count = store_->count_keys(first_key, end_key);
    const auto id = count ? read_keys_and_id({}) : forward_error(count);
    return id ? count : forward_error(id);
  });
}

Result<bool> RecoveringStore::commit_transaction(const Transaction& transaction) {
  return run_at_level<bool>(get_commit_level(transaction), [&](const StoreEpoch& epoch) {
    Transaction guarded = transaction;
    guarded.expected_interruption_count = epoch.interruption_count;
    const Status status = add_record_versions(*store_, guarded);
    return status ? store_->commit_transaction(guarded) : forward_error(status);
  });
}

template <typename T>
Result<T> RecoveringStore::run_at_level(
    RecoveryLevel level, const std::function<Result<T>(const StoreEpoch&)>& operation) {
  for (size_t count = 0; count < kMaxEpochChangeCount; ++count) {
    const StoreEpoch epoch = get_epoch();
    // Reports an unavailable store without waiting for the pools.
    if (!recovery_.has_started(epoch)) {
      if (const auto id = read_keys_and_id({}); !id) return forward_error(id);
      if (get_epoch() != epoch) continue;
    }
    const Status status = recovery_.reach_level(level, epoch);
    if (get_epoch() != epoch) continue;
    if (!status) return forward_error(status);
    Result<T> result = operation(epoch);
    const bool is_unavailable = !result && result.error().code == ErrorCode::kUnavailable;
    if (is_unavailable || get_epoch() == epoch) return result;
    // A commit that has been answered was sent in epoch.
    if (std::is_same_v<T, bool> && result) return result;
  }
  return make_error(ErrorCode::kUnavailable,
                    "the catalog is unavailable: etcd was interrupted {} times during one "
                    "operation; check its members and their network",
                    kMaxEpochChangeCount);
}

Result<std::vector<StoredValue>> RecoveringStore::read_keys_and_id(std::vector<std::string> keys) {
  keys.emplace_back(kStoreIdKey);
  while (true) {
    auto values = store_->read_keys(keys);
    if (!values) return values;
    if (values->back().is_present()) {
      const std::scoped_lock lock(mutex_);
      if (!store_id_.empty() && store_id_ != values->back().value) ++id_change_count_;
      store_id_ = std::move(values->back().value);
      values->pop_back();
      return values;
    }
    const Result<bool> is_committed =
        store_->commit_transaction({.expected_revisions = {{kStoreIdKey, 0}},
                                    .writes = {{kStoreIdKey, generate_random_hex(16)}}});
    if (!is_committed) return forward_error(is_committed);
  }
}

StoreEpoch RecoveringStore::get_epoch() {
  const std::scoped_lock lock(mutex_);
  return {.interruption_count = store_->get_interruption_count(), .store_id = store_id_};
}

}  // namespace pairstore
