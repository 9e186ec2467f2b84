// Replications. Their pools store them, and the source pool's owner sends the updates.
#include "manager/routes/replication_queries.h"
#include "manager/routes/uuid_conflicts.h"

namespace pairstore {
namespace {

using proto::ReplicationCommand;
using proto::ReplicationMembership;
using proto::ReplicationReport;

constexpr std::string_view kDefaultTestSuffix = "-test";

Result<ApiResponse> list_replications(Manager& manager, const ApiRequest& request) {
  const Result<ReplicationListing> listing = select_replications(manager, "", request.timeout);
  if (!listing) return forward_error(listing);
  Json entries = Json::array();
  for (const LocatedReplication& replication : listing->replications) {
    entries.push_back(describe_located_replication(replication));
  }
  return make_json_response({{"errors", Selection{.errors = listing->errors}.describe_errors()},
                             {"replications", entries}});
}

Result<ApiResponse> respond_with_replication(Manager& manager, const std::string& name,
                                             Duration timeout) {
  const Result<LocatedReplication> replication = fetch_replication(manager, name, timeout);
  if (!replication) return forward_error(replication);
  return make_json_response(describe_located_replication(*replication));
}

Result<ApiResponse> show_replication(Manager& manager, const ApiRequest& request) {
  return respond_with_replication(manager, request.parameters.at("name"), request.timeout);
}

// Sends command to the pool of volume_names, which must be one.
Status send_replication_command(Manager& manager, const ApiRequest& request,
                                const std::vector<std::string>& volume_names,
                                const ReplicationCommand& command) {
  if (volume_names.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "no volume is given; add --volume");
  }
  if (volume_names.size() > kMaxReplicatedVolumeCount) {
    return make_error(ErrorCode::kLimitExceeded, "{} volumes are given, and the limit is {}",
                      volume_names.size(), kMaxReplicatedVolumeCount);
  }
  for (const std::string& name : volume_names) {
    if (Status status = validate_volume_name(name); !status) return status;
  }
  const auto pool = locate_common_pool(manager, volume_names, request.timeout);
  if (!pool) return forward_error(pool);
  Change change{.name = volume_names.front()};
  *change.command.mutable_protection()->mutable_replication() = command;
  return manager.changes.execute_change(change, request.id, request.timeout);
}

// other_names are further volumes, which must be in the replication's pool.
Status change_replication(Manager& manager, const ApiRequest& request,
                          const LocatedReplication& replication, ReplicationCommand command,
                          std::vector<std::string> other_names = {}) {
  command.set_name(replication.state.membership().name());
  if (replication.state.volume_names().empty()) {  // An unfinished first copy has no catalog entry.
    proto::Command wrapper;
    *wrapper.mutable_protection()->mutable_replication() = std::move(command);
    return manager.pools.execute_command(replication.pool, wrapper, request.timeout);
  }
  other_names.insert(other_names.begin(), replication.state.volume_names(0));
  return send_replication_command(manager, request, other_names, command);
}

// Returns the replication that the path names, if body has no unread member.
Result<LocatedReplication> fetch_requested_replication(Manager& manager, const ApiRequest& request,
                                                       const ObjectReader& body) {
  if (Status status = body.check_keys(); !status) return forward_error(status);
  return fetch_replication(manager, request.parameters.at("name"), request.timeout);
}

Status create_replication(Manager& manager, const ApiRequest& request) {
  ObjectReader body(request.body);
  ReplicationCommand command;
  command.set_name(body.read_string("name"));
  ReplicationCommand::Create& creation = *command.mutable_create();
  creation.set_remote_name(body.read_string("remote"));
  creation.set_interval_seconds(body.read_count("interval_seconds").value_or(0));
  creation.set_max_bytes_per_second(body.read_count("max_bytes_per_second").value_or(0));
  const std::vector<std::string> listed_names = body.read_strings("volumes");
  const std::string group_name = body.read_string("group");
  Status status = body.check_keys({"name", "remote", "interval_seconds"});
  if (status) status = validate_replication_interval(creation.interval_seconds());
  const auto remotes =
      status ? read_remote_records(manager, request.timeout) : forward_error(status);
  if (!remotes) return forward_error(remotes);
  if (!remotes->contains(creation.remote_name())) {
    return make_error(ErrorCode::kNotFound,
                      "remote '{0}' has not been added; run 'pairstore remote export' in that "
                      "cluster, and 'pairstore remote add {0} --file FILE' in this one",
                      creation.remote_name());
  }
  const auto existing = fetch_replication(manager, command.name(), request.timeout);
  if (existing) {
    return make_error(ErrorCode::kAlreadyExists,
                      "replication '{}' already exists in pool {}; choose another name",
                      command.name(), existing->pool.get_pool().name);
  }
  if (existing.error().code != ErrorCode::kNotFound) return forward_error(existing);
  const auto volume_names =
      resolve_volume_names(manager, listed_names, group_name, request.timeout);
  if (!volume_names) return forward_error(volume_names);
  status = check_remote_uuids(manager, command.name(), creation.remote_name(), *volume_names,
                              request.timeout);
  if (!status) return status;
  creation.mutable_volume_names()->Add(volume_names->begin(), volume_names->end());
  return send_replication_command(manager, request, *volume_names, command);
}

Status delete_replication(Manager& manager, const ApiRequest& request) {
  const auto replication =
      fetch_requested_replication(manager, request, ObjectReader(request.body));
  if (!replication) return forward_error(replication);
  ReplicationCommand command;
  command.mutable_dissolve();
  return change_replication(manager, request, *replication, command);
}

template <auto kGetNames>
Status change_replicated_volumes(Manager& manager, const ApiRequest& request) {
  ObjectReader body(request.body);
  const std::vector<std::string> names = body.read_strings("volumes");
  const auto replication = fetch_requested_replication(manager, request, body);
  if (!replication) return forward_error(replication);
  if (names.empty()) return make_error(ErrorCode::kInvalidArgument, "no volume is given");
  ReplicationCommand command;
  std::invoke(kGetNames, command)->mutable_volume_names()->Add(names.begin(), names.end());
  if (command.has_add_volumes()) {
    const proto::ReplicationMembership& membership = replication->state.membership();
    Status status = check_remote_uuids(manager, membership.name(), membership.remote_name(), names,
                                       request.timeout);
    if (!status) return status;
  }
  return change_replication(manager, request, *replication, command, names);
}

// Returns those of the named volumes of pool that are reserved.
Result<std::vector<std::string>> select_reserved_volumes(Manager& manager, const PoolLocator& pool,
                                                         std::span<const std::string> names,
                                                         Duration timeout) {
  std::vector<std::string> reserved_names;
  for (const std::string& name : names) {
    const Result<proto::QueryResult> family = manager.pools.query_family(pool, name, timeout);
    if (!family) return forward_error(family);
    for (const proto::VolumeInfo& volume : family->volumes()) {
      if (volume.name() == name && volume.limits().is_reserved()) reserved_names.push_back(name);
    }
  }
  return reserved_names;
}

// Returns the names of the volumes whose reservations the pool has ended.
Result<std::vector<std::string>> execute_promotion(Manager& manager, const ApiRequest& request) {
  const auto replication =
      fetch_requested_replication(manager, request, ObjectReader(request.body));
  if (!replication) return forward_error(replication);
  const proto::ReplicationState& state = replication->state;
  Status status = check_single_replica(manager, state.membership().name(), request.timeout);
  if (!status) return forward_error(status);
  auto names = select_reserved_volumes(
      manager, replication->pool,
      std::vector(state.volume_names().begin(), state.volume_names().end()), request.timeout);
  if (!names) return names;
  ReplicationCommand command;
  command.mutable_promote();
  status = change_replication(manager, request, *replication, command);
  if (!status) return forward_error(status);
  const auto kept_names =
      select_reserved_volumes(manager, replication->pool, *names, request.timeout);
  if (!kept_names) return forward_error(kept_names);
  std::erase_if(*names, [&kept_names](const std::string& name) {
    return std::ranges::count(*kept_names, name) > 0;
  });
  return names;
}

Result<ApiResponse> promote_replica(Manager& manager, const ApiRequest& request) {
  const Result<bool> is_applied = is_request_applied(manager, request);
  if (!is_applied) return forward_error(is_applied);
  Json ended_names;  // Unknown to a repeated request.
  if (!*is_applied) {
    const Result<std::vector<std::string>> names = execute_promotion(manager, request);
    if (!names) return forward_error(names);
    ended_names = *names;
  }
  const auto replication =
      fetch_replication(manager, request.parameters.at("name"), request.timeout);
  if (!replication) return forward_error(replication);
  Json description = describe_located_replication(*replication);
  description["ended_reservations"] = ended_names;
  return make_json_response(description);
}

// The sender is safe without this check. It keeps volumes in service that could not be reversed.
Status check_reversal(const proto::ReplicationState& state, bool undoes_promotion) {
  const ReplicationMembership& membership = state.membership();
  if (membership.role() == ReplicationMembership::REPLICA) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "this cluster already has the replica of '{0}'; to make it the source, run "
                      "'pairstore replication reverse {0}' in cluster '{1}', and then 'pairstore "
                      "replication promote {0}' here",
                      membership.name(), membership.remote_name());
  }
  const ReplicationReport& report = state.report();
  if (report.remote_state() == ReplicationReport::UNKNOWN) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "replication '{}' has no contact with remote '{}', so nothing was changed: {}",
        membership.name(), membership.remote_name(),
        report.obstacle().empty() ? "it is connecting" : report.obstacle());
  }
  if (report.remote_state() == ReplicationReport::REPLICA_OF_LATER_SOURCE) {
    return make_error(ErrorCode::kFailedPrecondition, "nothing was changed, because {}",
                      report.obstacle());
  }
  if (report.remote_state() != ReplicationReport::PROMOTED_EARLIER || undoes_promotion) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "this cluster has the newer volumes of '{0}', and sends them once you run "
                    "'pairstore replication reverse {0}' in cluster '{1}'; to give up the writes "
                    "since the promotion instead, add --undo-promotion",
                    membership.name(), membership.remote_name());
}

Status reverse_replication(Manager& manager, const ApiRequest& request) {
  ObjectReader body(request.body);
  ReplicationCommand command;
  ReplicationCommand::Demote& demotion = *command.mutable_demote();
  demotion.set_is_forced(body.read_boolean("force").value_or(false));
  demotion.set_undoes_promotion(body.read_boolean("undo_promotion").value_or(false));
  auto replication = fetch_requested_replication(manager, request, body);
  // The sender retries every few seconds, and the remote may just have been added or restarted.
  const auto deadline = std::chrono::steady_clock::now() + (request.timeout / 2);
  while (replication && replication->state.membership().role() != ReplicationMembership::REPLICA &&
         replication->state.report().remote_state() == ReplicationReport::UNKNOWN &&
         std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
    replication = fetch_requested_replication(manager, request, body);
  }
  if (!replication) return forward_error(replication);
  const Status status = check_reversal(replication->state, demotion.undoes_promotion());
  return status ? change_replication(manager, request, *replication, command) : status;
}

// Each step is a change of its own, so a repeated request continues where the last has ended.
Status clone_replica(Manager& manager, const ApiRequest& request,
                     const LocatedReplication& replication, const std::string& suffix) {
  const std::string id = request.id.empty() ? generate_random_hex(16) : request.id;
  proto::Command::SnapshotSet snapshots;
  snapshots.set_name(fmt::format("{}-test-{}", replication.state.membership().name(),
                                 hash_token(id).substr(0, 8)));
  *snapshots.mutable_volume_names() = replication.state.volume_names();
  snapshots.set_unix_time(std::time(nullptr));
  const std::string first_name = make_snapshot_name(snapshots.volume_names(0), snapshots.name());
  Change creation{.kind = Change::Kind::kCreation, .name = first_name};
  *creation.command.mutable_create_snapshot() = snapshots;
  Status status = manager.changes.execute_change(creation, id + "/snapshot", request.timeout);
  if (!status) return status;
  for (const std::string& name : snapshots.volume_names()) {
    if (!status) break;
    Change clone{.kind = Change::Kind::kCreation, .name = name + suffix};
    clone.command.mutable_clone_volume()->set_name(clone.name);
    clone.command.mutable_clone_volume()->set_source_name(
        make_snapshot_name(name, snapshots.name()));
    clone.choose_pool = [&](const Membership&,
                            const std::optional<LocatedFamily>& family) -> Result<PoolLocator> {
      if (!family || family->pool.get_pool().name == replication.pool.get_pool().name) {
        return replication.pool;
      }
      return make_error(
          ErrorCode::kAlreadyExists,
          "snapshots of a deleted volume '{}' are in pool {}; choose another --suffix", clone.name,
          family->pool.get_pool().name);
    };
    status = manager.changes.execute_change(clone, id + "/clone", request.timeout);
  }
  if (!status && status.error().is_retryable()) return status;
  Change deletion{.name = first_name};
  *deletion.command.mutable_delete_snapshot() = snapshots;
  const Status deleted = manager.changes.execute_change(deletion, id + "/delete", request.timeout);
  return status ? deleted : status;
}

Status check_clone_names(Manager& manager, const proto::ReplicationState& state,
                         const std::string& suffix, Duration timeout) {
  for (const std::string& name : state.volume_names()) {
    if (Status status = validate_volume_name(name + suffix); !status) return status;
    const Result<LocatedVolume> volume = fetch_volume(manager, name + suffix, timeout);
    if (!volume) continue;  // The creation checks it again.
    return make_error(ErrorCode::kAlreadyExists,
                      "volume '{}' already exists; delete the clones of the last test, or choose "
                      "another --suffix",
                      name + suffix);
  }
  return {};
}

Result<ApiResponse> test_replica(Manager& manager, const ApiRequest& request) {
  ObjectReader body(request.body);
  std::string suffix = body.read_string("suffix");
  if (suffix.empty()) suffix = kDefaultTestSuffix;
  const auto replication = fetch_requested_replication(manager, request, body);
  if (!replication) return forward_error(replication);
  const proto::ReplicationState& state = replication->state;
  if (state.membership().role() != ReplicationMembership::REPLICA ||
      state.recovery_unix_milliseconds() == 0) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "this cluster has no complete replica of '{}'; run this command at the "
                      "destination, after the first copy",
                      state.membership().name());
  }
  const Result<bool> has_begun = is_request_applied(manager, request);
  if (!has_begun) return forward_error(has_begun);
  Status status =
      *has_begun ? Status() : check_clone_names(manager, state, suffix, request.timeout);
  if (status) status = check_single_replica(manager, state.membership().name(), request.timeout);
  if (status) status = clone_replica(manager, request, *replication, suffix);
  if (!status) return forward_error(status);
  Json clones = Json::array();
  for (const std::string& name : state.volume_names()) clones.push_back(name + suffix);
  // A repeated request may have read a later point than its snapshots have.
  const Json point =
      *has_begun ? Json() : describe_located_replication(*replication)["recovery_point"];
  return make_json_response({{"clones", clones}, {"recovery_point", point}});
}

template <auto kChange>
Result<ApiResponse> change_replication_once(Manager& manager, const ApiRequest& request) {
  const Result<bool> is_applied = is_request_applied(manager, request);
  if (!is_applied) return forward_error(is_applied);
  const Status status = *is_applied ? Status() : kChange(manager, request);
  if (!status || request.method == "DELETE") return make_status_response(status);
  const std::string name = request.parameters.contains("name")
                               ? request.parameters.at("name")
                               : ObjectReader(request.body).read_string("name");
  return respond_with_replication(manager, name, request.timeout);
}

}  // namespace

std::vector<Route> list_replication_routes() {
  constexpr Role kAdministrator = Role::kAdministrator;
  return {{"GET", "/v1/replications", Role::kReadOnly, list_replications},
          {"POST", "/v1/replications", kAdministrator, change_replication_once<create_replication>},
          {"GET", "/v1/replications/{name}", Role::kReadOnly, show_replication},
          {"DELETE", "/v1/replications/{name}", kAdministrator,
           change_replication_once<delete_replication>},
          {"POST", "/v1/replications/{name}/add", kAdministrator,
           change_replication_once<
               change_replicated_volumes<&ReplicationCommand::mutable_add_volumes>>},
          {"POST", "/v1/replications/{name}/remove", kAdministrator,
           change_replication_once<
               change_replicated_volumes<&ReplicationCommand::mutable_remove_volumes>>},
          {"POST", "/v1/replications/{name}/test", Role::kOperator, test_replica},
          {"POST", "/v1/replications/{name}/promote", kAdministrator, promote_replica},
          {"POST", "/v1/replications/{name}/reverse", kAdministrator,
           change_replication_once<reverse_replication>}};
}

}  // namespace pairstore
