// Copies to the pools the keys that cannot be derived from their volumes, so that the pools can
// restore them. docs/formats/catalog.md describes the protocol.
#pragma once

#include "manager/catalog/catalog.h"
#include "manager/catalog/replica_sampler.h"

namespace pairstore {

inline constexpr const char* kTokenPrefix = "tokens/";
inline constexpr const char* kVersionPrefix = "versions/";

// Returns the highest version of each record, by name. Ignores the replicas that are errors.
std::map<std::string, proto::ManagerRecord> select_newest_records(
    std::span<const Result<proto::QueryResult>> replicas);

// Adds a new version to transaction for each replicated key that it writes.
Status add_record_versions(KeyValueStore& store, Transaction& transaction);

// Any this many pools include one that has each confirmed change.
constexpr size_t get_read_quorum(size_t pool_count) { return (pool_count + 2) / 2; }

// The highest version of a key wins, in both directions. Thread-safe.
class RecordReplicator {
 public:
  RecordReplicator(KeyValueStore& store, PoolGateway& pools, Catalog& catalog)
      : store_(store), pools_(pools), catalog_(catalog) {}

  // Stores the records of replicas that are newer. Ignores the replicas that are errors.
  Status restore_records(std::span<const Result<proto::QueryResult>> replicas);

  // Returns the newest records of a sample of pools, or nullopt if none of them answers.
  std::optional<std::map<std::string, proto::ManagerRecord>> sample_replicas(
      const std::vector<PoolLocator>& pools, Duration timeout);
  // Restores the store, and returns true, if a sample of the pools has a newer version of one of
  // stored, which is by key. A manager that is reverted together with its store has no other sign
  // of that. Waits longer if no pool answers within timeout, and then fails.
  Result<bool> restore_outdated_records(const std::map<std::string, proto::ManagerRecord>& stored,
                                        Duration timeout);

  // Fails if key is new and the pools could not store it, which would fail every synchronization.
  Status check_capacity(const std::string& key);
  // Succeeds once every read quorum has all current records, and committed_record or a later
  // version of it, even if the store loses that meanwhile. With needs_every_pool, each pool must.
  Status confirm_records(Duration timeout, const proto::ManagerRecord& committed_record = {},
                         bool needs_every_pool = false);
  // Reports a pool that does not answer, after it has updated all others.
  Status synchronize_pools(Duration timeout);
  // Does so only if the records differ from synchronized_records, and replaces it after a success.
  Status synchronize_if_changed(std::string& synchronized_records, Duration timeout);

 private:
  // Returns the result for each member pool, including those that the cluster file lacks.
  Result<std::vector<Status>> update_replicas(Duration timeout,
                                              const proto::ManagerRecord& committed_record = {});

  KeyValueStore& store_;
  PoolGateway& pools_;
  Catalog& catalog_;
  ReplicaSampler sampler_;
};

}  // namespace pairstore
