#pragma once

#include "manager/catalog/catalog.h"

namespace pairstore {

// One pool command on one volume or snapshot.
struct Change {
  enum class Kind : uint8_t { kCreation, kUpdate, kDeletion };

  Kind kind = Kind::kUpdate;
  std::string name;  // Of the volume or snapshot that command creates, updates or deletes.
  proto::Command command;
  // Only for a new volume. The argument has the remaining snapshots of its name, if any.
  std::function<Result<PoolLocator>(const Membership&, const std::optional<LocatedFamily>&)>
      choose_pool;
};

// Applies each change in three steps: an intent record, which locks the volume's name, the pool
// command, and a completion that sets the catalog entry. Any manager can resolve the intent of a
// manager that has crashed or is frozen. Thread-safe.
class ChangeExecutor {
 public:
  ChangeExecutor(ClusterFile& cluster_file, KeyValueStore& store, PoolGateway& pools,
                 Catalog& catalog)
      : cluster_file_(cluster_file), store_(store), pools_(pools), catalog_(catalog) {}

  // Succeeds without effect if a change with the same non-empty request_id has been applied.
  Status execute_change(const Change& change, const std::string& request_id, Duration timeout);
  // Waits for any intent on name, and then tells whether the change with request_id was applied.
  Result<bool> is_change_applied(const std::string& name, const std::string& request_id,
                                 Duration timeout);

  // Resolves the intents that are in previous_intents and unchanged, and replaces previous_intents.
  Status resolve_abandoned_intents(StoredValues& previous_intents, Duration timeout);
  // Resolves every intent now, and deletes those for pools that are no longer members.
  Status resolve_all_intents(Duration timeout);
  // Stores the request IDs that replicas, the pools' manager records, have and the store lacks.
  Status restore_request_ids(std::span<const Result<proto::QueryResult>> replicas);
  // Forgets the request IDs that are older than a day.
  Status expire_request_ids();

 private:
  struct NameState;

  Result<NameState> read_unlocked_state(const std::string& name, const std::string& request_id,
                                        Duration timeout);
  // Returns false if the change has certainly not been applied and must be attempted again.
  // Fails with kMoved if the pool lacked a volume or snapshot that the command names.
  Result<bool> attempt_change(const Change& change, const NameState& state, Duration timeout);
  // Sends the command of a stored intent, and completes that. Returns as attempt_change() does.
  Result<bool> send_command(const PoolLocator& pool, const proto::Command& command,
                            const std::string& encoded_intent, Duration timeout);
  // For commands that share no store. Fails if a pool other than target has the name, after
  // fencing the commands that could still create it there. Requires that the catalog generation of
  // target has been read: of two concurrent creations, one then sees or fences the other.
  Status exclude_other_pools(const std::string& name, const PoolLocator& target,
                             const Membership& membership, Duration timeout);
  Result<LocatedFamily> select_target(const Change& change, const NameState& state,
                                      Duration timeout);
  Result<LocatedFamily> query_target(const Result<PoolLocator>& pool, const std::string& name,
                                     Duration timeout);
  // Lets pool restore the ID of a request that has destroyed data, and must never run again.
  void copy_request_id(const PoolLocator& pool, const std::string& request_key, Duration timeout);
  // is_applied is the answer to the intent's command. Without one, the pool is fenced first.
  Status complete_intent(const std::string& encoded_intent, std::optional<bool> is_applied,
                         Duration timeout);

  ClusterFile& cluster_file_;
  KeyValueStore& store_;
  PoolGateway& pools_;
  Catalog& catalog_;
};

}  // namespace pairstore
