#include "in_place_store/extent_table.h"

#include <algorithm>

namespace pairstore::in_place {
namespace {

constexpr uint64_t kMinExtentsPerPool = 512;
constexpr uint64_t kMaxBlocksPerExtent = 64;

void invalidate_copies(Extent& extent, size_t disk_index) {
  if (extent.generation == 0) return;
  for (ExtentCopy& copy : extent.copies) {
    if (copy.disk_index == disk_index) copy.is_stale = 1;
  }
  if (extent.copies[0].is_stale == 0 || extent.copies[1].is_stale == 0) return;
  extent.unreadable_mask |= std::exchange(extent.written_mask, 0);
  for (ExtentCopy& copy : extent.copies) copy.is_stale = 0;
}

}  // namespace

ExtentTable::ExtentTable(const PoolConfig& pool, const DiskArray& disks)
    : disks_(disks),
      blocks_per_extent_(std::bit_floor(std::clamp<uint64_t>(
          pool.capacity_bytes / kBlockSize / kMinExtentsPerPool, 1, kMaxBlocksPerExtent))),
      slots_per_disk_(pool.data_disk_size_bytes / get_extent_size()),
      free_slots_(kShelfCount * pool.data_disks_per_shelf) {}

DiskAddress ExtentTable::get_disk_address(size_t disk_index) const {
  return {static_cast<uint16_t>(disk_index % kShelfCount),
          static_cast<uint16_t>(disk_index / kShelfCount)};
}

uint64_t ExtentTable::get_offset(ExtentCopy copy, uint64_t block_index) const {
  return (copy.slot_index * get_extent_size()) + (block_index * kBlockSize);
}

bool ExtentTable::is_disk_usable(size_t disk_index) const {
  const DiskState state = disks_.get_disk_state(get_disk_address(disk_index));
  return state.is_available && !state.has_lost_writes;
}

bool ExtentTable::is_copy_usable(ExtentCopy copy) const {
  return copy.is_stale == 0 && is_disk_usable(copy.disk_index);
}

const Extent* ExtentTable::find_extent(ExtentKey key) const {
  const auto entry = extents_.find(key);
  return entry == extents_.end() ? nullptr : &entry->second;
}

std::vector<ExtentKey> ExtentTable::list_extents(BlockRange range) const {
  const ExtentKey first_key{range.volume_id, range.first_block / blocks_per_extent_};
  const ExtentKey end_key{range.volume_id, divide_rounding_up(range.first_block + range.block_count,
                                                              blocks_per_extent_)};
  std::vector<ExtentKey> keys;
  for (auto entry = extents_.lower_bound(first_key);
       entry != extents_.end() && entry->first < end_key; ++entry) {
    keys.push_back(entry->first);
  }
  return keys;
}

Status ExtentTable::load_extents(ByteSpan serialized) {
  while (const auto extent = consume_struct<Extent>(serialized)) {
    extents_.emplace_hint(extents_.end(), extent->key, *extent);
  }
  std::vector<bool> is_allocated(get_disk_count() * slots_per_disk_);
  for (const auto& [key, extent] : extents_) {
    for (const ExtentCopy copy : extent.copies) {
      if (copy.disk_index >= get_disk_count() || copy.slot_index >= slots_per_disk_) {
        return make_error(ErrorCode::kCorruption,
                          "slot {} of data disk {} is outside the configured disks; restore the "
                          "pool's disk count and disk size in the cluster file",
                          copy.slot_index, copy.disk_index);
      }
      is_allocated[(copy.disk_index * slots_per_disk_) + copy.slot_index] = true;
    }
  }
  for (size_t disk_index = 0; disk_index < get_disk_count(); ++disk_index) {
    free_slots_[disk_index].clear();
    for (auto slot_index = static_cast<uint32_t>(slots_per_disk_); slot_index-- > 0;) {
      if (is_allocated[(disk_index * slots_per_disk_) + slot_index]) continue;
      free_slots_[disk_index].push_back(slot_index);
    }
  }
  compute_usage();
  return {};
}

Bytes ExtentTable::serialize_extents(bool is_table_volume) const {
  Bytes serialized;
  const auto append_extent = [&](const Extent& extent) {
    if (extent.is_empty() || (extent.key.volume_id == kTableVolumeId) != is_table_volume) return;
    append_bytes(serialized, view_struct_bytes(extent));
  };
  auto confirmed = extents_.begin();
  for (const auto& [key, extent] : staged_extents_) {
    for (; confirmed != extents_.end() && confirmed->first <= key; ++confirmed) {
      if (confirmed->first != key) append_extent(confirmed->second);
    }
    append_extent(extent);
  }
  for (; confirmed != extents_.end(); ++confirmed) append_extent(confirmed->second);
  return serialized;
}

Extent& ExtentTable::stage_extent(ExtentKey key) {
  const Extent* confirmed = find_extent(key);
  return staged_extents_.try_emplace(key, confirmed != nullptr ? *confirmed : Extent{.key = key})
      .first->second;
}

void ExtentTable::confirm_staged_extents() {
  for (auto& [key, extent] : staged_extents_) {
    if (extent.is_empty()) {
      free_copies(extent);
      extents_.erase(key);
    } else {
      extents_[key] = extent;
    }
  }
  staged_extents_.clear();
  compute_usage();
}

bool ExtentTable::allocate_copies(Extent& extent, uint64_t generation) {
  // The free slot count and the index of each shelf's emptiest disk.
  std::array<std::pair<size_t, size_t>, kShelfCount> candidates{};
  for (size_t disk_index = 0; disk_index < get_disk_count(); ++disk_index) {
    if (!is_disk_usable(disk_index)) continue;
    auto& candidate = candidates[get_disk_address(disk_index).shelf_index];
    candidate = std::max(candidate, {free_slots_[disk_index].size(), disk_index});
  }
  std::ranges::sort(candidates, std::greater());
  if (candidates[1].first == 0) return false;
  for (size_t copy_index = 0; copy_index < extent.copies.size(); ++copy_index) {
    const auto disk_index = static_cast<uint16_t>(candidates[copy_index].second);
    extent.copies[copy_index] = {free_slots_[disk_index].back(), disk_index, 0};
    free_slots_[disk_index].pop_back();
  }
  extent.generation = generation;
  return true;
}

void ExtentTable::free_copies(Extent& extent) {
  if (std::exchange(extent.generation, 0) == 0) return;
  for (const ExtentCopy copy : extent.copies) {
    free_slots_[copy.disk_index].push_back(copy.slot_index);
  }
}

void ExtentTable::invalidate_disk(size_t disk_index) {
  for (auto& [key, extent] : extents_) invalidate_copies(extent, disk_index);
  for (auto& [key, extent] : staged_extents_) invalidate_copies(extent, disk_index);
  compute_usage();
}

void ExtentTable::compute_usage() {
  usage_ = {};
  for (const auto& [key, extent] : extents_) {
    if (key.volume_id != kTableVolumeId) usage_.used_bytes += get_extent_size();
    if (extent.is_degraded()) usage_.degraded_bytes += get_extent_size();
  }
}

}  // namespace pairstore::in_place
