#include "manager/catalog/change_executor.h"

#include <ctime>
#include <set>

#include "manager/catalog/request_digests.h"
#include "manager/catalog/request_records.h"
#include "manager/catalog/retry_delay.h"
#include "manager/catalog/wall_clock.h"
#include "manager/host_cache.h"
#include "manager/moves/standby_update.h"
#include "protocol/api/json.h"
#include "protocol/manager_record_rules.h"
#include "protocol/replication_rules.h"
#include "protocol/volume_identity.h"
#include "protocol/volume_rules.h"

namespace pairstore {
namespace {

using SteadyClock = std::chrono::steady_clock;

constexpr std::time_t kRequestIdLifetimeSeconds = 24 * 3600;
// Decides only when an intent is resolved. Resolving that of a live manager makes it retry.
constexpr Duration kIntentTimeout = std::chrono::seconds(1);
constexpr Duration kIntentPollInterval = std::chrono::milliseconds(10);
constexpr Duration kReplicaQueryTimeout = std::chrono::seconds(1);
// For each request. The mover updates a destination that does not answer.
constexpr Duration kStandbyUpdateTimeout = std::chrono::seconds(2);
constexpr size_t kMinAttemptCount = 4;

struct Intent {
  std::string name;
  std::string pool;
  Change::Kind kind{};
  std::string request_key;
  std::string nonce;  // Makes each stored intent unique.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Intent, name, pool, kind, request_key, nonce)

std::string make_change_key(const std::string& request_id, const std::string& name) {
  return fmt::format("{}{}/{}", kRequestPrefix, request_id, name);
}

std::string make_key(const char* prefix, const std::string& name) {
  return prefix + split_snapshot_name(name).first;
}

bool is_unexpired_request_record(const proto::ManagerRecord& record) {
  return (record.name().starts_with(kRequestPrefix) ||
          record.name().starts_with(kResponsePrefix)) &&
         std::cmp_greater(record.version() / std::micro::den,
                          get_earliest_unix_seconds() - kRequestIdLifetimeSeconds);
}

// For a pool below feature level 5, which purges a volume that it deletes, and compresses none.
Status remove_fifth_level_options(const PoolLocator& pool, proto::Command& command) {
  if (command.has_create_volume()) command.mutable_create_volume()->clear_is_compressed();
  if (command.has_delete_volume()) command.mutable_delete_volume()->clear_is_retained();
  if (!command.has_protection() && command.create_snapshot().lock_seconds() == 0) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "pool {} has no locks, groups or schedules yet; upgrade both controllers of {}",
                    pool.get_pool().name, pool.get_pair().name);
}

// Call after pool has applied command, a change of the volume or snapshot `name`.
void update_move_destinations(PoolGateway& pools, const Membership& membership,
                              const PoolLocator& pool, const std::string& name,
                              const proto::Command& command) {
  if (!command.has_resize_volume() && !command.has_restore_snapshot() &&
      !command.access().has_map_volume() && !command.access().has_is_shared()) {
    return;
  }
  const auto& restored_names = command.restore_snapshot().volume_names();
  std::set<std::string> names(restored_names.begin(), restored_names.end());
  names.insert(split_snapshot_name(name).first);
  proto::MoveQuery query;
  query.mutable_list_moves();
  const auto listing = pools.query_moves({pool}, query, kStandbyUpdateTimeout).front();
  if (!listing) return;
  for (const proto::MoveExport& move : listing->exports()) {
    if (move.state() != proto::MoveExport::COPYING ||
        std::ranges::none_of(move.volume_names(),
                             [&names](const auto& other) { return names.contains(other); })) {
      continue;
    }
    for (const PoolLocator& destination : membership.list_member_pools()) {
      if (destination.get_pool().name != move.destination().pool_name()) continue;
      std::ignore = pools.run_task<bool>([&](Runtime& runtime) {
        return update_standby_attributes(runtime, pool, destination, move.move_id(),
                                         kStandbyUpdateTimeout);
      });
    }
  }
}

}  // namespace

struct ChangeExecutor::NameState {
  Membership membership;
  StoredValue entry;
  std::string request_id;
  std::string request_key;
  bool is_applied;
  bool is_answered;
};

Status ChangeExecutor::execute_change(const Change& change, const std::string& request_id,
                                      Duration timeout) {
  if (Status valid = validate_volume_or_snapshot_name(change.name); !valid) return valid;
  const std::string unique_id = request_id.empty() ? generate_random_hex(16) : request_id;
  const auto deadline = SteadyClock::now() + timeout;
  size_t refusal_count = 0;
  for (size_t count = 0; count < kMinAttemptCount || SteadyClock::now() < deadline; ++count) {
    const Result<NameState> state = read_unlocked_state(change.name, unique_id, timeout);
    if (!state) return forward_error(state);
    if (state->is_applied) return {};
    if (state->is_answered) return make_answered_error();
    const auto start_time = SteadyClock::now();
    const Result<bool> is_applied = attempt_change(change, *state, timeout);
    if (has_moved(is_applied)) {
      if (++refusal_count < kMinAttemptCount) continue;
      return make_error(ErrorCode::kNotFound, "{}", is_applied.error().message);
    }
    if (!is_applied) return forward_error(is_applied);
    if (*is_applied) return {};
    // The first attempt without a manager only fills the empty store.
    if (count > 0 && state->membership.config->managers.empty()) {
      wait_before_retry(count, SteadyClock::now() - start_time);
    }
  }
  return make_error(ErrorCode::kUnavailable, "other requests keep changing '{}'; retry later",
                    change.name);
}

Result<bool> ChangeExecutor::is_change_applied(const std::string& name,
                                               const std::string& request_id, Duration timeout) {
  const Result<NameState> state = read_unlocked_state(name, request_id, timeout);
  if (!state) return forward_error(state);
  return state->is_applied;
}

Result<bool> ChangeExecutor::resolve_request(const std::string& request_id, Duration timeout) {
  const std::string key_prefix = kRequestPrefix + request_id + "/";
  const Result<StoredValues> intents = store_.read_prefix(kIntentPrefix);
  if (!intents) return forward_error(intents);
  for (const auto& [name, intent] : *intents) {
    const auto record = parse_json_object(intent.value).value_or(Json::object());
    if (!ObjectReader(record).read_string("request_key").starts_with(key_prefix)) continue;
    const Status status = complete_intent(intent.value, std::nullopt, timeout);
    if (!status) return forward_error(status);
  }
  const Result<StoredValues> changes = store_.read_prefix(key_prefix);
  if (!changes) return forward_error(changes);
  return !changes->empty();
}

Status ChangeExecutor::resolve_abandoned_intents(StoredValues& previous_intents, Duration timeout) {
  Result<StoredValues> intents = store_.read_prefix(kIntentPrefix);
  if (!intents) return forward_error(intents);
  Status first_error;
  for (const auto& [name, intent] : *intents) {
    if (previous_intents[name].value != intent.value) continue;
    const Status status = complete_intent(intent.value, std::nullopt, timeout);
    if (first_error) first_error = status;
  }
  previous_intents = std::move(*intents);
  return first_error;
}

Status ChangeExecutor::resolve_intents(const std::vector<PoolLocator>& pools, Duration timeout) {
  const Result<StoredValues> intents = store_.read_prefix(kIntentPrefix);
  const auto membership = intents ? catalog_.read_membership() : forward_error(intents);
  if (!membership) return forward_error(membership);
  for (const auto& [name, intent] : *intents) {
    const auto record = parse_json_object(intent.value).value_or(Json::object());
    const std::string pool_name = ObjectReader(record).read_string("pool");
    if (membership->is_member_pool(pool_name)) {
      const bool is_selected = std::ranges::any_of(
          pools, [&](const PoolLocator& pool) { return pool.get_pool().name == pool_name; });
      Status status = is_selected ? complete_intent(intent.value, std::nullopt, timeout)
                                  : check_name_is_absent(name, pools, timeout);
      if (!status) return status;
      continue;
    }
    const Result<bool> is_committed =
        store_.commit_transaction({.expected_revisions = {{kIntentPrefix + name, intent.revision}},
                                   .writes = {{kIntentPrefix + name, std::nullopt}}});
    if (!is_committed) return forward_error(is_committed);
  }
  return {};
}

Status ChangeExecutor::check_name_is_absent(const std::string& name,
                                            const std::vector<PoolLocator>& pools,
                                            Duration timeout) {
  for (const auto& family : pools_.query_families(pools, name, timeout)) {
    if (!family) return forward_error(family);
    if (family->volumes().empty() && family->moving_names().empty()) continue;
    return make_error(ErrorCode::kUnavailable, "etcd has an outdated change of volume '{}'", name);
  }
  return {};
}

Status ChangeExecutor::restore_request_ids(const PoolLocator& pool,
                                           const proto::QueryResult& replica) {
  std::vector<proto::ManagerRecord> records;
  std::ranges::copy_if(replica.manager_records(), std::back_inserter(records),
                       is_unexpired_request_record);
  std::ranges::sort(records, {}, &proto::ManagerRecord::version);
  constexpr size_t kBatchSize = kMaxTransactionSize - 1;
  for (size_t first = 0; first < records.size(); first += kBatchSize) {
    const auto batch =
        std::span(records).subspan(first, std::min(kBatchSize, records.size() - first));
    std::vector<std::string> keys;
    for (const proto::ManagerRecord& record : batch) keys.push_back(record.name());
    const auto values = store_.read_keys(keys);
    if (!values) return forward_error(values);
    Transaction restoration;
    for (size_t index = 0; index < batch.size(); ++index) {
      if (!values->at(index).is_present()) restoration.writes[keys[index]] = batch[index].value();
    }
    // The store lacks the oldest record of a full table, so it may lack those that were evicted.
    if (records.size() >= kMaxTransientRecordCount &&
        restoration.writes.contains(records[0].name())) {
      restoration.writes[kLostRequestsPrefix + pool.get_pool().name] = "";
    }
    if (restoration.writes.empty()) continue;
    if (const auto result = store_.commit_transaction(restoration); !result)
      return forward_error(result);
  }
  return {};
}

Result<ChangeExecutor::NameState> ChangeExecutor::read_unlocked_state(const std::string& name,
                                                                      const std::string& request_id,
                                                                      Duration timeout) {
  const std::string request_key = make_change_key(request_id, name);
  const std::vector<std::string> keys{make_key(kIntentPrefix, name), kMembershipKey,
                                      make_key(kVolumePrefix, name), make_response_key(request_id),
                                      request_key};
  std::string awaited_intent;
  SteadyClock::time_point intent_deadline;
  while (true) {
    const auto values = store_.read_keys(keys);
    if (!values) return forward_error(values);
    const StoredValue& intent = values->at(0);
    if (!intent.is_present()) {
      return NameState{.membership = Membership::decode(cluster_file_.load_config(), values->at(1)),
                       .entry = values->at(2),
                       .request_id = request_id,
                       .request_key = request_key,
                       .is_applied = std::ranges::any_of(std::span(*values).subspan(4),
                                                         &StoredValue::is_present),
                       .is_answered = values->at(3).is_present()};
    }
    if (std::exchange(awaited_intent, intent.value) != intent.value) {
      intent_deadline = SteadyClock::now() + kIntentTimeout;
    }
    if (SteadyClock::now() < intent_deadline) {
      std::this_thread::sleep_for(kIntentPollInterval);
    } else if (const Status status = complete_intent(intent.value, std::nullopt, timeout);
               !status) {
      return forward_error(status);
    }
  }
}

Result<bool> ChangeExecutor::attempt_change(const Change& change, const NameState& state,
                                            Duration timeout) {
  if (change.choose_pool && !state.membership.is_indexed()) {
    const Status indexed = catalog_.index_pairs(timeout);
    if (indexed) return false;
    return make_error(indexed.error().code, "cannot check that the volume name '{}' is unused: {}",
                      change.name, indexed.error().message);
  }
  if (!change.choose_pool && !state.entry.is_present()) {
    const std::string name = change.kind == Change::Kind::kCreation
                                 ? split_snapshot_name(change.name).first
                                 : change.name;
    const Result<PoolLocator> pool = catalog_.locate_volume(name, timeout);
    if (!pool) return forward_error(pool);
    return false;
  }
  // The generation is read before the intent is written. Whoever has seen the intent and then
  // fences the pool therefore knows that the command can no longer be applied.
  const Result<LocatedFamily> target = select_target(change, state, timeout);
  if (has_moved(target)) return false;
  if (!target) return forward_error(target);
  if (target->contents.is_request_applied()) return true;
  if (change.choose_pool) {
    const Status status =
        state.membership.config->managers.empty()
            ? exclude_other_pools(change.name, target->pool, state.membership, timeout)
            : exclude_replicas(change.name, target->pool, state.membership, timeout);
    if (!status) return forward_error(status);
  }
  return apply_to_target(change, state, *target, timeout);
}

Result<bool> ChangeExecutor::apply_to_target(const Change& change, const NameState& state,
                                             const LocatedFamily& target, Duration timeout) {
  proto::Command command = change.command;
  if (change.on_target) change.on_target(target.pool);
  if (change.prepare_command) {
    const Result<bool> is_needed = change.prepare_command(target, command);
    if (!is_needed) return forward_error(is_needed);
    if (!*is_needed) return true;
  }
  command.set_expected_catalog_generation(target.contents.catalog_generation());
  if (!target.contents.stores_protection()) {
    if (Status status = remove_fifth_level_options(target.pool, command); !status)
      return forward_error(status);
  }
  const bool is_destructive = command.has_delete_volume() || command.has_delete_snapshot() ||
                              command.has_restore_snapshot();
  if ((is_destructive || target.contents.has_is_request_applied()) &&
      target.contents.stores_manager_records() && !state.membership.config->managers.empty()) {
    *command.mutable_success_record() =
        make_request_record(state.request_key, std::to_string(std::time(nullptr)));
  }

  if (target.contents.has_is_request_applied() && !state.membership.config->managers.empty()) {
    command.set_request_digest(make_request_digest(state.request_key));
  }

  const std::string intent_key = make_key(kIntentPrefix, change.name);
  const std::string intent =
      nlohmann::json(Intent{change.name, target.pool.get_pool().name, change.kind,
                            state.request_key, generate_random_hex(8)})
          .dump();
  // Another pool may have the name, or the ID of an earlier run of a destructive request.
  const bool needs_every_name = change.choose_pool || is_destructive;
  const uint64_t interruption_count = store_.get_interruption_count();
  Transaction transaction{
      .expected_revisions = {{intent_key, 0},
                             {state.request_key, 0},
                             {kMembershipKey, state.membership.revision},
                             {make_key(kVolumePrefix, change.name), state.entry.revision}},
      .writes = {{intent_key, intent}},
      .needs_every_name = needs_every_name};
  add_request_attempt(transaction, state.request_id);
  Result<bool> is_committed = store_.commit_transaction(transaction);
  if (needs_every_name && is_committed.value_or(false)) {
    is_committed = witness_intent(intent_key, intent, interruption_count, timeout);
  }
  if (!is_committed || !*is_committed) return is_committed;
  Result<bool> was_applied = find_lost_request(state, needs_every_name, timeout);
  if (was_applied && !*was_applied) {
    Result<bool> is_applied = send_command(target.pool, command, intent, timeout);
    if (is_applied.value_or(false)) {
      update_move_destinations(pools_, state.membership, target.pool, change.name, command);
    }
    return is_applied;
  }
  // If the completion fails, a reconciler repeats it.
  std::ignore = complete_intent(intent, was_applied.has_value(), timeout);
  return was_applied;
}

Result<bool> ChangeExecutor::find_lost_request(const NameState& state, bool needs_every_pool,
                                               Duration timeout) {
  const Result<StoredValues> pool_names = store_.read_prefix(kLostRequestsPrefix);
  if (!pool_names) return forward_error(pool_names);
  std::vector<PoolLocator> pools = state.membership.list_member_pools();
  std::erase_if(pools,
                [&](const auto& pool) { return !pool_names->contains(pool.get_pool().name); });
  if (pools.empty()) return false;
  if (!needs_every_pool) timeout = std::min(timeout, kDigestTimeout);
  // The digest of a refusal is that of the whole request.
  for (const std::string& key :
       {state.request_key, state.request_id.substr(0, state.request_id.find('/'))}) {
    const auto results = query_request_digest(pools_, pools, key, timeout);
    std::vector<PoolLocator> online_pools;
    Status availability;
    for (size_t index = 0; index < pools.size(); ++index) {
      if (!results[index]) {
        availability = forward_error(results[index]);
      } else if (results[index]->is_request_applied()) {
        return key == state.request_key ? Result<bool>(true) : make_lost_response_error();
      } else {
        online_pools.push_back(pools[index]);
      }
    }
    if (needs_every_pool && !availability) {
      return make_error(availability.error().code,
                        "etcd has lost request IDs within the last day, so the pools must "
                        "confirm that this request is new: {}",
                        availability.error().message);
    }
    pools = std::move(online_pools);
  }
  return false;
}

Result<bool> ChangeExecutor::witness_intent(const std::string& intent_key,
                                            const std::string& encoded_intent,
                                            uint64_t interruption_count, Duration timeout) {
  if (const Status status = witness_.record_change(timeout); !status) {
    // If the completion fails, a reconciler repeats it.
    std::ignore = complete_intent(encoded_intent, /*is_applied=*/false, timeout);
    return forward_error(status);
  }
  if (store_.get_interruption_count() == interruption_count) return true;
  const Result<StoredValue> intent = store_.read_key(intent_key);
  if (!intent) return forward_error(intent);
  return intent->value == encoded_intent;
}

Result<bool> ChangeExecutor::send_command(const PoolLocator& pool, const proto::Command& command,
                                          const std::string& encoded_intent, Duration timeout) {
  Status status = pools_.execute_command(pool, command, timeout);
  if (!status && status.error().is_retryable()) {
    status.error().message.insert(0, "the change may or may not have been applied: ");
    return forward_error(status);
  }
  // The pool's answer stands. If the completion fails, a reconciler repeats it.
  std::ignore = complete_intent(encoded_intent, status.has_value(), timeout);
  // The lookup has just found the volume, so a cutover may have taken it away since.
  if (!status && status.error().code == ErrorCode::kNotFound) {
    status.error().code = ErrorCode::kMoved;
  }
  if (status || status.error().code == ErrorCode::kStaleRequest) return status.has_value();
  return forward_error(status);
}

Status ChangeExecutor::exclude_other_pools(const std::string& name, const PoolLocator& target,
                                           const Membership& membership, Duration timeout) {
  for (const PoolLocator& pool : membership.list_member_pools()) {
    if (pool.get_pool().name == target.get_pool().name) continue;
    const Status fenced = catalog_.fence_pool(pool, timeout);
    const Result<LocatedFamily> family =
        fenced ? query_target(pool, name, timeout) : forward_error(fenced);
    if (!family) {
      return make_error(family.error().code, "cannot check that the volume name '{}' is unused: {}",
                        name, family.error().message);
    }
    if (family->contents.volumes().empty() && family->contents.moving_names().empty()) continue;
    return make_error(ErrorCode::kAlreadyExists,
                      "volume '{}' already exists in pool {}; choose another name", name,
                      pool.get_pool().name);
  }
  return {};
}

Status ChangeExecutor::exclude_replicas(const std::string& name, const PoolLocator& target,
                                        const Membership& membership, Duration timeout) {
  const Result<StoredValues> remotes = store_.read_prefix(kHostPrefix + make_remote_host_name(""));
  if (!remotes) return forward_error(remotes);
  if (remotes->empty()) return {};
  std::vector<PoolLocator> pools = membership.list_member_pools();
  std::erase_if(pools, [&](const PoolLocator& pool) {
    return pool.get_pool().name == target.get_pool().name;
  });
  proto::MoveQuery query;
  query.mutable_replication()->mutable_describe()->add_volume_names(name);
  const auto results = pools_.query_moves(pools, query, std::min(timeout, kReplicaQueryTimeout));
  for (size_t index = 0; index < pools.size(); ++index) {
    if (!results[index] || results[index]->replication().conflict().empty()) continue;
    return make_error(ErrorCode::kAlreadyExists, "pool {} {}; choose another name",
                      pools[index].get_pool().name, results[index]->replication().conflict());
  }
  return {};
}

Result<LocatedFamily> ChangeExecutor::select_target(const Change& change, const NameState& state,
                                                    Duration timeout) {
  const uint64_t digest = make_request_digest(state.request_key);
  std::optional<LocatedFamily> snapshots;
  if (state.entry.is_present()) {
    auto target =
        query_target(catalog_.find_member_pool(state.entry.value), change.name, timeout, digest);
    if (!target || target->contents.is_request_applied()) return target;
    const auto is_outdated =
        catalog_.wait_for_cutover(change.name, target->pool, target->contents, timeout);
    if (!is_outdated) return forward_error(is_outdated);
    if (*is_outdated) return make_error(ErrorCode::kMoved, "'{}' has moved", change.name);
    const proto::VolumeInfo* info = find_volume_info(target->contents, change.name);
    if (change.kind != Change::Kind::kCreation) {
      if (info == nullptr) return make_missing_volume_error(change.name);
      const std::string uuid = format_volume_uuid(info->identity());
      if (change.expected_uuid.empty() || change.expected_uuid == uuid) return target;
      return make_error(ErrorCode::kNotFound, "volume '{}' has the UUID {}, not {}", change.name,
                        uuid, change.expected_uuid);
    }
    if (info != nullptr) {
      return make_error(ErrorCode::kAlreadyExists,
                        "{} '{}' already exists in pool {}; choose another name",
                        get_volume_kind(change.name), change.name, state.entry.value);
    }
    if (!change.choose_pool) return target;
    if (!target->contents.volumes().empty()) snapshots = *target;
  }
  return query_target(change.choose_pool(state.membership, snapshots), change.name, timeout,
                      digest);
}

Result<LocatedFamily> ChangeExecutor::query_target(const Result<PoolLocator>& pool,
                                                   const std::string& name, Duration timeout,
                                                   uint64_t request_digest) {
  if (!pool) return forward_error(pool);
  auto family = pools_.query_family(*pool, name, timeout, request_digest);
  if (!family) return forward_error(family);
  return LocatedFamily{*pool, std::move(*family)};
}

Result<bool> ChangeExecutor::find_success_record(const PoolLocator& pool,
                                                 const std::string& request_key, Duration timeout) {
  const auto replica = pools_.query_pool(pool, kManagerRecordSelector, timeout);
  if (!replica) return forward_error(replica);
  return std::ranges::count(replica->manager_records(), request_key, &proto::ManagerRecord::name) !=
         0;
}

Status ChangeExecutor::complete_intent(const std::string& encoded_intent,
                                       std::optional<bool> is_applied, Duration timeout) {
  const auto intent = nlohmann::json::parse(encoded_intent).get<Intent>();
  const Result<PoolLocator> pool = catalog_.find_member_pool(intent.pool);
  if (pool && !is_applied.has_value()) {
    if (Status fenced = catalog_.fence_pool(*pool, timeout); !fenced) return fenced;
  }
  const Result<LocatedFamily> target =
      query_target(pool, intent.name, timeout,
                   is_applied.value_or(false) ? 0 : make_request_digest(intent.request_key));
  if (!target) return forward_error(target);
  if (target->contents.is_request_applied()) is_applied = true;
  // Below feature level 4 a command has no digest. The only update that leaves a record is a
  // restore.
  if (!is_applied.has_value() && intent.kind == Change::Kind::kUpdate) {
    const Result<bool> has_record = find_success_record(*pool, intent.request_key, timeout);
    if (!has_record) return forward_error(has_record);
    is_applied = *has_record;
  }

  const std::string intent_key = make_key(kIntentPrefix, intent.name);
  Transaction completion{.expected_values = {{intent_key, encoded_intent}},
                         .writes = {{intent_key, std::nullopt}}};
  auto& entry = completion.writes[make_key(kVolumePrefix, intent.name)];
  const bool is_in_cutover = !target->contents.moving_names().empty();
  if (!target->contents.volumes().empty() || is_in_cutover) entry = intent.pool;
  const bool exists = find_volume_info(target->contents, intent.name) != nullptr;
  if (is_applied.value_or(!is_in_cutover && intent.kind == (exists ? Change::Kind::kCreation
                                                                   : Change::Kind::kDeletion))) {
    completion.writes[intent.request_key] = std::to_string(std::time(nullptr));
  }
  const Result<bool> is_committed = store_.commit_transaction(completion);
  return is_committed ? Status() : forward_error(is_committed);
}

}  // namespace pairstore
