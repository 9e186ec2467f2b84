#include "pool/replicas/replication_table.h"

#include <set>

#include "base/test_hooks.h"

namespace pairstore {
namespace {

using Membership = proto::ReplicationMembership;

constexpr int kMaxReleasedPointCount = 16;

// Succeeds for null.
Status check_source_volume(const Volume* volume) {
  const Membership* membership = find_membership(volume);
  if (membership == nullptr || membership->role() == Membership::SOURCE) return {};
  return make_replica_error(ErrorCode::kFailedPrecondition, *volume);
}

Status check_source_role(const proto::ReplicationState& state) {
  const Membership& membership = state.membership();
  if (membership.role() == Membership::SOURCE) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "replication '{}' has the role '{}' here; run this command at its source",
                    membership.name(), format_replication_role(membership.role()));
}

VolumeCatalog::Operations make_no_operations(const Status& status) {
  return status ? VolumeCatalog::Operations() : forward_error(status);
}

}  // namespace

Status ReplicationTable::check_command(const proto::Command& command) const {
  if (command.create_snapshot().has_recovery_point()) {
    return check_new_point(command.create_snapshot());
  }
  if (catalog_.get_protection_index().get_replications().empty()) return {};
  if (command.has_delete_volume()) {
    return check_deletion(command.delete_volume().name(), /*is_pruning=*/false);
  }
  if (command.has_resize_volume()) {
    return check_source_volume(catalog_.find_by_name(command.resize_volume().name()));
  }
  if (command.access().has_attach_volume()) {
    return check_source_volume(catalog_.find_by_id(command.access().attach_volume().volume_id()));
  }
  for (const std::string& name : command.restore_snapshot().volume_names()) {
    if (Status status = check_source_volume(catalog_.find_by_name(name)); !status) return status;
  }
  const proto::Command::SnapshotSet& deletion = command.delete_snapshot();
  for (const std::string& name : deletion.volume_names()) {
    Status status =
        check_deletion(make_snapshot_name(name, deletion.name()), deletion.is_pruning());
    if (!status) return status;
  }
  return {};
}

Status ReplicationTable::check_readable(const Volume& volume, CredentialId credential_id,
                                        bool is_from_mover) const {
  if (volume.protection().replication().role() == Membership::SOURCE) return {};
  // No update is applied during a move, whose mover and copier may read the volume.
  if (credential_id != kAdministratorCredentialId || !is_volume_moving(exports_, volume.name())) {
    return make_replica_error(ErrorCode::kPermissionDenied, volume);
  }
  // After a takeover, the pool knows the mover only from its next round, which this error starts.
  return is_from_mover ? Status() : make_replica_error(ErrorCode::kStaleRequest, volume);
}

Status ReplicationTable::check_new_point(const proto::Command::SnapshotSet& command) const {
  const proto::RecoveryPoint& point = command.recovery_point();
  const auto state = describe_replication(catalog_, access_, point.replication_name());
  const Membership::Role required_role =
      point.is_final() ? Membership::DEMOTED : Membership::SOURCE;
  if (state && state->membership().role() == required_role &&
      std::ranges::equal(state->volume_names(), command.volume_names()) &&
      point.number() > get_newest_point(*state).number() &&
      point.generation() >= get_generation(*state) &&
      command.name() == make_point_snapshot_name(point)) {
    return {};
  }
  return make_error(ErrorCode::kStaleRequest, "replication '{}' has changed before its point {}",
                    point.replication_name(), point.number());
}

Status ReplicationTable::check_deletion(const std::string& name, bool is_pruning) const {
  const Volume* volume = catalog_.find_by_name(name);
  if (const Membership* membership = find_membership(volume)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume '{0}' is in replication '{1}'; run 'pairstore replication remove {1} "
                      "--volume {0}' at its source, or 'pairstore replication delete {1}', first",
                      name, membership->name());
  }
  const Membership* membership = find_membership_of_point(catalog_, volume);
  if (membership == nullptr || (is_pruning && membership->role() != Membership::REPLICA)) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "snapshot '{}' is a recovery point of replication '{}', which deletes it after "
                    "a later update",
                    name, membership->name());
}

Status ReplicationTable::check_not_moving(const Names& volume_names) const {
  for (const std::string& name : volume_names) {
    if (!is_volume_moving(exports_, name)) continue;
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume '{0}' is moving to another pool; wait for that, or run 'pairstore "
                      "move cancel {0}' in its cluster",
                      name);
  }
  return {};
}

ReplicationTable::Operations ReplicationTable::apply_command(const Command& command,
                                                             CredentialId credential_id) {
  const std::string& name = command.name();
  if (Status status = validate_replication_name(name); !status) return forward_error(status);
  const bool is_strict = command.has_strict_rules();
  const std::optional<State> state = describe_replication(catalog_, access_, name, is_strict);
  if (!state && catalog_.get_protection_index().get_replications().contains(name)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "replication '{}' is in the cutover of a move", name);
  }
  if (is_update_command(command)) {
    return apply_update_command(command, state.value_or(State()), credential_id);
  }
  if (command.has_create()) {
    if (!state) return make_no_operations(create_replication(name, command.create()));
    return make_error(ErrorCode::kAlreadyExists,
                      "replication '{}' already exists; choose another name", name);
  }
  if (!state) return make_missing_set_error("replication", name);
  if (is_strict && command.has_release_points()) return release_points(*state, is_strict);
  if (Status status = check_not_moving(state->volume_names()); !status)
    return forward_error(status);
  OperationList operations;
  switch (command.operation_case()) {
    case Command::kDissolve:
      clear_sender_names(*state);
      discard_update(*state, operations);
      for (const std::string& volume_name : state->volume_names()) {
        remove_member(*state, volume_name, operations);
      }
      return operations;
    case Command::kAddVolumes:
      return make_no_operations(add_volumes(*state, command.add_volumes().volume_names()));
    case Command::kRemoveVolumes:
      return remove_volumes(*state, command.remove_volumes().volume_names());
    case Command::kPromote:
      return promote_volumes(*state, is_strict);
    case Command::kDemote:
      return make_no_operations(demote_volumes(*state, command.demote()));
    case Command::kBecomeReplica:
      return become_replica(*state, command.become_replica(), is_strict);
    case Command::kReleasePoints:
      return release_points(*state, is_strict);
    case Command::kForgetReleasedPoints: {
      Membership membership = state->membership();
      membership.clear_released_point_ids();
      set_membership(state->volume_names(), membership);
      return operations;
    }
    default:
      return make_error(ErrorCode::kInvalidArgument, "this release does not know the command");
  }
}

ReplicationTable::Operations ReplicationTable::discard_updates_of_moving_volumes() {
  OperationList operations;
  for (const auto& [name, staging_ids] :
       ProtectionIndex::MembersByName(catalog_.get_protection_index().get_updates())) {
    const std::optional<State> state = describe_replication(catalog_, access_, name);
    if (state && !check_not_moving(state->volume_names())) discard_update(*state, operations);
  }
  return operations;
}

Status ReplicationTable::create_replication(const std::string& name,
                                            const Command::Create& command) {
  Status status = validate_replication_name(command.remote_name(), "remote");
  if (status) status = validate_replication_interval(command.interval_seconds());
  if (!status) return status;
  State state;
  Membership& membership = *state.mutable_membership();
  membership.set_name(name);
  membership.set_remote_name(command.remote_name());
  membership.set_interval_seconds(command.interval_seconds());
  membership.set_max_bytes_per_second(command.max_bytes_per_second());
  membership.set_start_unix_milliseconds(catalog_.get_pool_time().unix_milliseconds());
  return add_volumes(state, command.volume_names());
}

Status ReplicationTable::add_volumes(const State& state, const Names& volume_names) {
  if (volume_names.empty()) return make_error(ErrorCode::kInvalidArgument, "volume_names is empty");
  Status status = check_source_role(state);
  if (status) status = check_not_moving(volume_names);
  if (!status) return status;
  std::set<std::string> all_names(state.volume_names().begin(), state.volume_names().end());
  for (const std::string& name : volume_names) {
    if (status = validate_volume_name(name); !status) return status;
    const Volume* volume = catalog_.find_by_name(name);
    if (volume == nullptr) return make_missing_volume_error(name);
    const Membership* other = find_membership(volume);
    if (all_names.insert(name).second && other != nullptr) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "volume '{}' is in replication '{}', and can be in only one", name,
                        other->name());
    }
  }
  if (all_names.size() > kMaxReplicatedVolumeCount) {
    return make_error(ErrorCode::kLimitExceeded,
                      "replication '{}' would have {} volumes, and the limit is {}",
                      state.membership().name(), all_names.size(), kMaxReplicatedVolumeCount);
  }
  set_membership(volume_names, state.membership());
  return {};
}

ReplicationTable::Operations ReplicationTable::remove_volumes(const State& state,
                                                              const Names& volume_names) {
  if (Status status = check_source_role(state); !status) return forward_error(status);
  const std::string& replication_name = state.membership().name();
  const std::set<std::string> names(volume_names.begin(), volume_names.end());
  for (const std::string& name : names) {
    if (absl::c_linear_search(state.volume_names(), name)) continue;
    return make_error(ErrorCode::kFailedPrecondition, "volume '{}' is not in replication '{}'",
                      name, replication_name);
  }
  if (std::cmp_equal(names.size(), state.volume_names_size())) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "replication '{0}' would have no volume; run 'pairstore replication delete "
                      "{0}' instead",
                      replication_name);
  }
  OperationList operations;
  for (const std::string& name : names) remove_member(state, name, operations);
  return operations;
}

ReplicationTable::Operations ReplicationTable::promote_volumes(const State& state, bool is_strict) {
  Membership membership = state.membership();
  if (membership.role() == Membership::SOURCE) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "this cluster is already a source of replication '{}'; promote its replica "
                      "in cluster '{}'",
                      membership.name(), membership.remote_name());
  }
  if (state.volume_names().empty()) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "replication '{}' has no recovery point, because its first copy is unfinished",
        membership.name());
  }
  if (membership.role() == Membership::REPLICA && !state.points().empty() &&
      get_newest_point(state).unix_milliseconds() == 0) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "replication '{0}' has no recovery point, because its copy from '{1}' is "
                      "unfinished; the volumes have only this cluster's writes from before the "
                      "reversal, and 'pairstore replication delete {0}' puts those into service",
                      membership.name(), membership.remote_name());
  }
  record_probe("replication.promoted");
  clear_sender_names(state);
  if (is_strict && membership.role() == Membership::DEMOTED) {
    cancel_reversal(state);
    return {};
  }
  const int64_t now = catalog_.get_pool_time().unix_milliseconds();
  // DEMOTED volumes have all their writes.
  membership.set_promoted_unix_milliseconds(
      membership.role() == Membership::DEMOTED ? now : get_newest_point(state).unix_milliseconds());
  membership.set_role(Membership::SOURCE);
  membership.set_generation(get_generation(state) + 1);
  membership.set_start_unix_milliseconds(now);
  membership.clear_source_checks_generation();
  membership.clear_undoes_promotion();
  set_membership(state.volume_names(), membership);
  OperationList operations;
  discard_update(state, operations);
  return operations;
}

// The generation stays, because these volumes are no newer than before. The other site may have
// later writes, so there is no recovery point to state.
void ReplicationTable::cancel_reversal(const State& state) {
  Membership membership = state.membership();
  membership.set_role(Membership::SOURCE);
  membership.clear_promoted_unix_milliseconds();
  membership.clear_undoes_promotion();
  set_membership(state.volume_names(), membership);
  for (const State::Point& point : state.points()) {
    update_point(point, &proto::RecoveryPoint::clear_is_final);
  }
}

ReplicationTable::Operations ReplicationTable::release_points(const State& state, bool is_strict) {
  OperationList operations;
  discard_update(state, operations);
  Membership membership = state.membership();
  if (membership.role() != Membership::SOURCE) return operations;
  const bool is_moving = !check_not_moving(state.volume_names());
  const auto releasable_points = list_releasable_points(state, exports_, is_strict);
  auto& released_ids = *membership.mutable_released_point_ids();
  for (const State::Point& point : state.points()) {
    if (is_moving && !absl::c_linear_search(releasable_points, &point)) continue;
    released_ids.Add(point.point().id());
    for (const State::Image& image : point.images()) {
      const std::string name = catalog_.find_by_id(image.id())->name();
      if (!is_moving || !exports_.pin_snapshot(name)) retire_image(image, operations);
    }
  }
  if (!is_strict) return operations;
  // The oldest are kept, because during an interruption the replica has none of the later ones.
  released_ids.Truncate(std::min(released_ids.size(), kMaxReleasedPointCount));
  membership.set_generation(get_generation(state));
  set_membership(state.volume_names(), membership);
  return operations;
}

Status ReplicationTable::demote_volumes(const State& state, const Command::Demote& command) {
  if (state.membership().role() == Membership::REPLICA) return check_source_role(state);
  for (const std::string& name : state.volume_names()) {
    if (Status status = access_.check_unused(name); !status && !command.is_forced()) return status;
  }
  for (const std::string& name : state.volume_names()) access_.fence_writers(name);
  Membership membership = state.membership();
  membership.set_role(Membership::DEMOTED);
  membership.set_undoes_promotion(command.undoes_promotion());
  membership.clear_diverged_snapshot_name();
  membership.clear_diverged_bytes();
  set_membership(state.volume_names(), membership);
  return {};
}

ReplicationTable::Operations ReplicationTable::become_replica(const State& state,
                                                              const Command::BecomeReplica& command,
                                                              bool is_strict) {
  Membership membership = state.membership();
  const proto::RecoveryPoint& final_point = get_newest_point(state);
  const State::Point* base = find_point(state, command.base_point_id());
  if (!has_final_point(state) || final_point.id() != command.final_point_id() || base == nullptr) {
    return make_error(ErrorCode::kStaleRequest, "replication '{}' has changed before its reversal",
                      membership.name());
  }
  OperationList operations;
  if (command.has_diverged_bytes()) {
    record_probe("replication.diverged");
    proto::Command::SnapshotSet snapshots;
    snapshots.set_name(make_diverged_snapshot_name(final_point));
    *snapshots.mutable_volume_names() = state.volume_names();
    snapshots.set_unix_time(final_point.unix_milliseconds() / std::milli::den);
    Operations creation = catalog_.create_snapshot(snapshots);
    if (!creation) return creation;
    operations = std::move(*creation);
    membership.set_diverged_snapshot_name(snapshots.name());
    membership.set_diverged_bytes(command.diverged_bytes());
  }
  membership.set_role(Membership::REPLICA);
  // A site that undoes its promotion follows a lower generation.
  membership.set_generation(is_strict
                                ? command.remote_generation()
                                : std::max(get_generation(state), command.remote_generation()));
  membership.clear_released_point_ids();
  if (command.lacks_common_point()) {
    membership.set_start_unix_milliseconds(catalog_.get_pool_time().unix_milliseconds());
    update_point(*base, [&command](proto::RecoveryPoint& point) {
      point.clear_unix_milliseconds();
      point.clear_previous_unix_milliseconds();
      point.set_generation(command.remote_generation());
    });
  }
  membership.clear_undoes_promotion();
  membership.clear_promoted_unix_milliseconds();
  set_membership(state.volume_names(), membership);
  for (const State::Image& final_image : state.points().rbegin()->images()) {
    const State::Image* base_image = find_image(base, final_image.volume());
    if (base_image == nullptr) {  // It has joined since, so the other site lacks it.
      remove_member(state, final_image.volume().name(), operations);
      continue;
    }
    restore_image(*base_image, operations);
    for (const State::Point& point : state.points()) {
      const State::Image* image = find_image(&point, final_image.volume());
      if (image != nullptr && &point != base) retire_image(*image, operations);
    }
  }
  return operations;
}

void ReplicationTable::set_membership(const Names& volume_names, const Membership& membership) {
  for (const std::string& name : volume_names) {
    catalog_.update_protection(catalog_.find_by_name(name)->id(),
                               [&membership](proto::VolumeProtection& protection) {
                                 *protection.mutable_replication() = membership;
                               });
  }
}

void ReplicationTable::update_point(const State::Point& point,
                                    const std::function<void(proto::RecoveryPoint&)>& update) {
  for (const State::Image& image : point.images()) {
    catalog_.update_protection(image.id(), [&update](proto::VolumeProtection& protection) {
      update(*protection.mutable_recovery_point());
    });
  }
}

void ReplicationTable::clear_sender_names(const State& state) {
  for (const std::string& name : state.volume_names()) {
    for (const Volume& volume : catalog_.select_volumes(name + kSnapshotSeparator)) {
      if (volume.protection().sender_name().empty()) continue;
      catalog_.update_protection(volume.id(), &proto::VolumeProtection::clear_sender_name);
    }
  }
}

void ReplicationTable::remove_member(const State& state, const std::string& volume_name,
                                     OperationList& operations) {
  catalog_.update_protection(catalog_.find_by_name(volume_name)->id(),
                             &proto::VolumeProtection::clear_replication);
  for (const State::Point& point : state.points()) {
    for (const State::Image& image : point.images()) {
      if (image.volume().name() == volume_name) retire_image(image, operations);
    }
  }
}

void ReplicationTable::discard_update(const State& state, OperationList& operations) {
  for (const State::Image& image : state.update().images()) {
    operations.push_back(catalog_.remove_volume(image.id()));
  }
}

void ReplicationTable::retire_image(const State::Image& image, OperationList& operations) {
  if (image.is_retained()) {
    catalog_.update_protection(image.id(), &proto::VolumeProtection::clear_recovery_point);
  } else {
    operations.push_back(catalog_.remove_volume(image.id()));
  }
}

void ReplicationTable::restore_image(const State::Image& image, OperationList& operations) {
  const Volume& volume = *catalog_.find_by_name(image.volume().name());
  if (image.volume().size_bytes() > volume.size_bytes()) access_.invalidate_views(volume.id());
  operations.push_back(catalog_.replace_contents(volume.id(), image.id()));
}

}  // namespace pairstore
