// The part of ReplicationTable that a remote source commands. It trusts nothing in those commands.
#include <algorithm>
#include <cstring>
#include <set>

#include "base/test_hooks.h"
#include "base/uuid.h"
#include "config/units.h"
#include "pool/replicas/replication_table.h"
#include "protocol/principal.h"

namespace pairstore {
namespace {

// Omits the unfinished update of replaced_name. The points of a replica share its volumes' quota.
uint64_t count_quota_bytes(const VolumeCatalog& catalog, const std::string& remote_name,
                           const std::string& replaced_name) {
  uint64_t size_bytes = 0;
  for (const auto& [name, volume] : catalog.get_volumes()) {
    if (volume.protection().sender_name() == remote_name &&
        !volume.protection().has_recovery_point()) {
      size_bytes += volume.size_bytes();
    }
  }
  for (const auto& [name, staging_ids] : catalog.get_protection_index().get_updates()) {
    for (const VolumeId staging_id : staging_ids) {
      const proto::ReplicaStaging& staging = catalog.find_by_id(staging_id)->protection().staging();
      if (name == replaced_name || staging.membership().remote_name() != remote_name) continue;
      const Volume* replica = catalog.find_by_name(staging.volume().name());
      const uint64_t size = staging.volume().size_bytes();
      const bool shares_blocks = staging.volume().has_base() && replica != nullptr;
      size_bytes += size - (shares_blocks ? std::min(replica->size_bytes(), size) : 0);
    }
  }
  return size_bytes;
}

// Otherwise that point remains as an ordinary snapshot, because the source may have lost its data.
bool supersedes_newest_point(const proto::ReplicationState& state,
                             const proto::ReplicatedVolume& volume, uint64_t base_point_id,
                             uint64_t released_point_id) {
  const uint64_t newest_id = get_newest_point(state).id();
  return released_point_id == newest_id || (volume.has_base() && base_point_id == newest_id);
}

// A source of release 0.2.0 that was lost before a failover claims the replica's generation when it
// returns. The replica's true source is not that one if it has stated a later release.
Status check_sender_release(const proto::ReplicationState& state,
                            const proto::ReplicationCommand& command) {
  if (command.checks_generation() || !state.membership().source_checks_generation() ||
      get_generation(state) == 0 ||
      command.begin_update().base_point_id() == get_newest_point(state).id()) {
    return {};
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "its replica follows a source of a later release; if this cluster was lost "
                    "before a failover, stop its hosts, and run 'pairstore replication delete {}' "
                    "here; otherwise upgrade both controllers of this pool",
                    command.name());
}

// The UUID of a staging volume is of this pool alone, but passes to the point's snapshot.
std::string derive_scsi_uuid(const Volume& staging) {
  const Bytes digest = compute_hmac_sha256(staging.uuid(), view_as_bytes(std::string("scsi")));
  std::string uuid(staging.uuid().size(), '\0');
  std::memcpy(uuid.data(), digest.data(), std::min(uuid.size(), digest.size()));
  return uuid;
}

Status check_progress(const proto::ReplicationState& state,
                      const proto::ReplicationCommand::UpdateProgress& progress) {
  const auto& images = state.update().images();
  if (images.empty() || progress.copied_offsets_size() != images.size() ||
      !std::ranges::equal(images, progress.staging_ids(), {},
                          &proto::ReplicationState::Image::id)) {
    return make_error(ErrorCode::kStaleRequest, "the replica has discarded this update");
  }
  for (int index = 0; index < images.size(); ++index) {
    const uint64_t offset = progress.copied_offsets(index);
    if (offset % kSectorSize == 0 && offset <= images[index].volume().size_bytes()) continue;
    return make_error(ErrorCode::kInvalidArgument, "copied offset {} is invalid for volume '{}'",
                      offset, images[index].volume().name());
  }
  return {};
}

// Returns the member that has the name of source, unless an image of update has its UUID.
const Volume* find_displaced_member(const VolumeCatalog& catalog,
                                    const proto::ReplicationState::Point& update,
                                    const proto::ReplicatedVolume& source) {
  const Volume* member = catalog.find_by_name(source.name());
  const auto has_uuid = [member](const auto& image) {
    return image.volume().uuid() == member->uuid();
  };
  return member == nullptr || std::ranges::any_of(update.images(), has_uuid) ? nullptr : member;
}

// The kinds and names of the attributes that the destination has given to volume.
std::set<std::string> list_local_attributes(const AccessControl& access, const Volume& volume) {
  std::set<std::string> names;
  const proto::VolumeProtection& protection = volume.protection();
  if (!protection.group_name().empty()) names.insert("group/" + protection.group_name());
  for (const auto& schedule : protection.schedules()) names.insert("schedule/" + schedule.name());
  for (const auto& label : protection.labels()) names.insert("label/" + label.key());
  for (const auto& group : protection.host_groups())
    names.insert("host_group/" + group.group_name());
  const proto::VolumeAccess description = access.describe_volume(volume.id());
  for (const auto& mapping : description.mappings()) names.insert("host/" + mapping.host_name());
  return names;
}

// One image can replace two members: predecessor by its UUID, and displaced by its name. Returns
// the one whose attributes include those of the other, or null. displaced may be null.
const Volume* select_attribute_source(const AccessControl& access, const Volume& predecessor,
                                      const Volume* displaced) {
  if (displaced == nullptr) return &predecessor;
  const std::set<std::string> predecessor_names = list_local_attributes(access, predecessor);
  const std::set<std::string> displaced_names = list_local_attributes(access, *displaced);
  // Hosts and schedules know the volume by its name, so displaced is preferred.
  if (std::ranges::includes(displaced_names, predecessor_names)) return displaced;
  return std::ranges::includes(predecessor_names, displaced_names) ? &predecessor : nullptr;
}

}  // namespace

ReplicationTable::Operations ReplicationTable::apply_update_command(const Command& command,
                                                                    const State& state,
                                                                    CredentialId credential_id) {
  const Result<std::string> remote_name = access_.find_remote_name(credential_id);
  if (!remote_name) return forward_error(remote_name);
  proto::ReplicationMembership membership = state.membership();
  if (!state.has_membership()) {
    membership.set_name(command.name());
    membership.set_remote_name(*remote_name);
    membership.set_role(proto::ReplicationMembership::REPLICA);
    membership.set_start_unix_milliseconds(catalog_.get_pool_time().unix_milliseconds());
  } else if (membership.remote_name() != *remote_name) {
    return make_error(ErrorCode::kPermissionDenied, "replication '{}' is not of remote '{}'",
                      command.name(), *remote_name);
  } else if (membership.role() != proto::ReplicationMembership::REPLICA) {
    record_probe("replication.update_after_promotion");
    return make_error(ErrorCode::kFailedPrecondition, "replication '{}' has been promoted",
                      command.name());
  }
  if (Status status = check_not_moving(state.volume_names()); !status) return forward_error(status);
  if (command.has_begin_update()) {
    return begin_update(state, std::move(membership), command);
  }
  if (command.has_commit_update()) return commit_update(state, command);
  const Status status = save_progress(state, command.save_progress());
  return status ? Operations() : forward_error(status);
}

Status ReplicationTable::check_quota(const State& state, const std::string& remote_name,
                                     const Command::BeginUpdate& command,
                                     uint64_t released_point_id) const {
  const uint64_t quota_bytes =
      access_.get_hosts().find_by_name(make_remote_host_name(remote_name))->quota_bytes();
  if (quota_bytes == 0) return {};
  const State::Point* newest = find_point(state, get_newest_point(state).id());
  uint64_t added_bytes = 0;
  for (const proto::ReplicatedVolume& volume : command.volumes()) {
    const State::Image* image =
        supersedes_newest_point(state, volume, command.base_point_id(), released_point_id)
            ? find_image(newest, volume)
            : nullptr;
    const uint64_t freed_bytes = image == nullptr ? 0 : image->volume().size_bytes();
    added_bytes += volume.size_bytes() - std::min(freed_bytes, volume.size_bytes());
  }
  if (added_bytes == 0) return {};
  const uint64_t used_bytes = count_quota_bytes(catalog_, remote_name, state.membership().name());
  if (used_bytes + added_bytes <= quota_bytes) return {};
  record_probe("replication.quota_exceeded");
  return make_error(
      ErrorCode::kLimitExceeded,
      "the update needs {}, and this cluster uses {} of its quota of {} in that pool; "
      "there, delete what it has sent earlier, or raise --quota of 'pairstore remote "
      "export {}'",
      format_size(added_bytes), format_size(used_bytes), format_size(quota_bytes), remote_name);
}

Status ReplicationTable::check_update(const State& state, const Command::BeginUpdate& command,
                                      bool is_strict) const {
  if (Status status = validate_replication_interval(command.interval_seconds()); !status) {
    return status;
  }
  if (command.volumes().empty() ||
      std::cmp_greater(command.volumes_size(), kMaxReplicatedVolumeCount)) {
    return make_error(ErrorCode::kInvalidArgument, "an update has {} volumes, expected 1 to {}",
                      command.volumes_size(), kMaxReplicatedVolumeCount);
  }
  const proto::RecoveryPoint& point = command.point();
  // A promotion adds 1 to the generation, and the next source to the number.
  if (point.id() == 0 || std::max(point.generation(), point.number()) > INT64_MAX ||
      point.unix_milliseconds() <= 0) {
    return make_error(ErrorCode::kInvalidArgument, "recovery point {} is invalid", point.number());
  }
  if (point.number() <= get_newest_point(state).number() ||
      point.generation() < get_generation(state) || find_point(state, point.id()) != nullptr) {
    return make_error(ErrorCode::kStaleRequest, "the replica is newer than recovery point {}",
                      point.number());
  }
  const State::Point* base = find_point(state, command.base_point_id());
  std::set<std::string> names;
  std::set<std::string> uuids;
  for (const proto::ReplicatedVolume& volume : command.volumes()) {
    if (Status status = check_updated_volume(state, volume, is_strict); !status) return status;
    if (!names.insert(volume.name()).second || !uuids.insert(volume.uuid()).second) {
      return make_error(ErrorCode::kInvalidArgument, "the update has volume '{}' twice",
                        volume.name());
    }
    const State::Image* image = find_image(base, volume);
    if (volume.has_base() &&
        (image == nullptr || image->volume().size_bytes() > volume.size_bytes())) {
      return make_error(ErrorCode::kStaleRequest, "the replica lacks the base of volume '{}'",
                        volume.name());
    }
    if (Status status = catalog_.check_new_hidden_volume(volume.has_base() ? image->id() : 0);
        !status) {
      return status;
    }
  }
  return catalog_.check_hidden_volume_count(command.volumes_size());
}

Status ReplicationTable::check_updated_volume(const State& state,
                                              const proto::ReplicatedVolume& volume,
                                              bool is_strict) const {
  const std::string& name = volume.name();
  Status status = validate_volume_name(name);
  if (status) status = validate_volume_size(volume.size_bytes());
  if (!status) return status;
  if (Uuid::from_bytes(volume.uuid()).value_or(Uuid()).is_nil()) {
    return make_error(ErrorCode::kInvalidArgument, "volume '{}' has an invalid UUID of {} bytes",
                      name, volume.uuid().size());
  }
  const Volume* existing = catalog_.find_by_name(name);
  const bool is_member = absl::c_linear_search(state.volume_names(), name);
  if (is_member && existing->uuid() == volume.uuid()) return {};
  const bool is_renamed = is_strict && absl::c_linear_search(state.volume_uuids(), volume.uuid());
  if ((existing != nullptr && !is_member) ||
      (!is_renamed && catalog_.has_volume_with_uuid(volume.uuid()))) {
    return make_error(ErrorCode::kAlreadyExists,
                      "the destination has another volume with the name or UUID of '{}'; delete it "
                      "there",
                      name);
  }
  return is_member ? Status() : catalog_.check_new_volume(name, 1);
}

ReplicationTable::Operations ReplicationTable::begin_update(const State& state,
                                                            proto::ReplicationMembership membership,
                                                            const Command& request) {
  const Command::BeginUpdate& command = request.begin_update();
  Status status = check_update(state, command, request.has_strict_rules());
  if (status) status = check_sender_release(state, request);
  if (status)
    status = check_quota(state, membership.remote_name(), command, request.released_point_id());
  if (!status) return forward_error(status);
  record_probe("replication.update_begun");
  OperationList operations;
  discard_update(state, operations);
  membership.set_interval_seconds(command.interval_seconds());
  membership.set_max_bytes_per_second(command.max_bytes_per_second());
  membership.set_generation(command.point().generation());
  membership.set_source_checks_generation(request.checks_generation());
  proto::ReplicaStaging staging;
  *staging.mutable_point() = command.point();
  staging.mutable_point()->set_replication_name(membership.name());
  // The source's clock may be ahead. The point has been taken by now in any case.
  if (const int64_t now = catalog_.get_pool_time().unix_milliseconds();
      request.has_strict_rules() && is_in_future(command.point().unix_milliseconds(), now)) {
    staging.mutable_point()->set_unix_milliseconds(now);
  }
  *staging.mutable_membership() = std::move(membership);
  staging.set_base_point_id(command.base_point_id());
  const State::Point* base = find_point(state, command.base_point_id());
  for (const proto::ReplicatedVolume& volume : command.volumes()) {
    const VolumeId base_id = volume.has_base() ? find_image(base, volume)->id() : 0;
    const VolumeOperation creation =
        catalog_.add_hidden_volume(base_id, volume.size_bytes(), volume.is_compressed());
    if (base_id != 0) operations.push_back(creation);
    *staging.mutable_volume() = volume;
    catalog_.update_protection(creation.target_id, [&staging](proto::VolumeProtection& protection) {
      *protection.mutable_staging() = staging;
    });
  }
  return operations;
}

Status ReplicationTable::save_progress(const State& state,
                                       const Command::UpdateProgress& progress) {
  if (Status status = check_progress(state, progress); !status) return status;
  for (int index = 0; index < progress.staging_ids_size(); ++index) {
    catalog_.update_protection(
        progress.staging_ids(index), [&](proto::VolumeProtection& protection) {
          proto::ReplicaStaging& staging = *protection.mutable_staging();
          staging.set_copied_offset(
              std::max(staging.copied_offset(), progress.copied_offsets(index)));
        });
  }
  return {};
}

ReplicationTable::Operations ReplicationTable::commit_update(const State& state,
                                                             const Command& command) {
  const Command::UpdateProgress& progress = command.commit_update();
  const bool is_strict = command.has_strict_rules();
  if (Status status = check_progress(state, progress); !status) return forward_error(status);
  const State::Point& update = state.update();
  for (int index = 0; index < update.images_size(); ++index) {
    const proto::ReplicatedVolume& volume = update.images(index).volume();
    if (progress.copied_offsets(index) != volume.size_bytes()) {
      return make_error(ErrorCode::kInvalidArgument, "volume '{}' is copied only up to offset {}",
                        volume.name(), progress.copied_offsets(index));
    }
    // Either name can have been taken since the update began.
    Status status = check_updated_volume(state, volume, is_strict);
    if (status) {
      status = catalog_.check_new_volume(
          make_snapshot_name(volume.name(), make_point_snapshot_name(update.point())), 0);
    }
    if (!status) return forward_error(status);
    const Volume* predecessor = is_strict ? find_predecessor(state, volume) : nullptr;
    if (predecessor != nullptr &&
        select_attribute_source(access_, *predecessor,
                                find_displaced_member(catalog_, update, volume)) == nullptr) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "volume '{0}' replaces both '{0}' and '{1}' at the destination; give one "
                        "of them the other's group, schedules, labels and mappings there",
                        volume.name(), predecessor->name());
    }
  }

  record_probe("replication.update_committed");
  OperationList operations;
  publish_images(state, is_strict, operations);
  for (const std::string& name : state.volume_names()) {
    const auto get_name = [](const State::Image& image) { return image.volume().name(); };
    if (std::ranges::count(update.images(), name, get_name) == 0 &&
        catalog_.find_by_name(name) != nullptr) {
      remove_member(state, name, operations);
    }
  }
  retire_earlier_points(state, command.released_point_id(), operations);
  return operations;
}

void ReplicationTable::publish_images(const State& state, bool is_strict,
                                      OperationList& operations) {
  std::map<VolumeId, Predecessor> predecessors;  // By staging ID.
  std::vector<VolumeId> replaced_ids;
  for (const State::Image& image : state.update().images()) {
    const Volume* volume = is_strict ? find_predecessor(state, image.volume()) : nullptr;
    if (volume == nullptr) continue;
    replaced_ids.push_back(volume->id());
    // Not null, which commit_update() has checked.
    const Volume* source = select_attribute_source(
        access_, *volume, find_displaced_member(catalog_, state.update(), image.volume()));
    predecessors[image.id()] = {*source, access_.describe_volume(source->id())};
  }
  // First, so that no two volumes have one UUID, even if the source has swapped names.
  for (const VolumeId replaced_id : replaced_ids) {
    const Volume* volume = catalog_.find_by_id(replaced_id);
    if (volume != nullptr) remove_replaced_volume(*volume, operations);
  }
  for (const State::Image& image : state.update().images()) {
    const Volume* volume = catalog_.find_by_name(image.volume().name());
    if (volume != nullptr && volume->uuid() != image.volume().uuid()) {
      remove_replaced_volume(*volume, operations);
    }
    const auto entry = predecessors.find(image.id());
    publish_image(image, entry == predecessors.end() ? nullptr : &entry->second, is_strict,
                  operations);
  }
}

void ReplicationTable::retire_earlier_points(const State& state, uint64_t released_point_id,
                                             OperationList& operations) {
  for (const State::Point& point : state.points()) {
    for (const State::Image& image : point.images()) {
      const State::Image* successor = find_image(&state.update(), image.volume());
      if (successor == nullptr) continue;
      const bool is_superseded =
          &point != &*state.points().rbegin() ||
          supersedes_newest_point(state, successor->volume(), state.update_base_point_id(),
                                  released_point_id);
      if (!is_superseded) {
        catalog_.update_protection(image.id(), &proto::VolumeProtection::clear_recovery_point);
      } else if (!image.is_retained()) {
        operations.push_back(catalog_.remove_volume(image.id()));
      }
    }
  }
}

const Volume* ReplicationTable::find_predecessor(const State& state,
                                                 const proto::ReplicatedVolume& source) const {
  const auto uuid = absl::c_find(state.volume_uuids(), source.uuid());
  if (uuid == state.volume_uuids().end()) return catalog_.find_by_name(source.name());
  const std::string& name =
      state.volume_names(static_cast<int>(uuid - state.volume_uuids().begin()));
  return name == source.name() ? nullptr : catalog_.find_by_name(name);
}

void ReplicationTable::remove_replaced_volume(const Volume& volume, OperationList& operations) {
  for (const Volume& snapshot : catalog_.select_volumes(volume.name() + kSnapshotSeparator)) {
    if (!snapshot.protection().has_recovery_point()) continue;
    catalog_.update_protection(snapshot.id(), &proto::VolumeProtection::clear_recovery_point);
  }
  operations.push_back(catalog_.remove_volume(volume.id()));
}

void ReplicationTable::add_replica_volume(const proto::ReplicatedVolume& source,
                                          const Predecessor* predecessor) {
  Volume attributes;
  attributes.set_name(source.name());
  attributes.set_uuid(source.uuid());
  if (predecessor != nullptr) {
    if (predecessor->volume.has_limits())
      *attributes.mutable_limits() = predecessor->volume.limits();
    *attributes.mutable_protection() = predecessor->volume.protection();
    attributes.mutable_protection()->clear_clone_source();
  }
  attributes.mutable_protection()->set_origin_uuid(source.uuid());
  const VolumeId volume_id = catalog_.add_hidden_volume(0, source.size_bytes()).target_id;
  catalog_.publish_hidden_volume(volume_id, std::move(attributes));
  if (predecessor != nullptr) {
    proto::VolumeAccess access;
    *access.mutable_mappings() = predecessor->access.mappings();
    // A host that has scanned the predecessor must not take this volume for it.
    for (auto& mapping : *access.mutable_mappings()) mapping.clear_lun();
    access_.import_volume(volume_id, std::move(access));
  }
  access_.set_shared(volume_id, source.is_shared());
}

void ReplicationTable::publish_image(const State::Image& image, const Predecessor* predecessor,
                                     bool is_strict, OperationList& operations) {
  const proto::ReplicaStaging staging = catalog_.find_by_id(image.id())->protection().staging();
  const proto::ReplicatedVolume& source = image.volume();
  const bool is_new = catalog_.find_by_name(source.name()) == nullptr;
  if (is_new) add_replica_volume(source, predecessor);
  const Volume& volume = *catalog_.find_by_name(source.name());
  // A replica from release 0.2.0 gets one only if no host can know it by its former identifiers.
  if (is_strict && access_.get_target_identity(volume.id()).scsi_uuid().empty() &&
      (is_new || (staging.point().generation() == 0 &&
                  access_.describe_volume(volume.id()).mappings().empty()))) {
    access_.set_scsi_uuid(volume.id(), derive_scsi_uuid(*catalog_.find_by_id(image.id())));
  }
  if (is_strict && access_.get_claims().is_shared(volume.id()) != source.is_shared()) {
    access_.set_shared(volume.id(), source.is_shared());
  }
  catalog_.update_protection(volume.id(), [&staging](proto::VolumeProtection& protection) {
    *protection.mutable_replication() = staging.membership();
    protection.set_sender_name(staging.membership().remote_name());
  });

  Volume snapshot;
  snapshot.set_name(make_snapshot_name(source.name(), make_point_snapshot_name(staging.point())));
  snapshot.set_snapshot_unix_time(staging.point().unix_milliseconds() / std::milli::den);
  snapshot.set_snapshot_group_size(1);  // The replication keeps its volumes in one pool.
  snapshot.mutable_protection()->set_origin_uuid(get_origin_uuid(volume));
  *snapshot.mutable_protection()->mutable_recovery_point() = staging.point();
  snapshot.mutable_protection()->set_sender_name(staging.membership().remote_name());
  access_.remove_volume(image.id());  // Ends the claims of the sender's sessions.
  catalog_.publish_hidden_volume(image.id(), std::move(snapshot));
  restore_image(image, operations);
}

}  // namespace pairstore
