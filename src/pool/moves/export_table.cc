#include "pool/moves/export_table.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <set>

#include "base/test_hooks.h"
#include "protocol/volume_rules.h"

namespace pairstore {
namespace {

using proto::Export;
using proto::MoveCommand;
using proto::MoveItem;

// These two keep every command of a move below kMaxCommandSize.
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

size_t count_tombstones(const Export& move) {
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

void ExportTable::load(const proto::PoolMetadata& metadata) {
  exports_.assign(metadata.exports().begin(), metadata.exports().end());
  for (const Export& move : exports_) catalog_.set_moved(move.source_ids(), true);
}

void ExportTable::save(proto::PoolMetadata& metadata) const {
  metadata.mutable_exports()->Add(exports_.begin(), exports_.end());
}

const Export* ExportTable::find_export(uint64_t move_id) const {
  const auto move = std::ranges::find(exports_, move_id, &Export::move_id);
  return move == exports_.end() ? nullptr : &*move;
}

Status ExportTable::check_round(uint64_t move_id, uint64_t round) const {
  const Export* move = find_export(move_id);
  if (move != nullptr && move->state() == Export::COPYING && move->round() == round) return {};
  return make_error(ErrorCode::kStaleRequest, "move {:016x} is not in round {}", move_id, round);
}

std::vector<MoveItem> ExportTable::list_items(const Export& move) const {
  std::vector<MoveItem> items(move.temporary_snapshots().begin(), move.temporary_snapshots().end());
  for (const Volume* volume : list_volumes(move)) {
    MoveItem& item = items.emplace_back(make_item(*volume));
    item.set_catalog_entry(volume->SerializeAsString());
    *item.mutable_access() = access_.describe_volume(volume->id());
    item.mutable_access()->clear_writer_client_ids();
  }
  std::ranges::sort(items, {}, &MoveItem::id);
  return items;
}

Result<proto::MoveQueryResult::Redirect> ExportTable::get_redirect(VolumeId volume_id,
                                                                   ClientId client_id,
                                                                   bool is_incoming) const {
  const Export& move = *std::ranges::find_if(exports_, [volume_id](const Export& candidate) {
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
  return redirect;
}

bool ExportTable::accepts_command(const MoveCommand& command) {
  return command.has_begin_export() || command.has_start_round() || command.has_commit_export() ||
         command.has_finish_export() || command.has_cancel_export();
}

ExportTable::Operations ExportTable::apply_command(const MoveCommand& command) {
  if (command.has_begin_export()) return begin_export(command);
  const auto move = std::ranges::find(exports_, command.move_id(), &Export::move_id);
  if (move == exports_.end()) {
    return make_error(ErrorCode::kStaleRequest, "move {:016x} is unknown", command.move_id());
  }
  if (command.has_cancel_export()) return cancel_export(move, command);
  if (command.has_finish_export()) {
    if (move->state() == Export::COMMITTED) {
      *move->mutable_progress() = command.finish_export();
      end_export(move, Export::FINISHED);
    }
    return {};
  }
  const uint64_t current_round = command.round() - (command.has_start_round() ? 1 : 0);
  if (const Status status = check_round(command.move_id(), current_round); !status) {
    return forward_error(status);
  }
  return command.has_start_round() ? start_round(*move, command.start_round())
                                   : commit_export(*move, command.commit_export());
}

ExportTable::Operations ExportTable::begin_export(const MoveCommand& command) {
  if (const Status status = validate_export(command); !status) return forward_error(status);
  if (find_export(command.move_id()) != nullptr) {
    return make_error(ErrorCode::kAlreadyExists, "move {:016x} exists", command.move_id());
  }
  const MoveCommand::BeginExport& request = command.begin_export();
  for (const Export& other : exports_) {
    if (other.state() != Export::COPYING) continue;
    const auto name = absl::c_find_first_of(request.volume_names(), other.volume_names());
    if (name == request.volume_names().end()) continue;
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume {0} is already moving to pool {1}; wait for that move, or run "
                      "'pairstore move cancel {0}'",
                      *name, other.destination().pool_name());
  }
  Export move;
  move.set_move_id(command.move_id());
  *move.mutable_volume_names() = request.volume_names();
  *move.mutable_destination() = request.destination();
  move.set_max_bytes_per_second(request.max_bytes_per_second());
  for (const std::string& name : request.volume_names()) {
    if (catalog_.select_volumes(name + kSnapshotSeparator).empty()) {
      return make_missing_volume_error(name);
    }
  }
  if (const Status status = check_movable(move); !status) return forward_error(status);
  exports_.push_back(std::move(move));
  return {};
}

ExportTable::Operations ExportTable::start_round(Export& move,
                                                 const MoveCommand::StartRound& command) {
  Status status = check_movable(move);
  if (status) status = catalog_.check_hidden_volume_count(move.volume_names_size());
  if (!status) return forward_error(status);
  move.set_round(move.round() + 1);
  std::vector<VolumeOperation> operations =
      delete_temporary_snapshots(move, command.retained_ids());
  for (const Volume* volume : list_volumes(move)) {
    if (is_snapshot_name(volume->name())) continue;
    MoveItem& snapshot = *move.add_temporary_snapshots() = make_item(*volume);
    snapshot.set_kind(MoveItem::TEMPORARY_SNAPSHOT);
    operations.push_back(catalog_.add_hidden_volume(volume->id(), volume->size_bytes()));
    snapshot.set_id(operations.back().target_id);
  }
  return operations;
}

ExportTable::Operations ExportTable::commit_export(Export& move,
                                                   const MoveCommand::CommitExport& command) {
  const std::vector<const Volume*> volumes = list_volumes(move);
  if (std::ssize(volumes) != command.destination_ids_size()) {
    return make_error(ErrorCode::kInvalidArgument, "destination_ids has {} elements instead of {}",
                      command.destination_ids_size(), volumes.size());
  }
  if (const Status status = check_movable(move); !status) return forward_error(status);
  record_probe("move.commit_applied");
  std::vector<VolumeOperation> operations = delete_temporary_snapshots(move, {});
  for (const Volume* volume : volumes) {
    move.add_source_ids(volume->id());
    *move.add_source_access() = access_.describe_volume(volume->id());
    operations.push_back(catalog_.remove_volume(volume->id()));
  }
  catalog_.set_moved(move.source_ids(), true);
  *move.mutable_destination_ids() = command.destination_ids();
  move.set_destination_client_id(command.destination_client_id());
  move.set_state(Export::COMMITTED);
  return operations;
}

ExportTable::Operations ExportTable::cancel_export(ExportHandle move, const MoveCommand& command) {
  if (move->state() == Export::CANCELLED) return {};
  if (command.round() == 0 && move->state() != Export::COPYING) {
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
  end_export(move, Export::CANCELLED);
  return operations;
}

std::vector<VolumeOperation> ExportTable::delete_temporary_snapshots(
    Export& move, const VolumeIdList& retained_ids) {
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

void ExportTable::end_export(ExportHandle move, Export::State state) {
  move->set_state(state);
  exports_.splice(exports_.end(), exports_, move);
  size_t tombstone_count = 0;
  for (const Export& other : exports_) tombstone_count += count_tombstones(other);
  while (tombstone_count > kMaxTombstoneCount) {
    const auto oldest = std::ranges::find_if(exports_, has_ended);
    tombstone_count -= count_tombstones(*oldest);
    catalog_.set_moved(oldest->source_ids(), false);
    exports_.erase(oldest);
  }
}

std::vector<const Volume*> ExportTable::list_volumes(const Export& move) const {
  std::vector<const Volume*> volumes;
  for (const std::string& name : move.volume_names()) {
    for (const Volume& volume : catalog_.select_volumes(name + kSnapshotSeparator)) {
      volumes.push_back(&volume);
    }
  }
  std::ranges::sort(volumes, {}, &Volume::id);
  return volumes;
}

Status ExportTable::check_movable(const Export& move) const {
  const std::vector<const Volume*> volumes = list_volumes(move);
  for (const Volume* volume : volumes) {
    if (Status status = access_.check_movable(*volume); !status) return status;
  }
  if (volumes.size() <= kMaxItemsPerMove) return {};
  return make_error(ErrorCode::kLimitExceeded,
                    "the move has {} volumes and snapshots, and the limit is {}; move fewer "
                    "volumes at once, or delete snapshots",
                    volumes.size(), kMaxItemsPerMove);
}

}  // namespace pairstore
