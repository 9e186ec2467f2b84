#include <mutex>

#include "manager/catalog/key_value_store.h"

namespace pairstore {
namespace {

class MemoryStore final : public KeyValueStore {
 public:
  Result<std::vector<StoredValue>> read_keys(const std::vector<std::string>& keys) override {
    const std::scoped_lock lock(mutex_);
    std::vector<StoredValue> values;
    values.reserve(keys.size());
    for (const std::string& key : keys) values.push_back(find_value(key));
    return values;
  }

  Result<StoredValues> read_changes(const std::string& prefix, Revision known_revision) override {
    const std::scoped_lock lock(mutex_);
    StoredValues values;
    for (const auto& [key, value] : values_) {
      if (key.starts_with(prefix) && value.revision > known_revision) {
        values[key.substr(prefix.size())] = value;
      }
    }
    return values;
  }

  Result<size_t> count_keys(const std::string& first_key, const std::string& end_key) override {
    const std::scoped_lock lock(mutex_);
    return std::distance(values_.lower_bound(first_key), values_.lower_bound(end_key));
  }

  Result<bool> commit_transaction(const Transaction& transaction) override {
    const std::scoped_lock lock(mutex_);
    for (const auto& [key, revision] : transaction.expected_revisions) {
      if (find_value(key).revision != revision) return false;
    }
    for (const auto& [key, value] : transaction.expected_values) {
      if (find_value(key).value != value) return false;
    }
    ++revision_;
    for (const auto& [key, value] : transaction.writes) {
      if (value) {
        values_[key] = {*value, revision_};
      } else {
        values_.erase(key);
      }
    }
    return true;
  }

  [[nodiscard]] uint64_t get_interruption_count() const override { return 0; }

 private:
  StoredValue find_value(const std::string& key) const {
    const auto entry = values_.find(key);
    return entry == values_.end() ? StoredValue() : entry->second;
  }

  std::mutex mutex_;
  StoredValues values_;
  Revision revision_ = 0;
};

}  // namespace

std::unique_ptr<KeyValueStore> create_memory_store() { return std::make_unique<MemoryStore>(); }

}  // namespace pairstore
