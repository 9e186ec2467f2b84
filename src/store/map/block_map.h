#pragma once

#include "store/map/chunk_ownership.h"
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

// The location of a block whose contents are lost. No segment has this address.
inline constexpr BlockPointer kUnreadableBlock{.address = 1};

// The part of the block map that is in memory and in the manifest. A copy is a consistent view.
struct BlockMapState {
  TreeRoot ownership_root;
  TreeRoot location_root;
  TreeRoot dead_block_root;
  uint64_t used_blocks = 0;  // The data blocks in the ownership tree.
  FamilyId next_family_id = 1;
  // A writer copies a family before its first change.
  absl::btree_map<FamilyId, std::shared_ptr<const VolumeFamily>> families;
  absl::btree_map<VolumeId, FamilyId> family_ids;  // Lacks the volumes that were never written.

  [[nodiscard]] uint64_t get_mapped_blocks(VolumeId volume_id) const;
  [[nodiscard]] bool has_sweep() const;
};

// In these functions, state must stay valid and unchanged until the task ends.

// Returns a pointer for each block of range. The address of a hole is 0.
Task<Result<std::vector<BlockPointer>>> find_block_pointers(PageStore& pages,
                                                            const BlockMapState& state,
                                                            BlockRange range);

// Returns the maximal runs of blocks in range that are not holes, in ascending order.
Task<Result<std::vector<BlockRange>>> find_mapped_ranges(PageStore& pages,
                                                         const BlockMapState& state,
                                                         BlockRange range);

// See Store::compare_volumes().
Task<Result<VolumeDifference>> find_difference(PageStore& pages, const BlockMapState& state,
                                               BlockRange range, VolumeId base_id);

}  // namespace pairstore
