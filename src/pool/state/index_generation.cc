#include "pool/state/index_generation.h"

#include <algorithm>
#include <bit>
#include <ranges>

#include "base/test_hooks.h"

namespace pairstore {
namespace {

uint64_t get_ring_offset(SectorRef ref) { return (ref - kFirstRingSector) * kRecordAlignment; }

}  // namespace

bool is_contiguous(const BlockRefs& refs) {
  return refs[0] >= kFirstRingSector &&
         std::ranges::adjacent_find(refs, [](SectorRef ref, SectorRef next_ref) {
           return next_ref != ref + kSectorRefStride;
         }) == refs.end();
}

SectorRef make_sector_ref(const JournalRing& ring, uint64_t journal_offset) {
  return kFirstRingSector +
         static_cast<SectorRef>(journal_offset % ring.get_capacity() / kRecordAlignment);
}

uint64_t get_journal_offset(const JournalRing& ring, SectorRef ref) {
  const uint64_t tail_offset = ring.get_tail().offset;
  const uint64_t offset = align_down(tail_offset, ring.get_capacity()) + get_ring_offset(ref);
  return offset >= tail_offset ? offset : offset + ring.get_capacity();
}

uint32_t get_data_checksum(const JournalRing& ring, SectorRef first_ref, size_t sector_count) {
  return ring.get_sector_range(get_ring_offset(first_ref), sector_count).crc;
}

const std::byte* get_sector_data(const JournalRing& ring, SectorRef ref) {
  return ring.get_contiguous_bytes(0, ring.get_capacity()).data() + get_ring_offset(ref);
}

void IndexGeneration::add_volume_operation(VolumeOperation operation) {
  volume_operations_.push_back(operation);
  operand_ids_.insert({operation.target_id, operation.source_id});
}

void IndexGeneration::add_sectors(VolumeId volume_id, uint64_t first_sector, uint64_t sector_count,
                                  SectorRef first_ref) {
  const SectorRef stride = first_ref == kZeroSector ? 0 : kSectorRefStride;
  const uint64_t end_sector = first_sector + sector_count;
  written_volume_ids_.insert(volume_id);
  SectorRef ref = first_ref;
  for (uint64_t sector = first_sector; sector < end_sector;) {
    const uint64_t block = sector / kSectorsPerBlock;
    const auto [entry, is_new] = blocks_.try_emplace(BlockKey{volume_id, block});
    if (is_new && ordered_volume_ids_.contains(volume_id)) add_to_group(entry->first);
    BlockRefs& refs = entry->second;
    const uint64_t block_end = std::min(end_sector, align_up(sector + 1, kSectorsPerBlock));
    for (; sector < block_end; ++sector, ref += stride) refs[sector % kSectorsPerBlock] = ref;
  }
}

void IndexGeneration::add_zeroes(VolumeId volume_id, uint64_t first_sector, uint64_t sector_count) {
  const uint64_t end_sector = first_sector + sector_count;
  has_zeroes_ = true;
  written_volume_ids_.insert(volume_id);
  const uint64_t aligned_begin = align_up(first_sector, kSectorsPerBlock);
  const uint64_t aligned_end = align_down(end_sector, kSectorsPerBlock);
  if (aligned_begin >= aligned_end) {
    add_sectors(volume_id, first_sector, sector_count, kZeroSector);
    return;
  }
  add_sectors(volume_id, first_sector, aligned_begin - first_sector, kZeroSector);
  add_zeroed_blocks(volume_id, aligned_begin / kSectorsPerBlock, aligned_end / kSectorsPerBlock);
  add_sectors(volume_id, aligned_end, end_sector - aligned_end, kZeroSector);
}

void IndexGeneration::resolve_block(VolumeId volume_id, uint64_t block_index,
                                    BlockRefs& refs) const {
  const BlockKey key{volume_id, block_index};
  if (const auto entry = blocks_.find(key); entry != blocks_.end()) {
    for (size_t index = 0; index < kSectorsPerBlock; ++index) {
      if (refs[index] == kAbsentSector) refs[index] = entry->second[index];
    }
  }
  if (is_zeroed(key)) std::ranges::replace(refs, kAbsentSector, kZeroSector);
}

bool IndexGeneration::has_only_zeroes(VolumeId volume_id, uint64_t block_index) const {
  const auto entry = blocks_.find({volume_id, block_index});
  return entry != blocks_.end() && std::ranges::max(entry->second) < kFirstRingSector;
}

void IndexGeneration::resolve_allocation(VolumeId volume_id, uint64_t first_block,
                                         std::span<Allocation> blocks) const {
  const uint64_t end_block = first_block + blocks.size();
  for (const uint64_t block : find_blocks(volume_id, first_block, end_block)) {
    if (has_only_zeroes(volume_id, block)) continue;
    std::ranges::replace(blocks.subspan(block - first_block, 1), Allocation::kUnknown,
                         Allocation::kData);
  }
  const auto ranges = std::ranges::subrange(zeroed_ranges_.lower_bound({volume_id, 0}),
                                            zeroed_ranges_.lower_bound({volume_id, end_block}));
  for (const auto& [key, range_end] : std::views::reverse(ranges)) {
    if (range_end <= first_block) break;
    const uint64_t begin = std::max(key.second, first_block);
    std::ranges::replace(
        blocks.subspan(begin - first_block, std::min(range_end, end_block) - begin),
        Allocation::kUnknown, Allocation::kHole);
  }
}

VolumeId IndexGeneration::get_source_volume(VolumeId volume_id) const {
  if (!has_operation_on_volume(volume_id)) return volume_id;
  for (const VolumeOperation& operation : std::views::reverse(volume_operations_)) {
    if (operation.target_id == volume_id) volume_id = operation.source_id;
  }
  return volume_id;
}

CheckpointBatch IndexGeneration::make_batch(const JournalRing& ring) const {
  CheckpointBatch batch{.volume_operations = volume_operations_};
  for (const auto& [key, end_block] : zeroed_ranges_) {
    batch.zeroed_ranges.push_back(
        {.volume_id = key.first, .first_block = key.second, .block_count = end_block - key.second});
  }
  batch.writes.reserve(blocks_.size());
  for (const auto& [key, refs] : blocks_) {
    BlockWrite& write = batch.writes.emplace_back(
        BlockWrite{.volume_id = key.first, .block_index = key.second, .data = nullptr});
    if (!is_contiguous(refs)) continue;
    write.data = get_sector_data(ring, refs[0]);
  }
  batch.find_checksum =
      [&ring, ring_data = get_sector_data(ring, kFirstRingSector)](const std::byte* data) {
        return ring.get_sector_range(data - ring_data, kSectorsPerBlock).crc;
      };
  return batch;
}

std::vector<uint64_t> IndexGeneration::find_blocks(VolumeId volume_id, uint64_t first_block,
                                                   uint64_t end_block) const {
  if (ordered_volume_ids_.insert(volume_id).second) {
    for (const auto& [key, refs] : blocks_) {
      if (key.first == volume_id) add_to_group(key);
    }
  }
  std::vector<uint64_t> found;
  const GroupKey end_key{volume_id, divide_rounding_up(end_block, kBlocksPerGroup)};
  for (auto group = group_masks_.lower_bound({volume_id, first_block / kBlocksPerGroup});
       group != group_masks_.end() && group->first < end_key; ++group) {
    for (uint64_t mask = group->second; mask != 0; mask &= mask - 1) {
      record_probe("index.block_visited");
      const uint64_t block = (group->first.second * kBlocksPerGroup) + std::countr_zero(mask);
      if (block >= first_block && block < end_block) found.push_back(block);
    }
  }
  return found;
}

void IndexGeneration::add_to_group(const BlockKey& key) const {
  group_masks_[{key.first, key.second / kBlocksPerGroup}] |= uint64_t{1}
                                                             << (key.second % kBlocksPerGroup);
}

void IndexGeneration::add_zeroed_blocks(VolumeId volume_id, uint64_t first_block,
                                        uint64_t end_block) {
  for (const uint64_t block : find_blocks(volume_id, first_block, end_block)) {
    blocks_.erase({volume_id, block});
    const auto group = group_masks_.find({volume_id, block / kBlocksPerGroup});
    group->second &= ~(uint64_t{1} << (block % kBlocksPerGroup));
    if (group->second == 0) group_masks_.erase(group);
  }

  // Absorb every range that overlaps or touches the new one, from the last to the first.
  auto next = zeroed_ranges_.upper_bound({volume_id, end_block});
  while (next != zeroed_ranges_.begin()) {
    const auto range = std::prev(next);
    if (range->first.first != volume_id || range->second < first_block) break;
    first_block = std::min(first_block, range->first.second);
    end_block = std::max(end_block, range->second);
    next = zeroed_ranges_.erase(range);
  }
  zeroed_ranges_[{volume_id, first_block}] = end_block;
}

bool IndexGeneration::is_zeroed(const BlockKey& key) const {
  const auto next = zeroed_ranges_.upper_bound(key);
  if (next == zeroed_ranges_.begin()) return false;
  const auto range = std::prev(next);
  return range->first.first == key.first && key.second < range->second;
}

}  // namespace pairstore
