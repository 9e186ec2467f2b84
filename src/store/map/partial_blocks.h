#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "store/map/chunk_ownership.h"

namespace pairstore {

// A version of a block whose data block holds only some of its sectors.
struct PartialBlock {
  SectorMask inherited_sectors = 0;  // They are those of the base, which was unreadable.
  SectorMask lost_sectors = 0;
  // The base is another version of the block, or zeros for kHoleSlot. For kUnresolvedSlot, it is
  // what the layers that were born before base_birth_limit show: their entries were unreadable.
  Slot base_slot = kHoleSlot;
  uint32_t base_birth_limit = 0;

  [[nodiscard]] bool has_stored_base() const { return base_slot < kUnresolvedSlot; }
};

// A write whose sectors are all lost stores kDestroyedBlock instead of a partial block.
inline bool is_partial_write(const BlockWrite& write) {
  return (write.inherited_sectors | write.lost_sectors) != 0 && write.lost_sectors != kAllSectors;
}

// Both members are empty unless a read has failed. Their keys are those of the location tree.
struct PartialBlockTable {
  absl::btree_map<TreeKey, PartialBlock> blocks;
  // Versions that no layer owns any more. They keep their location entries while they are a base.
  absl::btree_set<TreeKey> retained_keys;

  // Returns null if the version is complete.
  [[nodiscard]] const PartialBlock* find_block(TreeKey key) const;
  [[nodiscard]] bool has_blocks_in(KeyRange keys) const;
  // Returns the bases and the retained versions in the chunk.
  [[nodiscard]] OwnedBlocksList list_reserved_slots(ChunkId chunk) const;

  // Replaces the kUnresolvedSlot bases in the chunk, as far as ownership knows them. Call it before
  // ChunkOwnership::update(), which can drop or move a base.
  void resolve_bases(ChunkId chunk, const ChunkOwnership& ownership);
  // Removes and returns the retained keys that are no longer a base.
  std::vector<TreeKey> release_unused_bases();
  void erase_range(KeyRange keys);
};

}  // namespace pairstore
