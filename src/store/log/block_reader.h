#pragma once

#include "base/task_set.h"
#include "store/map/block_lookup.h"

namespace pairstore {

// Serves host reads from the block map, a cache of data blocks, and the disks.
class BlockReader {
 public:
  using FailureHandler = std::function<void(FamilyId, BlockInterval)>;

  // on_failure receives the blocks of each read that fails.
  BlockReader(PageStore& pages, uint64_t cache_size_bytes, FailureHandler on_failure);

  // Implements Store::read_sectors(). Holds map, the last confirmed one, until the read ends.
  void read_sectors(std::shared_ptr<const BlockMapState> map, BlockRange range,
                    SectorMasks unneeded_sectors, MutableByteSpan destination,
                    Callback<Status> on_complete);
  // Reads switch to a map that differs from the previous one in these chunks.
  void handle_confirmation(std::span<const ChangedChunks> changes) {
    views_.apply_checkpoint(changes);
  }

  // Empties the cache at once. The task frees its memory in slices, and may outlive the reader.
  Task<> release_cache(Clock& clock) { return cache_.release_entries(clock); }

 private:
  Task<> run_read(std::shared_ptr<const BlockMapState> map, BlockRange range,
                  SectorMasks unneeded_sectors, MutableByteSpan destination,
                  Callback<Status> on_complete);
  Task<Status> fill_destination(const BlockMapState& map, BlockRange range,
                                const SectorMasks& unneeded_sectors, MutableByteSpan destination);
  Task<Status> read_partial_block(const BlockMapState& map, VolumeId volume_id,
                                  uint64_t block_index, SectorMask sectors, std::byte* destination);
  // Returns false if the block is not cached, or its cached copy is damaged.
  bool copy_from_cache(BlockPointer pointer, std::byte* destination);
  void insert_into_cache(std::span<const BlockRead> reads);

  PageStore& pages_;
  size_t max_cached_blocks_;
  BlockCache<std::array<std::byte, kBlockSize>> cache_;
  ChunkViewCache views_;
  FailureHandler on_failure_;
  TaskSet reads_;
};

}  // namespace pairstore
