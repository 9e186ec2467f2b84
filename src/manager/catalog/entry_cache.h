#pragma once

#include <mutex>
#include <span>

#include "manager/catalog/key_value_store.h"

namespace pairstore {

// A copy of the keys with one prefix, which reads only what has changed. Thread-safe.
class EntryCache {
 public:
  EntryCache(KeyValueStore& store, std::string prefix)
      : store_(store), prefix_(std::move(prefix)) {}

  // The result is like that of read_prefix(). But if a key is created during the call, it can still
  // have one that was deleted before.
  Result<std::shared_ptr<const StoredValues>> read_entries();

 private:
  struct Snapshot {
    std::shared_ptr<const StoredValues> entries;  // Null before the first read.
    Revision revision = 0;                        // The highest that a read has returned.
    uint64_t interruption_count = 0;
  };

  // Clears snapshot.entries if reading all keys costs less.
  Status update_snapshot(Snapshot& snapshot);
  // The store has stored_count keys from the first of names up to end_name, or to the last key if
  // that is empty. Removes from entries those of names that it lacks.
  Status remove_deleted_entries(std::span<const std::string> names, const std::string& end_name,
                                size_t stored_count, StoredValues& entries);
  Result<size_t> count_names(const std::string& first_name, const std::string& end_name);

  KeyValueStore& store_;
  const std::string prefix_;
  std::mutex mutex_;
  Snapshot snapshot_;
};

}  // namespace pairstore
