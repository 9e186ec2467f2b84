#include "pool/moves/export_table.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "base/test_hooks.h"
#include "pool/moves/deletion_transit.h"
#include "pool/moves/item_registrations.h"
#include "pool/protection/pool_time.h"
#include "pool/protection/volume_sets.h"
#include "protocol/host_rules.h"
#include "protocol/volume_rules.h"
#include "protocol/writer_name.h"

namespace pairstore {
namespace {

using proto::MoveCommand;
using proto::MoveExport;
using proto::MoveItem;

// Keeps commit_export below kMaxCommandSize, in a move that began below feature level 3.
constexpr size_t kMaxUnpagedItemCount = 3000;
// As many as a pool can hold volumes, so that draining it displaces none. Withheld snapshots count
// separately.
constexpr size_t kMaxTombstoneCount = 16384;
constexpr size_t kMaxCancelReasonSize = 300;
constexpr size_t kMaxLocationSize = 1024;

MoveItem make_item(const Volume& volume) {
  MoveItem item;
  item.set_id(volume.id());
  item.set_kind(is_snapshot_name(volume.name()) ? MoveItem::SNAPSHOT : MoveItem::VOLUME);
  item.set_name(volume.name());
  item.set_size_bytes(volume.size_bytes());
  item.set_lineage_id(volume.lineage_id());
  item.set_is_compressed(volume.is_compressed());
  return item;
}

MoveItem make_item(const Volume& volume, const AccessControl& access) {
  MoveItem item = make_item(volume);
  item.set_catalog_entry(volume.SerializeAsString());
  *item.mutable_access() = access.describe_volume(volume.id());
  return item;
}

size_t count_tombstones(const MoveExport& move) {
  return has_ended(move) ? std::max(move.source_ids_size(), move.volume_names_size()) : 0;
}

// True if the move's names are reserved for the data that it keeps.
bool has_retained_data(const MoveExport& move) {
  return is_in_cutover(move) && !(move.retained_items().empty() && move.added_source_ids().empty());
}

// True if added_source_ids has the snapshots that the commit has withheld.
bool has_withheld_ids(const MoveExport& move) { return move.state() != MoveExport::COPYING; }

void clear_added_ids(MoveExport& move) {
  move.clear_added_source_ids();
  move.clear_added_destination_ids();
}

bool is_retained(const MoveCommand::StartRound& round, VolumeId snapshot_id) {
  const auto& ranges = round.retained_id_ranges();
  for (int index = 0; index + 1 < ranges.size(); index += 2) {
    if (snapshot_id >= ranges[index] && snapshot_id <= ranges[index + 1]) return true;
  }
  return absl::c_linear_search(round.retained_ids(), snapshot_id);
}

Status validate_export(const MoveCommand& command) {
  const auto& names = command.begin_export().volume_names();
  if (names.empty() || std::cmp_greater(names.size(), kMaxNamesPerCommand) ||
      std::ssize(std::set(names.begin(), names.end())) != names.size()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "begin_export takes 1 to {} distinct volume names", kMaxNamesPerCommand);
  }
  for (const std::string& name : names) {
    if (Status status = validate_volume_name(name); !status) return status;
  }
  const proto::PoolLocation& destination = command.begin_export().destination();
  if (command.move_id() == 0 || destination.controllers_size() != kControllerCount ||
      destination.ByteSizeLong() > kMaxLocationSize) {
    return make_error(ErrorCode::kInvalidArgument, "move_id or destination is invalid");
  }
  return {};
}

}  // namespace

Status check_mover_version(const MoveCommand& command) {
  if (command.protocol_version() != 0) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the manager has move protocol version 1 and the pool has version {}; upgrade "
                    "the managers",
                    kMoveProtocolVersion);
}

void ExportTable::load(const proto::PoolMetadata& metadata) {
  exports_.assign(metadata.exports().begin(), metadata.exports().end());
  for (const MoveExport& move : exports_) {
    catalog_.set_moved(move.source_ids(), true);
    if (has_withheld_ids(move)) catalog_.set_moved(move.added_source_ids(), true);
    if (has_retained_data(move)) set_names_reserved(move, true);
  }
  pinned_hosts_.load(metadata);
  data_generation_ = metadata.moves().data_generation();
}

void ExportTable::save(proto::PoolMetadata& metadata) const {
  metadata.mutable_exports()->Add(exports_.begin(), exports_.end());
  pinned_hosts_.save(*metadata.mutable_moves());
  metadata.mutable_moves()->set_data_generation(data_generation_);
}

const MoveExport* ExportTable::find_export(uint64_t move_id) const {
  const auto move = std::ranges::find(exports_, move_id, &MoveExport::move_id);
  return move == exports_.end() ? nullptr : &*move;
}

Status ExportTable::check_round(uint64_t move_id, uint64_t round) const {
  const MoveExport* move = find_export(move_id);
  if (move != nullptr && move->state() == MoveExport::COPYING && move->round() == round) return {};
  return make_error(ErrorCode::kStaleRequest, "move {:016x} is not in round {}", move_id, round);
}

// They are deleted in the order of the list.
std::span<const VolumeId> ExportTable::list_withheld_ids(const MoveExport& move) const {
  if (!is_in_cutover(move)) return {};
  const std::span<const VolumeId> ids(move.added_source_ids().data(), move.added_source_ids_size());
  const auto is_deleted = [this](VolumeId id) { return catalog_.find_by_id(id) == nullptr; };
  return {std::ranges::partition_point(ids, is_deleted), ids.end()};
}

MoveItem ExportTable::describe_item(const Volume& volume, bool carries_protection) const {
  MoveItem item = make_item(volume);
  Volume entry = volume;
  if (!carries_protection) {
    entry.clear_protection();
  } else if (entry.protection().has_lock_end()) {
    proto::PoolTime& end = *entry.mutable_protection()->mutable_lock_end();
    end.set_running_milliseconds(get_remaining_milliseconds(end, catalog_.get_pool_time()));
  }
  if (entry.protection().has_replication()) {  // The destination may be below feature level 6.
    entry.mutable_protection()->mutable_replication()->clear_released_point_ids();
    entry.mutable_protection()->mutable_replication()->clear_source_checks_generation();
  }
  item.set_catalog_entry(entry.SerializeAsString());
  *item.mutable_access() = access_.describe_exported_volume(volume.id());
  // The destination refuses the clones only of a stock writer that has a session.
  const auto& holders = access_.get_claims().get_claim(volume.id()).writers;
  for (auto& writer : *item.mutable_access()->mutable_writers()) {
    const auto holder = holders.find(get_stored_identity(writer, writer.name()));
    if (holder == holders.end() || !holder->first.is_stock() || writer.peer_address().empty())
      continue;
    const auto& client_ids = holder->second.client_ids;
    writer.mutable_client_ids()->Assign(client_ids.begin(), client_ids.end());
  }
  return item;
}

Result<proto::MoveQueryResult::Redirect> ExportTable::get_redirect(VolumeId volume_id,
                                                                   ClientId client_id,
                                                                   bool is_incoming,
                                                                   bool is_read_only) const {
  const auto find_index = [volume_id](const VolumeIdList& ids) {
    return static_cast<int>(absl::c_find(ids, volume_id) - ids.begin());
  };
  const MoveExport& move = *std::ranges::find_if(exports_, [volume_id](const MoveExport& other) {
    return absl::c_linear_search(other.source_ids(), volume_id) ||
           (has_withheld_ids(other) && absl::c_linear_search(other.added_source_ids(), volume_id));
  });
  const int index = find_index(move.source_ids());
  const bool was_withheld = index == move.source_ids_size();
  const proto::VolumeAccess& access =
      was_withheld ? proto::VolumeAccess::default_instance() : move.source_access(index);
  Status status = access_.check_follower(client_id, access);
  if (status && is_incoming) status = access_.check_incoming_follower(client_id, access);
  if (!status && (!is_read_only || status.error().code != ErrorCode::kReservationConflict)) {
    return forward_error(status);
  }
  proto::MoveQueryResult::Redirect redirect;
  redirect.set_move_id(move.move_id());
  *redirect.mutable_destination() = move.destination();
  redirect.set_volume_id(was_withheld
                             ? move.added_destination_ids(find_index(move.added_source_ids()))
                             : move.destination_ids(index));
  redirect.set_destination_client_id(move.destination_client_id());
  if (was_withheld) redirect.set_content_id(0);  // That of every snapshot.
  if (index < move.content_ids_size()) redirect.set_content_id(move.content_ids(index));
  return redirect;
}

bool ExportTable::accepts_command(const MoveCommand& command) {
  return command.has_begin_export() || command.has_start_round() || command.has_commit_export() ||
         command.has_finish_export() || command.has_cancel_export() ||
         command.has_prepare_export() || command.has_revert_export() ||
         command.has_release_snapshots() || command.has_add_destination_ids() ||
         command.has_delete_withheld_snapshots() || command.has_release_paths();
}

ExportTable::Operations ExportTable::apply_command(const MoveCommand& command) {
  if (command.has_begin_export()) return begin_export(command);
  const auto move = std::ranges::find(exports_, command.move_id(), &MoveExport::move_id);
  if (move == exports_.end()) {
    return make_error(ErrorCode::kStaleRequest, "move {:016x} is unknown", command.move_id());
  }
  if (command.has_cancel_export()) return cancel_export(move, command);
  if (command.has_finish_export()) return finish_export(move, command);
  if (command.has_delete_withheld_snapshots()) {
    return delete_withheld_snapshots(*move, kMaxDeletionsPerCommand);
  }
  if (command.has_release_snapshots()) return release_snapshots(*move);
  if (command.has_release_paths()) {
    access_.release_standby_mappings(move->move_id());
    return {};
  }
  if (command.has_revert_export()) {
    if (is_in_cutover(*move)) revert_export(move, command.revert_export().reason());
    return {};
  }
  const uint64_t current_round = command.round() - (command.has_start_round() ? 1 : 0);
  if (const Status status = check_round(command.move_id(), current_round); !status) {
    return forward_error(status);
  }
  if (command.has_start_round()) return start_round(*move, command);
  if (command.has_add_destination_ids()) return add_destination_ids(*move, command);
  if (command.has_commit_export()) return commit_export(*move, command);
  move->set_is_prepared(true);
  return {};
}

bool ExportTable::pin_snapshot(const std::string& name) {
  const Volume* snapshot = is_snapshot_name(name) ? catalog_.find_by_name(name) : nullptr;
  if (snapshot == nullptr) return false;
  const std::string volume_name = split_snapshot_name(name).first;
  const auto move = std::ranges::find_if(exports_, [&](const MoveExport& other) {
    return other.state() == MoveExport::COPYING && snapshot->id() <= other.last_pinned_id() &&
           absl::c_linear_search(other.volume_names(), volume_name);
  });
  if (move == exports_.end()) return false;
  record_probe("move.snapshot_pinned");
  MoveItem& item = *move->add_temporary_snapshots() = make_item(*snapshot);
  item.set_kind(MoveItem::TEMPORARY_SNAPSHOT);
  item.set_name(volume_name);
  access_.remove_volume(item.id());
  catalog_.hide_volume(item.id());
  return true;
}

ExportTable::Operations ExportTable::begin_export(const MoveCommand& command) {
  if (const Status status = validate_export(command); !status) return forward_error(status);
  const MoveCommand::BeginExport& request = command.begin_export();
  const auto existing = std::ranges::find(exports_, command.move_id(), &MoveExport::move_id);
  if (existing != exports_.end() &&
      (existing->state() != MoveExport::COPYING ||
       std::cmp_greater(existing->volume_names_size() + request.volume_names_size(),
                        existing->volume_count()))) {
    return make_error(ErrorCode::kAlreadyExists, "move {:016x} exists", command.move_id());
  }
  for (const MoveExport& other : exports_) {
    if (other.state() != MoveExport::COPYING) continue;
    const auto name = absl::c_find_first_of(request.volume_names(), other.volume_names());
    if (name == request.volume_names().end()) continue;
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume {0} is already moving to pool {1}; wait for that move, or run "
                      "'pairstore move cancel {0}'",
                      *name, other.destination().pool_name());
  }
  MoveExport move;
  move.set_move_id(command.move_id());
  *move.mutable_volume_names() = request.volume_names();
  *move.mutable_destination() = request.destination();
  move.set_max_bytes_per_second(request.max_bytes_per_second());
  move.set_volume_count(request.volume_count());
  move.set_ignores_host_paths(request.ignores_host_paths());
  for (const std::string& name : request.volume_names()) {
    if (catalog_.get_digest(name).count == 0 &&
        find_deleted_by_transit_name(catalog_, name) == nullptr) {
      return make_missing_volume_error(name);
    }
  }
  if (const Status status = check_movable(move, command); !status) return forward_error(status);
  for (const std::string& name : request.volume_names()) begin_transit(catalog_, name);
  if (existing == exports_.end()) {
    exports_.push_back(std::move(move));
  } else {
    existing->mutable_volume_names()->MergeFrom(request.volume_names());
  }
  return {};
}

ExportTable::Operations ExportTable::start_round(MoveExport& move, const MoveCommand& command) {
  if (std::cmp_less(move.volume_names_size(), move.volume_count())) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the manager stopped after {} of the move's {} volume names; move them again",
                      move.volume_names_size(), move.volume_count());
  }
  Status status = check_movable(move, command);
  if (status) status = catalog_.check_hidden_volume_count(move.volume_names_size());
  if (!status) return forward_error(status);
  move.set_round(move.round() + 1);
  if (has_safe_revert(command)) move.set_protocol_version(command.protocol_version());
  clear_added_ids(move);
  const MoveCommand::StartRound& request = command.start_round();
  move.set_carries_protection(request.carries_protection());
  move.set_last_pinned_id(request.logs_snapshots() ? catalog_.get_last_volume_id() : 0);
  std::vector<VolumeOperation> operations = delete_temporary_snapshots(move, request);
  if (!takes_snapshots(move, command)) return operations;
  std::vector<const Volume*> volumes;
  for (const std::string& name : move.volume_names()) {
    if (const Volume* volume = catalog_.find_by_name(name)) volumes.push_back(volume);
  }
  std::ranges::sort(volumes, {}, &Volume::id);
  for (const Volume* volume : volumes) {
    MoveItem& snapshot = *move.add_temporary_snapshots() = make_item(*volume);
    snapshot.set_kind(MoveItem::TEMPORARY_SNAPSHOT);
    operations.push_back(catalog_.add_hidden_volume(volume->id(), volume->size_bytes()));
    snapshot.set_id(operations.back().target_id);
  }
  return operations;
}

ExportTable::Operations ExportTable::release_snapshots(MoveExport& move) {
  record_probe("move.snapshots_released");
  move.set_is_live_copy(true);
  return delete_temporary_snapshots(move, {});
}

ExportTable::Operations ExportTable::add_destination_ids(MoveExport& move,
                                                         const MoveCommand& command) {
  const MoveCommand::AddDestinationIds& ids = command.add_destination_ids();
  if (ids.source_ids_size() != ids.destination_ids_size()) {
    return make_error(ErrorCode::kInvalidArgument, "destination_ids has {} elements instead of {}",
                      ids.destination_ids_size(), ids.source_ids_size());
  }
  move.mutable_added_source_ids()->MergeFrom(ids.source_ids());
  move.mutable_added_destination_ids()->MergeFrom(ids.destination_ids());
  return {};
}

Result<std::vector<const Volume*>> ExportTable::divide_items(MoveExport& move,
                                                             const MoveCommand& command,
                                                             VolumeIdList& destination_ids) const {
  const MoveCommand::CommitExport& commit = command.commit_export();
  if (!commit.has_item_count()) {
    std::vector<const Volume*> volumes = list_volumes(move);
    if (std::ssize(volumes) != commit.destination_ids_size()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "destination_ids has {} elements instead of {}",
                        commit.destination_ids_size(), volumes.size());
    }
    if (const Status status = check_movable(move, command); !status) return forward_error(status);
    destination_ids = commit.destination_ids();
    clear_added_ids(move);
    return volumes;
  }

  // Hosts wait meanwhile, so a withheld snapshot costs only a few hash lookups.
  std::vector<const Volume*> volumes;
  MoveCommand::AddDestinationIds withheld;
  absl::flat_hash_set<VolumeId> ids_with_access;
  for (const Volume* volume : list_controlled_volumes(move)) {
    if (access_.describe_volume(volume->id()).ByteSizeLong() > 0)
      ids_with_access.insert(volume->id());
  }
  IdSetDigest added;
  for (int index = 0; index < move.added_source_ids_size(); ++index) {
    const VolumeId volume_id = move.added_source_ids(index);
    if (catalog_.is_named_snapshot(volume_id) && !ids_with_access.contains(volume_id)) {
      withheld.add_source_ids(volume_id);
      withheld.add_destination_ids(move.added_destination_ids(index));
    } else {
      const Volume* volume = catalog_.find_by_id(volume_id);
      if (volume == nullptr || volume->name().empty()) continue;
      volumes.push_back(volume);
      destination_ids.Add(move.added_destination_ids(index));
    }
    added.add_id(volume_id);
  }
  if (added.count != commit.item_count() || added != get_digest(move)) {
    return make_error(ErrorCode::kNotFound, "move {:016x} has other items than the mover's {}",
                      move.move_id(), commit.item_count());
  }
  if (const Status status = check_movable(move, command); !status) return forward_error(status);
  move.mutable_added_source_ids()->Swap(withheld.mutable_source_ids());
  move.mutable_added_destination_ids()->Swap(withheld.mutable_destination_ids());
  return volumes;
}

ExportTable::Operations ExportTable::commit_export(MoveExport& move, const MoveCommand& command) {
  VolumeIdList destination_ids;
  const auto volumes = divide_items(move, command, destination_ids);
  if (!volumes) return forward_error(volumes);
  move.set_state(MoveExport::COMMITTED);
  record_probe("move.commit_applied");
  VolumeSets(catalog_).record_departure(*volumes);
  std::vector<VolumeOperation> operations = delete_temporary_snapshots(move, {});
  for (const Volume* volume : *volumes) {
    move.add_source_ids(volume->id());
    if (command.protocol_version() != 0) move.add_content_ids(volume->content_id());
    *move.add_source_access() = access_.describe_volume(volume->id());
  }
  if (command.commit_export().host_digest() != 0) keep_standby_mappings(move, *volumes);
  if (command.protocol_version() == 0 || is_mutation_enabled("move-source-retention")) {
    for (const VolumeId id : move.source_ids()) operations.push_back(catalog_.remove_volume(id));
    for (const VolumeId id : std::exchange(*move.mutable_added_source_ids(), {})) {
      operations.push_back(catalog_.remove_volume(id));
    }
  } else {
    retain_volumes(move, *volumes);
  }
  catalog_.set_moved(move.source_ids(), true);
  *move.mutable_destination_ids() = std::move(destination_ids);
  move.set_destination_client_id(command.commit_export().destination_client_id());
  return operations;
}

void ExportTable::keep_standby_mappings(MoveExport& move,
                                        const std::vector<const Volume*>& volumes) {
  move.set_has_standby_mappings(true);
  for (const Volume* volume : volumes) {
    const proto::VolumeAccess access = access_.describe_volume(volume->id());
    proto::StandbyMapping fields;
    fields.set_move_id(move.move_id());
    fields.set_phase(proto::StandbyMapping::DEPARTING);
    fields.set_volume_id(volume->id());
    fields.set_volume_name(volume->name());
    fields.set_volume_uuid(volume->uuid());
    fields.set_size_bytes(volume->size_bytes());
    *fields.mutable_target_identity() = access.target_identity();
    access_.add_standby_mappings(fields, access);
  }
}

std::vector<VolumeOperation> ExportTable::delete_withheld_snapshots(const MoveExport& move,
                                                                    size_t max_count) {
  std::vector<VolumeOperation> operations;
  VolumeIdList deleted_ids;
  for (const VolumeId id : list_withheld_ids(move) | std::views::take(max_count)) {
    operations.push_back(catalog_.remove_volume(id));
    deleted_ids.Add(id);
  }
  catalog_.set_moved(deleted_ids, true);
  return operations;
}

ExportTable::Operations ExportTable::finish_export(ExportHandle move, const MoveCommand& command) {
  if (!is_in_cutover(*move)) return {};
  if (has_retained_data(*move)) {
    if (Status status = check_mover_version(command); !status) return forward_error(status);
    set_names_reserved(*move, false);
  }
  std::vector<VolumeOperation> operations =
      delete_withheld_snapshots(*move, move->added_source_ids_size());
  for (const MoveItem& item : std::exchange(*move->mutable_retained_items(), {})) {
    operations.push_back({.target_id = item.id(), .source_id = 0});
  }
  *move->mutable_progress() = command.finish_export();
  end_export(move, MoveExport::FINISHED);
  return operations;
}

ExportTable::Operations ExportTable::cancel_export(ExportHandle move, const MoveCommand& command) {
  if (move->state() == MoveExport::CANCELLED) return {};
  if (command.round() == 0 && is_in_cutover(*move) && move->is_prepared()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the volumes may already be in pool {}; the move ends by itself once a "
                      "manager reaches both pools, and --accept-data-loss cancels it if that pool "
                      "is lost for good",
                      move->destination().pool_name());
  }
  if (command.round() == 0 && move->state() != MoveExport::COPYING) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the volumes are already in pool {}; move them back instead",
                      move->destination().pool_name());
  }
  if (command.round() != 0) {
    const Status status = check_round(command.move_id(), command.round());
    if (!status) return forward_error(status);
  }
  std::vector<VolumeOperation> operations = delete_temporary_snapshots(*move, {});
  move->set_cancel_reason(command.cancel_export().reason().substr(0, kMaxCancelReasonSize));
  end_export(move, MoveExport::CANCELLED);
  return operations;
}

void ExportTable::revert_export(ExportHandle move, const std::string& reason) {
  record_probe("move.reverted");
  access_.remove_standby_mappings(move->move_id());
  if (has_retained_data(*move)) set_names_reserved(*move, false);
  for (const MoveItem& item : std::exchange(*move->mutable_retained_items(), {})) {
    Volume volume;
    volume.ParseFromString(item.catalog_entry());
    proto::VolumeAccess access = get_current_access(access_.get_hosts(), item);
    // The destination may have acknowledged writes to the volume before it lost them.
    if (item.kind() == MoveItem::VOLUME) {
      volume.set_content_id(volume.content_id() ^ move->move_id());
      for (auto& mapping : *access.mutable_mappings()) {
        if (has_safe_revert(*move)) mapping.set_needs_remap(true);
      }
    }
    catalog_.restore_volume(volume);
    access_.restore_volume(volume.id(), std::move(access));
  }
  catalog_.set_moved(move->source_ids(), false);
  catalog_.set_moved(move->added_source_ids(), false);
  move->clear_source_ids();
  move->clear_source_access();
  move->clear_content_ids();
  move->clear_destination_ids();
  move->set_cancel_reason(reason.substr(0, kMaxCancelReasonSize));
  end_export(move, MoveExport::CANCELLED);
}

// The images of a copying move may have data that this pool has lost, under IDs that it will reuse.
std::vector<VolumeOperation> ExportTable::record_rollback(uint64_t data_generation) {
  data_generation_ = data_generation;
  pinned_hosts_.pin_all_hosts();
  std::vector<ExportHandle> copying_moves;
  for (auto move = exports_.begin(); move != exports_.end(); ++move) {
    if (move->state() == MoveExport::COPYING) copying_moves.push_back(move);
  }
  std::vector<VolumeOperation> operations;
  for (const auto move : copying_moves) {
    absl::c_move(delete_temporary_snapshots(*move, {}), std::back_inserter(operations));
    if (move->is_prepared() && !is_mutation_enabled("move-doubt")) {
      record_probe("move.in_doubt");
      move->set_state(MoveExport::IN_DOUBT);
      clear_added_ids(*move);
      retain_volumes(*move, list_volumes(*move));
    } else {
      move->set_cancel_reason("the source pool was rolled back; check the data and move it again");
      end_export(move, MoveExport::CANCELLED);
    }
  }
  return operations;
}

void ExportTable::retain_volumes(MoveExport& move, const std::vector<const Volume*>& volumes) {
  for (const Volume* volume : volumes) {
    const VolumeId volume_id = volume->id();
    MoveItem& item = *move.add_retained_items() = make_item(*volume, access_);
    if (has_safe_revert(move)) record_registrations(access_.get_hosts(), item);
    access_.remove_volume(volume_id);
    catalog_.remove_volume(volume_id);
  }
  if (has_retained_data(move)) set_names_reserved(move, true);
}

void ExportTable::set_names_reserved(const MoveExport& move, bool is_reserved) {
  for (const std::string& name : move.volume_names()) catalog_.set_name_reserved(name, is_reserved);
}

std::vector<VolumeOperation> ExportTable::delete_temporary_snapshots(
    MoveExport& move, const MoveCommand::StartRound& retention) {
  std::vector<VolumeOperation> operations;
  for (const MoveItem& snapshot : std::exchange(*move.mutable_temporary_snapshots(), {})) {
    if (is_retained(retention, snapshot.id())) {
      *move.add_temporary_snapshots() = snapshot;
    } else {
      operations.push_back(catalog_.remove_volume(snapshot.id()));
    }
  }
  return operations;
}

void ExportTable::end_export(ExportHandle move, MoveExport::State state) {
  move->set_state(state);
  access_.remove_standby_mappings(move->move_id());
  if (state == MoveExport::CANCELLED) {
    clear_added_ids(*move);
    for (const std::string& name : move->volume_names()) cancel_transit(catalog_, name);
  }
  exports_.splice(exports_.end(), exports_, move);
  displace_tombstones();
}

// Keeps those of the last move, however many they are. From feature level 6, only later moves
// count against a move's tombstones, so that one small move does not displace those of a large one.
void ExportTable::displace_tombstones() {
  size_t tombstone_count = 0;
  size_t snapshot_count = 0;
  for (MoveExport& move : std::views::reverse(exports_)) {
    tombstone_count += count_tombstones(move);
    if (!has_ended(move) || &move == &exports_.back()) continue;
    snapshot_count += move.added_source_ids_size();
    const size_t exempt_count = catalog_.is_strict() ? move.added_source_ids_size() : 0;
    if (snapshot_count - exempt_count <= kMaxTombstoneCount) continue;
    catalog_.set_moved(move.added_source_ids(), false);
    clear_added_ids(move);
  }
  while (tombstone_count > std::max(kMaxTombstoneCount, count_tombstones(exports_.back()))) {
    const auto oldest = std::ranges::find_if(exports_, has_ended);
    tombstone_count -= count_tombstones(*oldest);
    if (catalog_.is_strict() && tombstone_count < kMaxTombstoneCount) break;
    catalog_.set_moved(oldest->source_ids(), false);
    catalog_.set_moved(oldest->added_source_ids(), false);
    exports_.erase(oldest);
  }
}

std::vector<const Volume*> ExportTable::list_volumes(const MoveExport& move) const {
  record_probe("move.all_snapshots_listed");
  std::vector<const Volume*> volumes;
  for (const std::string& name : move.volume_names()) {
    for (const Volume& volume : catalog_.select_volumes(name + kSnapshotSeparator)) {
      volumes.push_back(&volume);
    }
  }
  std::ranges::sort(volumes, {}, &Volume::id);
  return volumes;
}

IdSetDigest ExportTable::get_digest(const MoveExport& move) const {
  IdSetDigest digest;
  for (const std::string& name : move.volume_names()) digest.add_set(catalog_.get_digest(name));
  return digest;
}

std::vector<const Volume*> ExportTable::list_controlled_volumes(const MoveExport& move) const {
  const absl::flat_hash_set<std::string> names(move.volume_names().begin(),
                                               move.volume_names().end());
  std::vector<const Volume*> volumes;
  for (const Volume& volume : access_.list_controlled_volumes()) {
    const std::string name = split_snapshot_name(volume.name()).first;
    if (names.contains(name) && !catalog_.is_name_reserved(name)) volumes.push_back(&volume);
  }
  return volumes;
}

proto::MovePaths ExportTable::list_users(const MoveExport& move) const {
  return pinned_hosts_.list_users(list_controlled_volumes(move));
}

Status ExportTable::check_protection(const MoveExport& move, const MoveCommand& command) const {
  if (std::cmp_less(move.volume_names_size(), move.volume_count())) return {};  // It is one page.
  if (Status status = VolumeSets(catalog_).check_move(move.volume_names()); !status) return status;
  if (command.has_begin_export() ||
      (command.has_start_round() ? command.start_round().carries_protection()
                                 : move.carries_protection())) {
    return {};
  }
  const absl::flat_hash_set<std::string> names(move.volume_names().begin(),
                                               move.volume_names().end());
  const ProtectionIndex& index = catalog_.get_protection_index();
  std::vector<VolumeId> protected_ids(index.get_deleted_ids().begin(),
                                      index.get_deleted_ids().end());
  for (const auto& [key, end] : index.get_lock_ends()) protected_ids.push_back(key.second);
  for (const auto* sets :
       {&index.get_groups(), &index.get_schedules(), &index.get_replications()}) {
    for (const auto& [name, members] : *sets) protected_ids.push_back(*members.begin());
  }
  for (const VolumeId volume_id : protected_ids) {
    const std::string& name = catalog_.find_by_id(volume_id)->name();
    if (!names.contains(split_snapshot_name(name).first)) continue;
    return make_error(
        ErrorCode::kFailedPrecondition,
        "'{}' has a lock, a group or a schedule, or is replicated or deleted, which this move "
        "would lose; upgrade the managers and both controllers of pool {}",
        name, move.destination().pool_name());
  }
  return {};
}

Status ExportTable::check_movable(const MoveExport& move, const MoveCommand& command) const {
  if (!command.serves_stock_hosts()) {
    const proto::MovePaths users = list_users(move);
    for (const proto::MovePaths::Host& host : users.hosts()) {
      // Records of version 1 keep their effects.
      if (command.protocol_version() != 0 ||
          access_.has_stock_session(*access_.get_hosts().find_by_name(host.name()))) {
        return make_pinned_host_error(host.name());
      }
    }
  }
  if (Status status = check_protection(move, command); !status) return status;
  const size_t item_count = get_digest(move).count;
  const bool is_paged = move.volume_count() != 0 || command.commit_export().has_item_count();
  if (is_paged || item_count <= kMaxUnpagedItemCount) return {};
  return make_error(ErrorCode::kLimitExceeded,
                    "the move has {} volumes and snapshots, and the limit is {}; upgrade the "
                    "managers and both of the source's controllers, or delete snapshots",
                    item_count, kMaxUnpagedItemCount);
}

}  // namespace pairstore
