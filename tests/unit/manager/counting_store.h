#pragma once

#include <utility>

#include "manager/catalog/key_value_store.h"

namespace pairstore {

// Counts the records that it returns, and can lose all of them.
class CountingStore : public KeyValueStore {
 public:
  Result<std::vector<StoredValue>> read_keys(const std::vector<std::string>& keys) override {
    return store_->read_keys(keys);
  }
  Result<StoredValues> read_changes(const std::string& prefix, Revision known_revision) override {
    Result<StoredValues> values = store_->read_changes(prefix, known_revision);
    read_count_ += values->size();
    return values;
  }
  Result<size_t> count_keys(const std::string& first_key, const std::string& end_key) override {
    return store_->count_keys(first_key, end_key);
  }
  Result<bool> commit_transaction(const Transaction& transaction) override {
    return store_->commit_transaction(transaction);
  }
  [[nodiscard]] uint64_t get_interruption_count() const override { return interruption_count_; }

  void lose_records() {
    store_ = create_memory_store();
    ++interruption_count_;
  }
  size_t take_read_count() { return std::exchange(read_count_, 0); }

 private:
  std::unique_ptr<KeyValueStore> store_ = create_memory_store();
  size_t read_count_ = 0;
  uint64_t interruption_count_ = 0;
};

}  // namespace pairstore
