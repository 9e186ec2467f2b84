#pragma once

#include <list>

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
  using TaskList = std::list<Task<>>;

  Task<> run_read(TaskList::iterator task, std::shared_ptr<const BlockMapState> map,
                  BlockRange range, MutableByteSpan destination, Callback<Status> on_complete);
  Task<Status> fill_destination(const BlockMapState& map, BlockRange range,
                                MutableByteSpan destination);
  void insert_into_cache(std::span<const BlockRead> reads);

  PageStore& pages_;
  size_t max_cached_blocks_;
  BlockCache<std::array<std::byte, kBlockSize>> cache_;
  TaskList running_tasks_;
  TaskList finished_tasks_;  // A task cannot destroy itself, so the next read does.
};

}  // namespace pairstore
