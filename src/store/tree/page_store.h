#pragma once

#include "store/segments/block_cache.h"
#include "store/segments/segment_log.h"
#include "store/segments/time_slicer.h"
#include "store/tree/tree_page.h"

namespace pairstore {

class MapThreads;

using SharedPage = std::shared_ptr<const TreePage>;
using PageCache = BlockCache<SharedPage>;

// Reads, caches and appends immutable tree pages.
class PageStore {
 public:
  struct Counters {
    uint64_t read_pages = 0;
    uint64_t written_pages = 0;
    // They need an absent disk. To the callers of load_page(), they are unreadable like any other.
    uint64_t unavailable_pages = 0;
  };

  // The pages that the current transaction wrote are held in addition to the cache.
  PageStore(SegmentLog& log, TimeSlicer& slicer, PageCache& cache, MapThreads* threads = nullptr);
  // Only for get_blocks(), find_page() and load_page().
  PageStore(BlockSource& blocks, PageCache& cache);
  // For get_slicer() too.
  PageStore(BlockSource& blocks, TimeSlicer& slicer, PageCache& cache);

  [[nodiscard]] BlockSource& get_blocks() const { return blocks_; }
  [[nodiscard]] SegmentLog& get_log() const { return *log_; }
  [[nodiscard]] TimeSlicer& get_slicer() const { return *slicer_; }
  // Null if no other thread helps to update the trees.
  [[nodiscard]] MapThreads* get_threads() const { return threads_; }
  [[nodiscard]] const Counters& get_counters() const { return counters_; }

  // Returns null unless the page is in memory. The result is valid until the next call or until the
  // caller suspends.
  const TreePage* find_page(BlockAddress address, CachePriority priority);
  Task<Result<SharedPage>> load_page(BlockPointer pointer, CachePriority priority);

  // Keeps a page in memory until release_page(). Returns false if it is not in memory now.
  bool try_retain_page(BlockAddress address);
  void release_page(BlockAddress address) { retained_pages_.erase(address); }

  // With its checksum, the page is not read on this thread.
  Result<BlockPointer> write_page(SharedPage page, BlockTag tag, CachePriority priority,
                                  std::optional<uint32_t> checksum = std::nullopt);
  // The page stays readable through the committed root.
  void free_page(BlockAddress address);

  // Moves the transaction's pages to the cache. Call once they are flushed.
  Task<> cache_written_pages();
  // Ends the transaction, and returns the pages that it has freed.
  std::vector<BlockAddress> finish_transaction() { return std::exchange(freed_addresses_, {}); }
  // Call once that transaction is committed and no read uses the previous root. When the task ends,
  // no read of a freed page is outstanding.
  Task<> evict_pages(std::vector<BlockAddress> freed_addresses);
  void roll_back();

 private:
  struct WrittenPage {
    SharedPage page;
    CachePriority priority;
  };

  struct RecentPage {
    BlockAddress address = 0;
    SharedPage page;
  };

  SharedPage find_shared_page(BlockAddress address);
  void start_read(BlockPointer pointer, CachePriority priority);
  void insert_page(BlockAddress address, SharedPage page, CachePriority priority);

  BlockSource& blocks_;
  PageCache& cache_;
  SegmentLog* log_ = nullptr;
  TimeSlicer* slicer_ = nullptr;
  MapThreads* threads_ = nullptr;
  // Direct-mapped. Every lookup passes the top pages, whose locks and reference counts would move
  // between the threads' cores. The size is 0 or a power of two.
  std::vector<RecentPage> recent_pages_;
  SharedPage last_found_page_;
  // Of this transaction. They are not readable from the disks yet, so they cannot be evicted.
  absl::btree_map<BlockAddress, WrittenPage> written_pages_;
  absl::btree_map<BlockAddress, SharedPage> retained_pages_;
  std::vector<BlockAddress> freed_addresses_;
  absl::btree_map<BlockAddress, std::vector<Callback<Result<SharedPage>>>> read_waiters_;
  Counters counters_;
};

}  // namespace pairstore
