#include "pool/requests/mapping_limit.h"

#include <absl/algorithm/container.h>

#include "pool/state/discardable_luns.h"

namespace pairstore {
namespace {

// One event loop iteration loads all mappings, and must end within
// watchdog.hang_timeout (journal/0445).
constexpr uint64_t kMaxMappingCount = 262'144;
// A checkpoint may have to write all mappings, in the disk space beyond the pool's capacity.
constexpr uint64_t kCapacityBytesPerMapping = kKiB;

size_t count_added_mappings(const PoolState& state, const proto::Command& command) {
  if (command.access().has_map_volume()) {
    const Volume* volume = state.get_catalog().find_by_name(command.access().volume_name());
    const std::string& host_name = command.access().map_volume().host().name();
    return volume == nullptr || state.get_access().has_mapping(volume->id(), host_name) ? 0 : 1;
  }
  if (!command.move().has_put_image()) {
    return get_incoming_access(state.get_catalog(), command).mappings_size();
  }
  const auto& imports = state.get_imports().get_imports();
  const auto move = imports.find(command.move().move_id());
  const proto::MoveItem& item = command.move().put_image().item();
  const auto has_item = [&item](const proto::MoveImage& image) {
    return image.item().id() == item.id();
  };
  // The update of an image is not refused, because it can be part of the cutover.
  if (move == imports.end() || absl::c_any_of(move->second.images(), has_item)) return 0;
  return item.access().mappings_size();
}

size_t count_incoming_mappings(const PoolState& state) {
  size_t mapping_count = 0;
  for (const auto& [move_id, move] : state.get_imports().get_imports()) {
    for (const proto::MoveImage& image : move.images()) {
      mapping_count += image.item().access().mappings_size();
    }
  }
  return mapping_count;
}

// An NVMe controller announces a limit of namespaces, by which its host sizes a buffer.
// moving_count mappings of the host belong to moves into the pool or out of it.
Status check_host_limit(const PoolState& state, const std::string& host_name, size_t moving_count) {
  const size_t mapping_count = state.get_access().count_host_mappings(host_name) + moving_count;
  const size_t retired_count = state.get_access().count_retired_luns(host_name);
  if (mapping_count + retired_count < kMaxVolumeCount) return {};
  if (mapping_count < kMaxVolumeCount) {
    return make_error(ErrorCode::kLimitExceeded,
                      "host '{}' has no free LUN in the pool, because {} are retired; log it out "
                      "of both portals",
                      host_name, retired_count);
  }
  return make_error(
      ErrorCode::kLimitExceeded,
      "host '{}' has its limit of {} mapped volumes and snapshots in one pool; unmap some",
      host_name, kMaxVolumeCount);
}

}  // namespace

Status check_mapping_limit(const PoolState& state, const PoolConfig& pool,
                           const proto::Command& command) {
  const size_t added_count = count_added_mappings(state, command);
  if (added_count == 0) return {};
  std::map<std::string, size_t> moving_counts = count_moving_mappings(state);
  for (const std::string& host_name : list_mapped_hosts(state.get_catalog(), command)) {
    // Between two rounds a standby mapping has no image, and the next image takes its LUN.
    const size_t standby_count =
        command.has_move() ? 0 : state.get_access().get_standby_mappings(host_name).size();
    Status status =
        check_host_limit(state, host_name, std::max(moving_counts[host_name], standby_count));
    if (!status) return status;
  }
  const size_t count = state.get_access().get_mapping_count() + count_incoming_mappings(state);
  const uint64_t limit = std::min(kMaxMappingCount, pool.capacity_bytes / kCapacityBytesPerMapping);
  if (count + added_count <= limit) return {};
  return make_error(ErrorCode::kLimitExceeded,
                    "pool {} has {} mappings, and {} more would exceed its limit of {}; unmap "
                    "volumes, or use another pool",
                    pool.name, count, added_count, limit);
}

}  // namespace pairstore
