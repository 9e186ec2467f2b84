#include "store/tree/page_store.h"

#include "base/test_hooks.h"

namespace pairstore {
namespace {

constexpr Duration kCacheUpdateCost(300);

Result<SharedPage> validate_page(SharedPage page, BlockAddress address) {
  if (uint64_t{page->child_count} + page->entry_count > kPageSlotCount ||
      (page->level == 0) != (page->child_count == 0)) {
    return make_error(ErrorCode::kCorruption,
                      "tree page {:#x} has level {}, {} children and {} entries", address,
                      page->level, page->child_count, page->entry_count);
  }
  return page;
}

}  // namespace

PageStore::PageStore(SegmentLog& log, TimeSlicer& slicer, uint64_t cache_size_bytes)
    : log_(log), slicer_(slicer), max_cached_pages_(cache_size_bytes / kCachedBlockSize) {}

BlockCache<SharedPage>& PageStore::get_cache(CachePriority priority) {
  return priority == CachePriority::kLow ? low_priority_pages_ : high_priority_pages_;
}

const SharedPage* PageStore::find_shared_page(BlockAddress address, CachePriority priority) {
  if (const SharedPage* page = get_cache(priority).find(address)) return page;
  const auto written = written_pages_.find(address);
  return written == written_pages_.end() ? nullptr : &written->second.page;
}

const TreePage* PageStore::find_page(BlockAddress address, CachePriority priority) {
  const SharedPage* page = find_shared_page(address, priority);
  return page ? page->get() : nullptr;
}

Task<Result<SharedPage>> PageStore::load_page(BlockPointer pointer, CachePriority priority) {
  if (const SharedPage* page = find_shared_page(pointer.address, priority)) co_return *page;
  Completion<Result<SharedPage>> completion;
  auto& waiters = read_waiters_[pointer.address];
  waiters.push_back(completion.make_callback());
  if (waiters.size() == 1) start_read(pointer, priority);
  co_return co_await completion;
}

void PageStore::start_read(BlockPointer pointer, CachePriority priority) {
  record_probe("store.page_read");
  ++counters_.read_pages;
  auto page = std::make_shared<TreePage>();
  const BlockRead read{pointer, reinterpret_cast<std::byte*>(page.get())};
  log_.get_array().read_blocks(std::span(&read, 1), [this, address = pointer.address, priority,
                                                     page](const Status& status) {
    const Result<SharedPage> result = status ? validate_page(page, address) : forward_error(status);
    if (result) insert_page(address, page, priority);
    auto waiters = read_waiters_.extract(address);
    for (auto& waiter : waiters.mapped()) waiter(result);
  });
}

void PageStore::insert_page(BlockAddress address, SharedPage page, CachePriority priority) {
  get_cache(priority).find_or_insert(address) = std::move(page);
  const size_t low_priority_count = low_priority_pages_.get_size();
  if (low_priority_count + high_priority_pages_.get_size() <= max_cached_pages_) return;
  const bool evicts_low_priority = low_priority_count > max_cached_pages_ / 8;
  (evicts_low_priority ? low_priority_pages_ : high_priority_pages_).evict_oldest();
}

Result<BlockPointer> PageStore::write_page(SharedPage page, BlockTag tag, CachePriority priority) {
  const BlockAppend block{view_struct_bytes(*page).data(), tag};
  std::vector<BlockPointer> pointers;
  const Status status = log_.append_blocks(LogStream::kMetadata, std::span(&block, 1), pointers);
  if (!status) return forward_error(status);
  ++counters_.written_pages;
  written_pages_.emplace(pointers.front().address, WrittenPage{std::move(page), priority});
  return pointers.front();
}

void PageStore::free_page(BlockAddress address) {
  PAIRSTORE_CHECK(log_.free_block(address));
  if (written_pages_.erase(address) == 0) freed_addresses_.push_back(address);
}

Task<> PageStore::finish_transaction() {
  for (const BlockAddress address : freed_addresses_) {
    if (const auto waiters = read_waiters_.find(address); waiters != read_waiters_.end()) {
      Completion<Result<SharedPage>> cancelled_read;
      waiters->second.push_back(cancelled_read.make_callback());
      co_await cancelled_read;
    }
    low_priority_pages_.erase(address);
    high_priority_pages_.erase(address);
    co_await slicer_.reserve_time(kCacheUpdateCost);
  }
  freed_addresses_.clear();
  while (!written_pages_.empty()) {
    auto& [address, written] = *written_pages_.begin();
    insert_page(address, std::move(written.page), written.priority);
    written_pages_.erase(written_pages_.begin());
    co_await slicer_.reserve_time(kCacheUpdateCost);
  }
}

void PageStore::roll_back() {
  written_pages_.clear();
  freed_addresses_.clear();
}

}  // namespace pairstore
