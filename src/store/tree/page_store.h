#pragma once

#include "store/segments/block_cache.h"
#include "store/segments/segment_log.h"
#include "store/segments/time_slicer.h"
#include "store/tree/tree_page.h"

namespace pairstore {

using SharedPage = std::shared_ptr<const TreePage>;

// Low-priority pages are evicted first while they fill more than an eighth of the cache.
enum class CachePriority : uint8_t { kLow, kHigh };

// Reads, caches and appends immutable tree pages.
class PageStore {
 public:
  struct Counters {
    uint64_t read_pages = 0;
    uint64_t written_pages = 0;
  };

  // The pages that the current transaction wrote are held in addition to cache_size_bytes.
  PageStore(SegmentLog& log, TimeSlicer& slicer, uint64_t cache_size_bytes);

  [[nodiscard]] SegmentLog& get_log() const { return log_; }
  [[nodiscard]] TimeSlicer& get_slicer() const { return slicer_; }
  [[nodiscard]] const Counters& get_counters() const { return counters_; }

  // Returns null unless the page is in memory. The result is valid until the caller suspends.
  const TreePage* find_page(BlockAddress address, CachePriority priority);
  Task<Result<SharedPage>> load_page(BlockPointer pointer, CachePriority priority);

  Result<BlockPointer> write_page(SharedPage page, BlockTag tag, CachePriority priority);
  // The page stays readable through the committed root.
  void free_page(BlockAddress address);

  // Call once the transaction is committed and no read uses the previous root. When the task ends,
  // no read of a freed page is outstanding.
  Task<> finish_transaction();
  void roll_back();

  // Empties the cache at once. The task frees its memory in slices, and may outlive the store.
  Task<> release_cache(Clock& clock, CachePriority priority) {
    return get_cache(priority).release_entries(clock);
  }

 private:
  struct WrittenPage {
    SharedPage page;
    CachePriority priority;
  };

  BlockCache<SharedPage>& get_cache(CachePriority priority);
  const SharedPage* find_shared_page(BlockAddress address, CachePriority priority);
  void start_read(BlockPointer pointer, CachePriority priority);
  void insert_page(BlockAddress address, SharedPage page, CachePriority priority);

  SegmentLog& log_;
  TimeSlicer& slicer_;
  size_t max_cached_pages_;
  BlockCache<SharedPage> low_priority_pages_;
  BlockCache<SharedPage> high_priority_pages_;
  // Of this transaction. They are not readable from the disks yet, so they cannot be evicted.
  absl::btree_map<BlockAddress, WrittenPage> written_pages_;
  std::vector<BlockAddress> freed_addresses_;
  absl::btree_map<BlockAddress, std::vector<Callback<Result<SharedPage>>>> read_waiters_;
  Counters counters_;
};

}  // namespace pairstore
