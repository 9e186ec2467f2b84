#pragma once

#include "manager/catalog/change_witness.h"

namespace pairstore {

// One pool command on one volume or snapshot.
struct Change {
  enum class Kind : uint8_t { kCreation, kUpdate, kDeletion };

  Kind kind = Kind::kUpdate;
  std::string name;  // Of the volume or snapshot that command creates, updates or deletes.
  proto::Command command;
  // If not empty, the change fails unless the volume has this UUID, in text form.
  std::string expected_uuid;
  // Only for a new volume. The argument has the remaining snapshots of its name, if any.
  std::function<Result<PoolLocator>(const Membership&, const std::optional<LocatedFamily>&)>
      choose_pool;
  // Optional. Gets the pool of each attempt.
  std::function<void(const PoolLocator&)> on_target;
  // Optional. Completes the command of each attempt from the pool's state, or returns false if that
  // needs no change. The pool refuses the command if it has been fenced since it reported the
  // state.
  std::function<Result<bool>(const LocatedFamily&, proto::Command&)> prepare_command;
};

// Applies each change in three steps: an intent record, which locks the volume's name, the pool
// command, and a completion that sets the catalog entry. Any manager can resolve the intent of a
// manager that has crashed or is frozen. Thread-safe.
class ChangeExecutor {
 public:
  ChangeExecutor(ClusterFile& cluster_file, KeyValueStore& store, PoolGateway& pools,
                 Catalog& catalog, ChangeWitness& witness)
      : cluster_file_(cluster_file),
        store_(store),
        pools_(pools),
        catalog_(catalog),
        witness_(witness) {}

  // Succeeds without effect if a change with the same non-empty request_id has been applied.
  Status execute_change(const Change& change, const std::string& request_id, Duration timeout);
  // Waits for any intent on name, and then tells whether the change with request_id was applied.
  Result<bool> is_change_applied(const std::string& name, const std::string& request_id,
                                 Duration timeout);

  // Resolves the intents of request_id, and then tells whether any of its changes was applied.
  Result<bool> resolve_request(const std::string& request_id, Duration timeout);

  // Resolves the intents that are in previous_intents and unchanged, and replaces previous_intents.
  Status resolve_abandoned_intents(StoredValues& previous_intents, Duration timeout);
  // Resolves the intents for pools now, and deletes those for pools that are no longer members.
  // Fails if one of pools has the name of another intent, whose resolution would delete its entry.
  Status resolve_intents(const std::vector<PoolLocator>& pools, Duration timeout);
  // Stores the request IDs that replica, the manager records of pool, has and the store lacks.
  Status restore_request_ids(const PoolLocator& pool, const proto::QueryResult& replica);

 private:
  struct NameState;

  Result<NameState> read_unlocked_state(const std::string& name, const std::string& request_id,
                                        Duration timeout);
  // Returns false if the change has certainly not been applied and must be attempted again.
  // Fails with kMoved if the pool lacked a volume or snapshot that the command names.
  Result<bool> attempt_change(const Change& change, const NameState& state, Duration timeout);
  // Stores the intent, and sends the command. Returns as attempt_change() does.
  Result<bool> apply_to_target(const Change& change, const NameState& state,
                               const LocatedFamily& target, Duration timeout);
  // Makes a stored intent detectably missing from every earlier backup. Returns false if the store
  // no longer has the intent. interruption_count is the store's from before it was written.
  Result<bool> witness_intent(const std::string& intent_key, const std::string& encoded_intent,
                              uint64_t interruption_count, Duration timeout);
  // Asks the pools whose request IDs the store has lost whether they have applied the change.
  // Fails if one has the request's refusal. Skips an offline pool unless needs_every_pool is true.
  Result<bool> find_lost_request(const NameState& state, bool needs_every_pool, Duration timeout);
  Status check_name_is_absent(const std::string& name, const std::vector<PoolLocator>& pools,
                              Duration timeout);
  // Sends the command of a stored intent, and completes that. Returns as attempt_change() does.
  Result<bool> send_command(const PoolLocator& pool, const proto::Command& command,
                            const std::string& encoded_intent, Duration timeout);
  // For commands that share no store. Fails if a pool other than target has the name, after
  // fencing the commands that could still create it there. Requires that the catalog generation of
  // target has been read: of two concurrent creations, one then sees or fences the other.
  Status exclude_other_pools(const std::string& name, const PoolLocator& target,
                             const Membership& membership, Duration timeout);
  // Another cluster creates the volumes of a replica, which the store lists only later. Fails if a
  // pool other than target has the name, or is receiving it. An offline pool is skipped, so that it
  // prevents no creation.
  Status exclude_replicas(const std::string& name, const PoolLocator& target,
                          const Membership& membership, Duration timeout);
  Result<LocatedFamily> select_target(const Change& change, const NameState& state,
                                      Duration timeout);
  Result<LocatedFamily> query_target(const Result<PoolLocator>& pool, const std::string& name,
                                     Duration timeout, uint64_t request_digest = 0);
  // Tells whether pool has the success record of request_key.
  Result<bool> find_success_record(const PoolLocator& pool, const std::string& request_key,
                                   Duration timeout);
  // is_applied is the answer to the intent's command. Without one, the pool is fenced first.
  Status complete_intent(const std::string& encoded_intent, std::optional<bool> is_applied,
                         Duration timeout);

  ClusterFile& cluster_file_;
  KeyValueStore& store_;
  PoolGateway& pools_;
  Catalog& catalog_;
  ChangeWitness& witness_;
};

}  // namespace pairstore
