// The keys of the block map's three trees. docs/formats/store.md describes their values.
#pragma once

#include <algorithm>

#include "store/map/fragment.h"
#include "store/map/volume_family.h"

namespace pairstore {

using FamilyId = uint32_t;  // Never reused.

// Distinguishes the versions that a family stores of one block. A version keeps its slot when it
// moves to another layer, so that its location entry and its tag on the disks stay valid.
using Slot = uint16_t;
inline constexpr Slot kHoleSlot = 0xFFFF;  // The version is all zeros and has no location.
// Below kHoleSlot, and never allocated. See PartialBlock.
inline constexpr Slot kUnresolvedSlot = 0xFFFE;

// One bit for each block of a chunk.
using BlockMask = uint64_t;
inline constexpr uint64_t kBlocksPerChunk = 64;
inline constexpr uint64_t kMaxChunkCount = kMaxVolumeSize / kBlockSize / kBlocksPerChunk;
static_assert(kMaxChunkCount <= uint64_t{1} << 32);

constexpr BlockMask get_block_bit(uint64_t block_index) {
  return BlockMask{1} << (block_index % kBlocksPerChunk);
}

constexpr BlockInterval get_block_interval(BlockRange range) {
  return {range.first_block, range.first_block + range.block_count};
}

// Returns the blocks of the chunk that are in the interval.
constexpr BlockMask get_interval_mask(BlockInterval interval, uint64_t chunk_index) {
  const uint64_t begin = std::max(interval.begin, chunk_index * kBlocksPerChunk);
  const uint64_t end = std::min(interval.end, (chunk_index + 1) * kBlocksPerChunk);
  if (begin >= end) return 0;
  return ~BlockMask{0} >> (kBlocksPerChunk - (end - begin)) << (begin % kBlocksPerChunk);
}

// Calls visitor with the index of each set bit, in ascending order.
template <typename Visitor>
void for_each_bit(BlockMask mask, Visitor visitor) {
  for (; mask != 0; mask &= mask - 1) visitor(static_cast<uint32_t>(std::countr_zero(mask)));
}

// Calls visitor with the blocks of each maximal run of set bits, in ascending order.
template <typename Visitor>
void for_each_run(uint64_t chunk_index, BlockMask mask, Visitor visitor) {
  while (mask != 0) {
    const int first_bit = std::countr_zero(mask);
    const uint64_t begin = (chunk_index * kBlocksPerChunk) + first_bit;
    const BlockInterval run{begin, begin + std::countr_one(mask >> first_bit)};
    mask &= ~get_interval_mask(run, chunk_index);
    visitor(run);
  }
}

// Returns a key of the group with the given 64-bit number.
constexpr TreeKey make_group_key(uint64_t group, uint32_t index = 0) {
  return {static_cast<uint32_t>(group >> 32), static_cast<uint32_t>(group), index};
}

// In the ownership and location trees, each chunk of a family is a group.
struct ChunkId {
  FamilyId family_id;
  uint64_t chunk_index;

  [[nodiscard]] constexpr TreeKey get_key(uint32_t index = 0) const {
    return make_group_key((uint64_t{family_id} << 32) + chunk_index, index);
  }
  [[nodiscard]] constexpr KeyRange get_key_range() const {
    return {get_key(), get_key(TreeKey::kEnd)};
  }
  [[nodiscard]] constexpr TreeKey get_ownership_key(LayerId layer_id, Slot slot) const {
    return get_key((uint32_t{layer_id} << 16) | slot);
  }
  [[nodiscard]] constexpr TreeKey get_location_key(Slot slot, uint32_t bit_index) const {
    return get_key((slot * kBlocksPerChunk) + bit_index);
  }
};

constexpr ChunkId get_key_chunk(TreeKey key) { return {key.high, key.low}; }
constexpr LayerId get_ownership_layer_id(TreeKey key) { return key.index >> 16; }
constexpr Slot get_ownership_slot(TreeKey key) { return key.index & 0xFFFF; }
constexpr Slot get_location_slot(TreeKey key) { return key.index / kBlocksPerChunk; }
// Returns the location key of another version of the same block.
constexpr TreeKey replace_location_slot(TreeKey key, Slot slot) {
  return get_key_chunk(key).get_location_key(slot, key.index % kBlocksPerChunk);
}
constexpr uint64_t get_location_block_index(TreeKey key) {
  return (key.low * kBlocksPerChunk) + (key.index % kBlocksPerChunk);
}

// Returns the keys of the chunks that overlap blocks.
constexpr KeyRange get_chunk_key_range(FamilyId family_id, BlockInterval blocks) {
  return {ChunkId{family_id, blocks.begin / kBlocksPerChunk}.get_key(),
          ChunkId{family_id, divide_rounding_up(blocks.end, kBlocksPerChunk)}.get_key()};
}

constexpr KeyRange get_family_key_range(FamilyId family_id, uint64_t first_chunk = 0) {
  return {ChunkId{family_id, first_chunk}.get_key(), ChunkId{family_id + 1, 0}.get_key()};
}

// Returns the blocks of the family's chunks that overlap keys.
constexpr BlockInterval get_key_range_blocks(FamilyId family_id, KeyRange keys) {
  const KeyRange family_keys = get_family_key_range(family_id);
  if (keys.end <= family_keys.begin || keys.begin >= family_keys.end) return {};
  const uint64_t first_chunk = keys.begin < family_keys.begin ? 0 : keys.begin.low;
  const uint64_t end_chunk = keys.end >= family_keys.end
                                 ? kMaxChunkCount
                                 : uint64_t{keys.end.low} + (keys.end.index == 0 ? 0 : 1);
  return {first_chunk * kBlocksPerChunk, end_chunk * kBlocksPerChunk};
}

// Removes and returns the entries of the first chunk of a sorted, non-empty sequence.
inline EntrySpan consume_chunk_entries(EntrySpan& entries) {
  const EntrySpan first = select_entries(entries, get_key_chunk(entries[0].key).get_key_range());
  entries = entries.subspan(first.size());
  return first;
}

constexpr TreeKey get_dead_block_key(BlockAddress address) {
  return make_group_key(address / kBlocksPerChunk);
}

constexpr KeyRange get_dead_block_keys(SegmentId segment_id) {
  return {get_dead_block_key(make_block_address(segment_id, 0)),
          get_dead_block_key(make_block_address(segment_id + 1, 0))};
}

// Returns the entry of the dead block tree that marks only this block or fragment. Fragments of 2^n
// or more granules never start in the same aligned 2^n, so the entries of large ones are few.
inline TreeEntry make_dead_mark(BlockPointer pointer) {
  const BlockAddress address = get_cell_address(pointer);
  TreeEntry mark{.key = get_dead_block_key(address), .value = get_block_bit(address)};
  if (is_fragment(pointer)) {
    const Fragment fragment = decode_fragment(pointer);
    mark.key.index = (std::bit_ceil(kGranulesPerCell) + fragment.first_granule) /
                     std::bit_floor(fragment.granule_count);
  }
  return mark;
}

// entries are those of the dead block tree in a range that covers the block.
inline bool is_marked_dead(EntrySpan entries, BlockPointer pointer) {
  const TreeEntry mark = make_dead_mark(pointer);
  const EntrySpan found = select_entries(entries, {mark.key, mark.key.get_successor()});
  return !found.empty() && (found.front().value & mark.value) != 0;
}

}  // namespace pairstore
