#pragma once

#include "store/interval_set.h"
#include "store/map/family_handle.h"
#include "store/map/family_index.h"
#include "store/map/location_entry.h"
#include "store/map/partial_blocks.h"
#include "store/tree/buffered_tree.h"

namespace pairstore {

// (chunk, layer, slot) -> mask. Every read and write consults it, so all of it should be cached.
inline constexpr TreeOptions kOwnershipTree{BlockKind::kOwnershipPage, MergeRule::kReplace,
                                            CachePriority::kHigh};
// (chunk, slot, block) -> pointer. Updates do not read the entries that they replace.
inline constexpr TreeOptions kLocationTree{BlockKind::kLocationPage, MergeRule::kReplace,
                                           CachePriority::kLow};
// 64 consecutive addresses -> mask of the data blocks whose location entry has been replaced.
inline constexpr TreeOptions kDeadBlockTree{BlockKind::kDeadBlockPage, MergeRule::kBitwiseOr,
                                            CachePriority::kLow};

// No segment has the addresses of these pointers. Only the first one is ever stored.
inline constexpr BlockPointer kDestroyedBlock{.address = 1};  // No copy of the contents exists.
inline constexpr BlockPointer kUnmappedBlock{.address = 2};   // A map page is unreadable.
inline constexpr BlockPointer kPartialBlock{.address = 3};    // See find_block_parts().

constexpr bool is_stored_block(BlockPointer pointer) {
  return get_segment_id(pointer.address) != 0;
}

// The removal of the entries of a family that has no volume left, and whose ownership entries are
// not all readable. It goes by the keys alone, where a sweep would need those entries.
struct FamilyPurge {
  uint64_t next_chunk = 0;
  bool counts_blocks = false;  // BlockMapState::used_blocks still includes the family's.
};

// The part of the block map that is in memory and in the manifest. A copy is a consistent view.
struct BlockMapState {
  TreeState ownership_tree;
  TreeState location_tree;
  TreeState dead_block_tree;
  uint64_t used_blocks = 0;  // The data blocks in the ownership tree.
  FamilyId next_family_id = 1;
  // A writer copies a family before its first change.
  absl::btree_map<FamilyId, FamilyHandle> families;
  FamilyIndex family_ids;                         // Lacks the volumes that were never written.
  absl::btree_map<FamilyId, FamilyPurge> purges;  // Of families that are not in `families`.
  PartialBlockTable partial_blocks;
  Slot slot_limit = 0;           // Above every slot that was ever allocated.
  Slot detached_slot_limit = 0;  // Above every slot in the detached ownership subtrees.
  uint64_t saved_bytes = 0;      // The sum of the families' CompressedSize::get_saved_bytes().

  [[nodiscard]] uint64_t get_used_bytes() const { return (used_blocks * kBlockSize) - saved_bytes; }
  [[nodiscard]] CompressedSize get_family_size(VolumeId volume_id) const;
  [[nodiscard]] uint64_t get_mapped_blocks(VolumeId volume_id) const;
  [[nodiscard]] bool has_sweep() const;
};

// Returns the min_birth for a ChunkOwnership of the chunk, after a scan of the ownership tree.
uint32_t find_min_birth(std::span<const ScanGap> gaps, ChunkId chunk);

// In the following functions, state must stay valid and unchanged until the task ends. They treat
// a block whose ownership entries are unreadable as data that is not shared.

// Returns the maximal runs of blocks in range that are not holes, in ascending order.
Task<std::vector<BlockRange>> find_mapped_ranges(PageStore& pages, const BlockMapState& state,
                                                 BlockRange range);

// See Store::compare_volumes().
Task<VolumeDifference> find_difference(PageStore& pages, const BlockMapState& state,
                                       BlockRange range, VolumeId base_id);

// Adds the blocks of a prefix of range that an unreadable map page makes unreadable to `blocks`.
// Returns the end of that prefix.
Task<uint64_t> find_unmapped_blocks(PageStore& pages, const BlockMapState& state, BlockRange range,
                                    IntervalSet& blocks);

}  // namespace pairstore
