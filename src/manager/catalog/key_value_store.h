#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "protocol/api/credentials.h"

namespace pairstore {

// Of the last change to a key. 0 means that the key is absent.
using Revision = uint64_t;

struct StoredValue {
  std::string value;
  Revision revision = 0;

  [[nodiscard]] bool is_present() const { return revision != 0; }
};
using StoredValues = std::map<std::string, StoredValue>;

// etcd's default limit on the conditions of a transaction, and on its writes.
inline constexpr size_t kMaxTransactionSize = 128;

inline constexpr const char* kFullStoreMessage =
    "etcd has reached its space quota, and refuses every change; see \"etcd is full\" in the "
    "runbook";

struct Transaction {
  std::map<std::string, Revision> expected_revisions;
  std::map<std::string, std::string> expected_values;        // Not empty.
  std::map<std::string, std::optional<std::string>> writes;  // nullopt deletes the key.
  // For a change that is wrong if any pool knows more than the store. See RecoveringStore.
  bool needs_every_pool = false;
  // For a change that is wrong if the store lacks a volume name or a destructive request's ID.
  bool needs_every_name = false;
  // The commit fails with kStaleRequest, instead of being sent or sent again, if the count differs.
  std::optional<uint64_t> expected_interruption_count;
};

// Returns the lowest key above all those with prefix, which must not be empty.
inline std::string get_prefix_end(std::string prefix) {
  ++prefix.back();
  return prefix;
}

// A linearizable store. Its methods block and are thread-safe.
class KeyValueStore {
 public:
  virtual ~KeyValueStore() = default;

  // Reads all keys at one point. The result is in their order.
  virtual Result<std::vector<StoredValue>> read_keys(const std::vector<std::string>& keys) = 0;
  // Reads the present keys with prefix whose revision is above known_revision. The keys of the
  // result lack prefix.
  virtual Result<StoredValues> read_changes(const std::string& prefix, Revision known_revision) = 0;
  // Counts the present keys from first_key up to, but not including, end_key.
  virtual Result<size_t> count_keys(const std::string& first_key, const std::string& end_key) = 0;
  // Returns false if a revision or value differs. That includes a change by this very transaction,
  // if it was sent again after a lost reply.
  virtual Result<bool> commit_transaction(const Transaction& transaction) = 0;
  // Increases, before the operation returns, whenever the store may have restarted with older data.
  [[nodiscard]] virtual uint64_t get_interruption_count() const = 0;
  // True if the last write was refused because the store has reached its quota.
  [[nodiscard]] virtual bool is_full() const { return false; }

  Result<StoredValues> read_prefix(const std::string& prefix) { return read_changes(prefix, 0); }
  Result<StoredValue> read_key(const std::string& key) {
    const auto values = read_keys({key});
    if (!values) return forward_error(values);
    return values->front();
  }
};

// Uses the JSON gateway of whichever member answers. With TLS, presents the manager's certificate.
std::unique_ptr<KeyValueStore> create_etcd_store(const ClusterConfig& config,
                                                 const std::string& manager_name);
std::unique_ptr<KeyValueStore> create_memory_store();

}  // namespace pairstore
