#include "pool/moves/export_table.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <set>

#include "base/test_hooks.h"
#include "protocol/volume_rules.h"

namespace pairstore {
namespace {

using proto::MoveCommand;
using proto::MoveExport;
using proto::MoveItem;

// The limits on volumes and items keep every command of a move below kMaxCommandSize.
constexpr int kMaxVolumesPerMove = 200;
constexpr size_t kMaxItemsPerMove = 3000;
// As many as a pool can hold volumes, so that draining it displaces none.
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

Status validate_export(const MoveCommand& command) {
  const auto& names = command.begin_export().volume_names();
  if (names.empty() || names.size() > kMaxVolumesPerMove ||
      std::ssize(std::set(names.begin(), names.end())) != names.size()) {
    return make_error(ErrorCode::kInvalidArgument, "a move takes 1 to {} distinct volume names",
                      kMaxVolumesPerMove);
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
    if (!move.retained_items().empty()) set_names_reserved(move, true);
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

std::vector<MoveItem> ExportTable::list_items(const MoveExport& move) const {
  std::vector<MoveItem> items(move.temporary_snapshots().begin(), move.temporary_snapshots().end());
  for (const Volume* volume : list_volumes(move)) {
    *items.emplace_back(make_item(*volume, access_)).mutable_access() =
        access_.describe_exported_volume(volume->id());
  }
  std::ranges::sort(items, {}, &MoveItem::id);
  return items;
}

Result<proto::MoveQueryResult::Redirect> ExportTable::get_redirect(VolumeId volume_id,
                                                                   ClientId client_id,
                                                                   bool is_incoming) const {
  const MoveExport& move =
      *std::ranges::find_if(exports_, [volume_id](const MoveExport& candidate) {
        return absl::c_linear_search(candidate.source_ids(), volume_id);
      });
  const auto index =
      static_cast<int>(absl::c_find(move.source_ids(), volume_id) - move.source_ids().begin());
  const proto::VolumeAccess& access = move.source_access(index);
  Status status = access_.check_follower(client_id, access);
  if (status && is_incoming) status = access_.check_incoming_follower(client_id, access);
  if (!status) return forward_error(status);
  proto::MoveQueryResult::Redirect redirect;
  redirect.set_move_id(move.move_id());
  *redirect.mutable_destination() = move.destination();
  redirect.set_volume_id(move.destination_ids(index));
  redirect.set_destination_client_id(move.destination_client_id());
  if (index < move.content_ids_size()) redirect.set_content_id(move.content_ids(index));
  return redirect;
}

bool ExportTable::accepts_command(const MoveCommand& command) {
  return command.has_begin_export() || command.has_start_round() || command.has_commit_export() ||
         command.has_finish_export() || command.has_cancel_export() ||
         command.has_prepare_export() || command.has_revert_export() ||
         command.has_release_snapshots();
}

ExportTable::Operations ExportTable::apply_command(const MoveCommand& command) {
  if (command.has_begin_export()) return begin_export(command);
  const auto move = std::ranges::find(exports_, command.move_id(), &MoveExport::move_id);
  if (move == exports_.end()) {
    return make_error(ErrorCode::kStaleRequest, "move {:016x} is unknown", command.move_id());
  }
  if (command.has_cancel_export()) return cancel_export(move, command);
  if (command.has_finish_export()) return finish_export(move, command);
  if (command.has_release_snapshots()) return release_snapshots(*move);
  if (command.has_revert_export()) {
    if (is_in_cutover(*move)) revert_export(move, command.revert_export().reason());
    return {};
  }
  const uint64_t current_round = command.round() - (command.has_start_round() ? 1 : 0);
  if (const Status status = check_round(command.move_id(), current_round); !status) {
    return forward_error(status);
  }
  if (command.has_start_round()) return start_round(*move, command);
  if (command.has_commit_export()) return commit_export(*move, command);
  move->set_is_prepared(true);
  return {};
}

ExportTable::Operations ExportTable::begin_export(const MoveCommand& command) {
  if (const Status status = validate_export(command); !status) return forward_error(status);
  if (find_export(command.move_id()) != nullptr) {
    return make_error(ErrorCode::kAlreadyExists, "move {:016x} exists", command.move_id());
  }
  const MoveCommand::BeginExport& request = command.begin_export();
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
  for (const std::string& name : request.volume_names()) {
    if (catalog_.select_volumes(name + kSnapshotSeparator).empty()) {
      return make_missing_volume_error(name);
    }
  }
  if (const Status status = check_movable(move, command); !status) return forward_error(status);
  exports_.push_back(std::move(move));
  return {};
}

ExportTable::Operations ExportTable::start_round(MoveExport& move, const MoveCommand& command) {
  Status status = check_movable(move, command);
  if (status) status = catalog_.check_hidden_volume_count(move.volume_names_size());
  if (!status) return forward_error(status);
  move.set_round(move.round() + 1);
  if (!takes_snapshots(move, command)) return delete_temporary_snapshots(move, {});
  std::vector<VolumeOperation> operations =
      delete_temporary_snapshots(move, command.start_round().retained_ids());
  for (const Volume* volume : list_volumes(move)) {
    if (is_snapshot_name(volume->name())) continue;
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

ExportTable::Operations ExportTable::commit_export(MoveExport& move, const MoveCommand& command) {
  const MoveCommand::CommitExport& commit = command.commit_export();
  const std::vector<const Volume*> volumes = list_volumes(move);
  if (std::ssize(volumes) != commit.destination_ids_size()) {
    return make_error(ErrorCode::kInvalidArgument, "destination_ids has {} elements instead of {}",
                      commit.destination_ids_size(), volumes.size());
  }
  if (const Status status = check_movable(move, command); !status) return forward_error(status);
  record_probe("move.commit_applied");
  std::vector<VolumeOperation> operations = delete_temporary_snapshots(move, {});
  for (const Volume* volume : volumes) {
    move.add_source_ids(volume->id());
    if (command.protocol_version() != 0) move.add_content_ids(volume->content_id());
    *move.add_source_access() = access_.describe_volume(volume->id());
  }
  if (command.protocol_version() == 0 || is_mutation_enabled("move-source-retention")) {
    for (const VolumeId id : move.source_ids()) operations.push_back(catalog_.remove_volume(id));
  } else {
    retain_volumes(move);
  }
  catalog_.set_moved(move.source_ids(), true);
  *move.mutable_destination_ids() = commit.destination_ids();
  move.set_destination_client_id(commit.destination_client_id());
  move.set_state(MoveExport::COMMITTED);
  return operations;
}

ExportTable::Operations ExportTable::finish_export(ExportHandle move, const MoveCommand& command) {
  if (!is_in_cutover(*move)) return {};
  if (!move->retained_items().empty()) {
    if (Status status = check_mover_version(command); !status) return forward_error(status);
    set_names_reserved(*move, false);
  }
  std::vector<VolumeOperation> operations;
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
  if (!move->retained_items().empty()) set_names_reserved(*move, false);
  for (const MoveItem& item : std::exchange(*move->mutable_retained_items(), {})) {
    Volume volume;
    volume.ParseFromString(item.catalog_entry());
    // The destination may have acknowledged writes to the volume before it lost them.
    if (item.kind() == MoveItem::VOLUME)
      volume.set_content_id(volume.content_id() ^ move->move_id());
    catalog_.restore_volume(volume);
    access_.restore_volume(volume.id(), item.access());
  }
  catalog_.set_moved(move->source_ids(), false);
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
      retain_volumes(*move);
      move->set_state(MoveExport::IN_DOUBT);
    } else {
      move->set_cancel_reason("the source pool was rolled back; check the data and move it again");
      end_export(move, MoveExport::CANCELLED);
    }
  }
  return operations;
}

void ExportTable::retain_volumes(MoveExport& move) {
  for (const Volume* volume : list_volumes(move)) {
    const VolumeId volume_id = volume->id();
    *move.add_retained_items() = make_item(*volume, access_);
    access_.remove_volume(volume_id);
    catalog_.remove_volume(volume_id);
  }
  if (!move.retained_items().empty()) set_names_reserved(move, true);
}

void ExportTable::set_names_reserved(const MoveExport& move, bool is_reserved) {
  for (const std::string& name : move.volume_names()) catalog_.set_name_reserved(name, is_reserved);
}

std::vector<VolumeOperation> ExportTable::delete_temporary_snapshots(
    MoveExport& move, const VolumeIdList& retained_ids) {
  std::vector<VolumeOperation> operations;
  for (const MoveItem& snapshot : std::exchange(*move.mutable_temporary_snapshots(), {})) {
    if (absl::c_linear_search(retained_ids, snapshot.id())) {
      *move.add_temporary_snapshots() = snapshot;
    } else {
      operations.push_back(catalog_.remove_volume(snapshot.id()));
    }
  }
  return operations;
}

void ExportTable::end_export(ExportHandle move, MoveExport::State state) {
  move->set_state(state);
  exports_.splice(exports_.end(), exports_, move);
  size_t tombstone_count = 0;
  for (const MoveExport& other : exports_) tombstone_count += count_tombstones(other);
  while (tombstone_count > kMaxTombstoneCount) {
    const auto oldest = std::ranges::find_if(exports_, has_ended);
    tombstone_count -= count_tombstones(*oldest);
    catalog_.set_moved(oldest->source_ids(), false);
    exports_.erase(oldest);
  }
}

std::vector<const Volume*> ExportTable::list_volumes(const MoveExport& move) const {
  std::vector<const Volume*> volumes;
  for (const std::string& name : move.volume_names()) {
    for (const Volume& volume : catalog_.select_volumes(name + kSnapshotSeparator)) {
      volumes.push_back(&volume);
    }
  }
  std::ranges::sort(volumes, {}, &Volume::id);
  return volumes;
}

Status ExportTable::check_movable(const MoveExport& move, const MoveCommand& command) const {
  const std::vector<const Volume*> volumes = list_volumes(move);
  for (const Volume* volume : volumes) {
    Status status = access_.check_movable(*volume);
    if (status && command.protocol_version() != 0) status = pinned_hosts_.check_movable(*volume);
    if (!status) return status;
  }
  if (volumes.size() <= kMaxItemsPerMove) return {};
  return make_error(ErrorCode::kLimitExceeded,
                    "the move has {} volumes and snapshots, and the limit is {}; move fewer "
                    "volumes at once, or delete snapshots",
                    volumes.size(), kMaxItemsPerMove);
}

}  // namespace pairstore
