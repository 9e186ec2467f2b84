// Rules that both the mover and the pools apply to a move.
#pragma once

#include "protocol/pool_state.pb.h"

namespace pairstore {

// Upper bound (exclusive) of a CopyJob's number less its first_unanswered.
inline constexpr uint64_t kMaxCopyJobCount = 256;
inline constexpr uint32_t kMoveProtocolVersion = 4;
// From this version on, a mover can copy volumes without temporary snapshots.
inline constexpr uint32_t kLiveCopyProtocolVersion = 3;
// From this version on, which needs feature level 4, the pools prepare for a revert of the move.
inline constexpr uint32_t kSafeRevertProtocolVersion = 4;

// Keeps a command below kMaxCommandSize.
inline constexpr size_t kMaxNamesPerCommand = 200;
// Keeps a command's time in the event loop near 1 ms, and its checkpoint short.
inline constexpr int kMaxDeletionsPerCommand = 1024;

inline constexpr const char* kOperatorCancelReason = "an operator cancelled it";

// For a start_round command.
inline bool takes_snapshots(const proto::MoveExport& move, const proto::MoveCommand& command) {
  return !move.is_live_copy() || command.protocol_version() < kLiveCopyProtocolVersion;
}

inline bool needs_paged_moves(const proto::MoveCommand& command) {
  return command.begin_export().volume_count() != 0 || command.start_round().logs_snapshots() ||
         !command.start_round().retained_id_ranges().empty() || command.has_add_destination_ids() ||
         command.commit_export().has_item_count() || command.open_import().is_extension() ||
         command.put_image().is_withheld() || command.has_delete_withheld_snapshots() ||
         command.has_delete_withheld_images();
}

inline bool needs_safe_reverts(const proto::MoveCommand& command) {
  return command.protocol_version() >= kSafeRevertProtocolVersion ||
         command.has_suspend_imports() || command.has_resume_import() ||
         command.has_abandon_import() || command.put_image().extends_access();
}

inline bool needs_standby_mappings(const proto::MoveCommand& command) {
  return command.serves_stock_hosts() || command.begin_export().ignores_host_paths() ||
         command.has_announce_import() || command.has_withdraw_import() ||
         command.has_release_paths();
}

// Whether a stock host sees the standby mapping for mapping, which is in access, as
// write-protected.
inline bool is_standby_read_only(const proto::VolumeAccess& access,
                                 const proto::VolumeAccess::Mapping& mapping) {
  return mapping.is_read_only() || (access.is_shared() && !mapping.allows_duplicate_writes());
}

// For a MoveCommand, a MoveExport or an Import.
template <typename Message>
bool has_safe_revert(const Message& message) {
  return message.protocol_version() >= kSafeRevertProtocolVersion;
}

// True for the complete image of a snapshot without limits, mappings or fences.
inline bool can_withhold(const proto::MoveImage& image) {
  const proto::MoveItem& item = image.item();
  proto::PoolMetadata::Volume volume;
  return item.kind() == proto::MoveItem::SNAPSHOT && image.copied_offset() == item.size_bytes() &&
         item.access().ByteSizeLong() == 0 && volume.ParseFromString(item.catalog_entry()) &&
         !volume.has_limits();
}

// For a destination below feature level 3, which could not load a checkpoint with these fields.
inline void remove_snapshot_group(proto::MoveItem& item) {
  proto::PoolMetadata::Volume volume;
  if (!volume.ParseFromString(item.catalog_entry())) return;
  volume.clear_snapshot_group_size();
  volume.clear_snapshot_group_id();
  item.set_catalog_entry(volume.SerializeAsString());
}

inline bool has_ended(const proto::MoveExport& move) {
  return move.state() == proto::MoveExport::FINISHED ||
         move.state() == proto::MoveExport::CANCELLED;
}

// True if the volumes have left the source's catalog, and the move has not ended.
inline bool is_in_cutover(const proto::MoveExport& move) {
  return move.state() == proto::MoveExport::COMMITTED ||
         move.state() == proto::MoveExport::IN_DOUBT;
}

}  // namespace pairstore
