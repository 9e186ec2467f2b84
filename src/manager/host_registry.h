#pragma once

#include "manager/catalog/catalog.h"
#include "manager/host_cache.h"
#include "manager/update_queue.h"

namespace pairstore {

// By name, including deleted hosts.
using HostRecords = std::map<std::string, proto::HostRecord>;

void mark_host_deleted(proto::HostRecord& host);

// The registered hosts. The store orders their changes, and every pool gets a copy of every record.
// The highest version wins in both directions, so the pools restore a store that has lost its data.
// Thread-safe.
class HostRegistry {
 public:
  // Receives the current record, or a deleted one with version 0 for an unknown name.
  using Update = std::function<Status(proto::HostRecord&)>;

  HostRegistry(KeyValueStore& store, PoolGateway& pools, Catalog& catalog)
      : store_(store), pools_(pools), catalog_(catalog), cache_(store) {}

  Result<HostRecords> list_hosts(Duration timeout, std::string_view name_prefix = "");
  // Fails for a deleted host.
  Result<proto::HostRecord> find_host(const std::string& name, Duration timeout);
  // Succeeds once every pool has the new record. Calls update only if no earlier call with the same
  // non-empty request_id has stored its result. A revocation also waits for the pools' checkpoints.
  Result<proto::HostRecord> update_host(const std::string& name, const Update& update,
                                        const std::string& request_id, Duration timeout);
  // Deletes each of hosts that still has its registration_id, and then tells all pools that answer
  // promptly. synchronize_if_pending() tells the others.
  Status delete_hosts(std::span<const proto::HostRecord> hosts, Duration timeout);
  // Succeeds once every pool has checkpointed every record.
  Status confirm_hosts(Duration timeout);

  // Fails unless every pool stores the fields of feature level 3. A record that a pool refuses
  // would fail every later synchronization. consequence is for the error message.
  Status check_third_level(std::string_view consequence, Duration timeout);
  // Returns the later of this machine's time and the median of the controllers'.
  Result<int64_t> fetch_latest_unix_seconds();
  Status end_expired_overlaps(Duration timeout);

  // Stores the records of pools that are newer. Fails unless all of them answer.
  Status restore_hosts(const std::vector<PoolLocator>& pools, Duration timeout);
  // Reads every record from the store again, and compares every pool with them. Reports a pool that
  // does not answer, after it has updated all others.
  Status synchronize_pools(Duration timeout);
  // Compares them only if a host or the membership has changed since it last succeeded.
  Status synchronize_if_pending(Duration timeout);
  // For a pool that has lost records.
  Status mark_pending();

 private:
  // The catalog generation that a pool has until another command fences it.
  struct PoolLock {
    PoolLocator pool;
    uint64_t generation;
  };

  // Without managers, fails if the pools that answer lack the host name, and another does not
  // answer.
  Result<HostSnapshot> read_hosts(const std::string& name, Duration timeout);
  // Stores the result of update, but need not send it to any pool.
  Result<proto::HostRecord> commit_update(const std::string& name, const Update& update,
                                          const std::string& request_id, Duration timeout);
  // Returns nullopt if another change came first.
  Result<std::optional<proto::HostRecord>> attempt_update(const std::string& name,
                                                          const Update& update,
                                                          const std::string& request_id,
                                                          Duration timeout);
  // The same for commands that share no store. The first pool orders them instead.
  Result<std::optional<proto::HostRecord>> attempt_update_in_pool(
      const std::string& name, const Update& update, const std::vector<PoolLocator>& pools,
      Duration timeout);
  // Locks the first of pools that answers, and then stores its records. Fails with kStaleRequest if
  // another command came first.
  Result<PoolLock> lock_first_pool(std::span<const PoolLocator> pools, Duration timeout);
  // Sends the pools the stored records that they lack. If committed_host has a version, that is
  // limited to its bucket, and includes it even if the store has lost it. Fails if no pool answers.
  // The value is the first error of a pool.
  Result<Status> update_replicas(const proto::HostRecord& committed_host, Duration timeout);
  // Stores the records of replicas that are newer, and returns all stored records.
  Result<HostSnapshot> merge_replicas(std::span<const Result<proto::QueryResult>> replicas);

  KeyValueStore& store_;
  PoolGateway& pools_;
  Catalog& catalog_;
  HostCache cache_;
  // Only keeps the updates of one manager from invalidating each other. The store orders them.
  UpdateQueue updates_;
};

}  // namespace pairstore
