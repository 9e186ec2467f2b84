#include "pool/protection/catalog_admission.h"

#include <absl/algorithm/container.h>

#include "pool/protection/volume_sets.h"
#include "protocol/protection_rules.h"

namespace pairstore {
namespace {

// Returns the names under which command puts volumes into service, now or when its copy ends.
std::vector<std::string> list_added_names(const proto::Command& command) {
  if (command.has_create_volume()) return {command.create_volume().name()};
  if (command.has_clone_volume()) return {command.clone_volume().name()};
  if (command.protection().has_undelete_volume()) {
    return {command.protection().undelete_volume().name()};
  }
  const auto& imported_names = command.move().open_import().volume_names();
  std::vector<std::string> names(imported_names.begin(), imported_names.end());
  for (const auto& volume : command.protection().replication().begin_update().volumes()) {
    names.push_back(volume.name());
  }
  return names;
}

// The volumes that moves and replications are copying count too, because nothing may refuse them
// at the end of their copy.
Status check_volume_limit(const PoolState& state, const proto::Command& command) {
  const VolumeCatalog& catalog = state.get_catalog();
  absl::flat_hash_set<std::string> names;
  const auto add_name = [&](const std::string& name) {
    if (catalog.find_by_name(name) == nullptr && !parse_transit_name(name)) names.insert(name);
  };
  for (const std::string& name : list_added_names(command)) {
    if (!catalog.is_name_reserved(name)) add_name(name);
  }
  if (names.empty()) return {};
  for (const auto& [move_id, move] : state.get_imports().get_imports()) {
    absl::c_for_each(move.volume_names(), add_name);
  }
  for (const auto& [name, staging_ids] : catalog.get_protection_index().get_updates()) {
    for (const VolumeId staging_id : staging_ids) {
      add_name(catalog.find_by_id(staging_id)->protection().staging().volume().name());
    }
  }
  return catalog.check_writable_count(names.size());
}

// A cancellation of the move still finds the destination's copy by its name.
Status check_move_has_ended(const PoolState& state, const std::string& name) {
  for (const auto& [move_id, move] : state.get_imports().get_activations()) {
    if (!absl::c_linear_search(move.volume_names(), name)) continue;
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume '{}' is moving; see 'pairstore move list'", name);
  }
  return {};
}

Status check_undeletion(const PoolState& state, const proto::Command& command) {
  const std::string& name = command.protection().undelete_volume().name();
  const Volume* volume = state.get_catalog().find_undeleted_volume(command);
  if (volume == nullptr) return {};
  const std::string& former_name = volume->protection().deletion().item().name();
  if (name != former_name) {
    if (Status status = check_move_has_ended(state, former_name); !status) return status;
  }
  return check_member_name(state.get_catalog(), *volume, name);
}

Status check_rename(const PoolState& state, const proto::ProtectionCommand::RenameVolume& command) {
  if (Status status = check_move_has_ended(state, command.name()); !status) return status;
  const Volume* volume = state.get_catalog().find_by_name(command.name());
  if (volume == nullptr) return {};
  return check_member_name(state.get_catalog(), *volume, command.new_name());
}

Status check_imported_item(const VolumeCatalog& catalog, const proto::MoveItem& item) {
  Volume volume;
  if (is_snapshot_name(item.name()) || !volume.ParseFromString(item.catalog_entry())) return {};
  if (!volume.protection().has_deletion() && catalog.has_volume_with_uuid(volume.uuid())) {
    return make_error(ErrorCode::kAlreadyExists,
                      "another volume of the destination has the UUID of '{}'; replace either by "
                      "a clone",
                      item.name());
  }
  return check_arriving_sets(catalog, item.name(), volume.protection());
}

// A replay accepts any volume that has the origin's name, because release 0.2.0 has journaled that.
Status check_refresh_origin(const VolumeCatalog& catalog,
                            const proto::Command::SnapshotSet& command) {
  if (command.source_volume_name().empty()) return {};
  const Volume& clone = *catalog.find_by_name(command.volume_names(0));
  const Result<proto::CloneSource> source = catalog.check_refresh(command, clone);
  if (!source) return forward_error(source);
  if (is_refresh_source(clone.protection().clone_source(), *source)) return {};
  return make_refresh_error(clone.name(), clone.protection().clone_source(), source->name());
}

Status check_restoration(const PoolState& state, const proto::Command& command) {
  const proto::Command::SnapshotSet& restoration = command.restore_snapshot();
  for (const std::string& name : restoration.volume_names()) {
    if (command.is_forced()) break;
    if (Status status = state.get_access().check_unused(name); !status) return status;
  }
  return check_refresh_origin(state.get_catalog(), restoration);
}

}  // namespace

Status check_catalog_command(const PoolState& state, const proto::Command& command) {
  const VolumeCatalog& catalog = state.get_catalog();
  Status status = catalog.check_generation(command);
  if (status) status = state.get_replications().check_command(command);
  if (status) status = catalog.check_arguments(command);
  if (status) status = check_volume_limit(state, command);
  if (!status) return status;
  if (command.has_restore_snapshot()) return check_restoration(state, command);
  const proto::MoveCommand& move = command.move();
  if (move.has_put_image() || move.has_reserve_space()) {
    status = state.get_imports().check_round(move.move_id(), move.round());
    return status ? check_imported_item(catalog, move.put_image().item()) : status;
  }
  if (move.has_start_round() || move.has_commit_export()) {
    const proto::MoveExport* state_of_move = state.get_exports().find_export(move.move_id());
    if (state_of_move == nullptr || state_of_move->state() != proto::MoveExport::COPYING) return {};
    return check_departing_sets(catalog, state_of_move->volume_names());
  }
  const proto::ProtectionCommand& protection = command.protection();
  if (protection.has_undelete_volume()) return check_undeletion(state, command);
  if (protection.has_rename_volume()) return check_rename(state, protection.rename_volume());
  return check_deleted_members(catalog, protection);
}

void find_uuid_holder(const PoolState& state, const proto::ReplicationQuery::Describe& query,
                      proto::ReplicationQueryResult& result) {
  if (query.volume_uuids().empty()) return;
  const absl::flat_hash_set<std::string> uuids(query.volume_uuids().begin(),
                                               query.volume_uuids().end());
  const auto examine_volume = [&](const std::string& name, const std::string& uuid,
                                  const proto::ReplicationMembership& membership) {
    if (!uuids.contains(uuid) || (!query.name().empty() && membership.name() == query.name())) {
      return;
    }
    result.mutable_uuid_holder()->set_name(name);
    result.mutable_uuid_holder()->set_uuid(uuid);
  };
  const auto examine_entry = [&](const std::string& name, const Volume& volume) {
    if (volume.protection().has_deletion()) return;
    examine_volume(name, volume.uuid(), volume.protection().replication());
  };
  const VolumeCatalog& catalog = state.get_catalog();
  for (const auto& [volume_id, volume] : catalog.get_writable_volumes()) {
    examine_entry(volume->name(), *volume);
  }
  for (const auto& [name, staging_ids] : catalog.get_protection_index().get_updates()) {
    for (const VolumeId staging_id : staging_ids) {
      const proto::ReplicaStaging& staging = catalog.find_by_id(staging_id)->protection().staging();
      examine_volume(staging.volume().name(), staging.volume().uuid(), staging.membership());
    }
  }
  // During a cutover, a volume is in no pool's catalog.
  for (const auto& [move_id, move] : state.get_imports().get_imports()) {
    for (const proto::MoveImage& image : move.images()) {
      Volume volume;
      if (image.item().kind() == proto::MoveItem::VOLUME &&
          volume.ParseFromString(image.item().catalog_entry())) {
        examine_entry(image.item().name(), volume);
      }
    }
  }
}

}  // namespace pairstore
