#pragma once

#include <array>
#include <mutex>
#include <ranges>

#include "manager/catalog/key_value_store.h"
#include "protocol/host_buckets.h"

namespace pairstore {

inline constexpr const char* kHostPrefix = "hosts/";
// Every transaction that writes a key with kHostPrefix writes this one too.
inline constexpr const char* kHostStateKey = "hosts-state";

struct HostBucket {
  std::map<std::string, proto::HostRecord> hosts;  // By name, including deleted hosts.
  std::map<std::string, Revision> revisions;       // By name.
  uint64_t digest = 0;
};

// The store's host records at one revision. Copies share their buckets.
class HostSnapshot {
 public:
  HostSnapshot() { buckets_.fill(std::make_shared<const HostBucket>()); }

  // changes has the records that were stored after get_revision(), by name.
  Status apply_changes(const StoredValues& changes);

  // Of the newest record.
  [[nodiscard]] Revision get_revision() const { return revision_; }
  [[nodiscard]] size_t get_host_count() const { return host_count_; }
  [[nodiscard]] const HostBucket& get_bucket(uint32_t index) const { return *buckets_.at(index); }
  // Returns a deleted record with version 0, and revision 0, for an unknown name.
  [[nodiscard]] const proto::HostRecord& get_host(const std::string& name) const;
  [[nodiscard]] Revision get_host_revision(const std::string& name) const;
  // Includes deleted hosts, and is not sorted.
  [[nodiscard]] auto list_hosts() const {
    const auto get_hosts = [](const auto& bucket) -> const auto& { return bucket->hosts; };
    return buckets_ | std::views::transform(get_hosts) | std::views::join | std::views::values;
  }

 private:
  std::array<std::shared_ptr<const HostBucket>, kHostBucketCount> buckets_;
  Revision revision_ = 0;
  size_t host_count_ = 0;
};

// Reads only the host records that have changed since its last call. Thread-safe.
class HostCache {
 public:
  explicit HostCache(KeyValueStore& store) : store_(store) {}

  // The result has every change that was committed before the call.
  Result<HostSnapshot> read_snapshot();
  // Spares the next call the store's scan of all records. Requires that a transaction has written
  // host, and no other record, on condition that kHostStateKey had previous_state_revision.
  void add_committed_host(const proto::HostRecord& host, Revision previous_state_revision);
  // Makes the next call read every record.
  void clear();

 private:
  struct Entry {
    HostSnapshot snapshot;
    Revision state_revision = 0;  // Read before the snapshot.
    uint64_t interruption_count = 0;
  };

  Entry copy_entry();

  KeyValueStore& store_;
  std::mutex mutex_;
  Entry entry_;
};

}  // namespace pairstore
