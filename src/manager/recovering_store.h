#pragma once

#include "manager/store_recovery.h"

namespace pairstore {

// A store that never answers from outdated contents. After anything that can hide a restore, each
// operation waits for the RecoveryLevel that its keys need, or fails. Also versions the replicated
// keys.
class RecoveringStore final : public KeyValueStore {
 public:
  RecoveringStore(ClusterFile& cluster_file, std::unique_ptr<KeyValueStore> store,
                  PoolGateway& pools)
      : store_(std::move(store)), recovery_(cluster_file, *store_, pools) {}

  Result<std::vector<StoredValue>> read_keys(const std::vector<std::string>& keys) override;
  Result<StoredValues> read_changes(const std::string& prefix, Revision known_revision) override;
  Result<size_t> count_keys(const std::string& first_key, const std::string& end_key) override;
  Result<bool> commit_transaction(const Transaction& transaction) override;
  [[nodiscard]] uint64_t get_interruption_count() const override {
    return store_->get_interruption_count() + id_change_count_;
  }

 private:
  // Returns the result of a call of operation that ran within one epoch, after reaching level in
  // it.
  template <typename T>
  Result<T> run_at_level(RecoveryLevel level,
                         const std::function<Result<T>(const StoreEpoch&)>& operation);
  // Returns the values of keys, and updates store_id_. Gives a store without an ID a new one.
  Result<std::vector<StoredValue>> read_keys_and_id(std::vector<std::string> keys);
  StoreEpoch get_epoch();

  const std::unique_ptr<KeyValueStore> store_;
  StoreRecovery recovery_;
  std::mutex mutex_;
  std::string store_id_;  // The last one that was read.
  std::atomic<uint64_t> id_change_count_ = 0;
};

}  // namespace pairstore
