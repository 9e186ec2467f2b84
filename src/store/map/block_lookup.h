// Finds the data blocks that a volume reads. state must stay valid and unchanged until a task ends.
#pragma once

#include "store/map/block_map.h"
#include "store/map/chunk_view_cache.h"

namespace pairstore {

// Returns a pointer for each block of range. The address of a hole is 0. The pointer can also be
// kDestroyedBlock, kUnmappedBlock or kPartialBlock. cache, unless null, belongs to state.
Task<std::vector<BlockPointer>> find_block_pointers(PageStore& pages, const BlockMapState& state,
                                                    BlockRange range, ChunkViewCache* cache);

// Does the same without a coroutine, into pointers, which are zero. Returns false if that needs a
// page that is not cached, or the family has many layers. Reuses the memory of entries.
bool try_find_block_pointers(PageStore& pages, const BlockMapState& state, BlockRange range,
                             ChunkViewCache* cache, EntryVector& entries,
                             std::span<BlockPointer> pointers);

// The sectors of a block that come from one place. The pointer is never kPartialBlock.
struct BlockPart {
  BlockPointer pointer;
  SectorMask sectors = kAllSectors;
};

// Returns parts that together have every sector of the block.
Task<std::vector<BlockPart>> find_block_parts(PageStore& pages, const BlockMapState& state,
                                              VolumeId volume_id, uint64_t block_index);

// Copies the sectors in the mask from one block to another.
inline void copy_sectors(SectorMask sectors, const std::byte* source, std::byte* destination) {
  for_each_bit(sectors, [&](uint32_t index) {
    std::memcpy(&destination[index * kSectorSize], &source[index * kSectorSize], kSectorSize);
  });
}

// Returns the location of one version: a data block, kDestroyedBlock or kUnmappedBlock.
Task<Location> find_location(const BufferedTree& locations, TreeKey key);

}  // namespace pairstore
