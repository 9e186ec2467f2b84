#pragma once

#include "base/task_set.h"
#include "store/map/block_map.h"

namespace pairstore {

// Serves host reads from the block map, a cache of data blocks, and the disks.
class BlockReader {
 public:
  BlockReader(PageStore& pages, uint64_t cache_size_bytes);

  // As Store::read_blocks(). Holds map until the last disk read has completed.
  void read_blocks(std::shared_ptr<const BlockMapState> map, BlockRange range,
                   MutableByteSpan destination, Callback<Status> on_complete);

  // As BlockCache::release_entries().
  Task<> release_cache(Clock& clock) { return cache_.release_entries(clock); }

 private:
  Task<> run_read(std::shared_ptr<const BlockMapState> map, BlockRange range,
                  MutableByteSpan destination, Callback<Status> on_complete);
  Task<Status> fill_destination(const BlockMapState& map, BlockRange range,
                                MutableByteSpan destination);
  // Returns false if the block is not cached, or its cached copy is damaged.
  bool copy_from_cache(BlockPointer pointer, std::byte* destination);
  void insert_into_cache(std::span<const BlockRead> reads);

  PageStore& pages_;
  size_t max_cached_blocks_;
  BlockCache<std::array<std::byte, kBlockSize>> cache_;
  TaskSet reads_;
};

}  // namespace pairstore
