#include "store/tree/page_store.h"

#include "base/test_hooks.h"
#include "store/tree/page_allocator.h"

namespace pairstore {
namespace {

constexpr Duration kCacheUpdateCost(300);
constexpr size_t kPagesPerSlice = 32;
constexpr size_t kMaxRecentPageCount = 1024;
constexpr size_t kCachedPagesPerRecentPage = 64;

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

PageStore::PageStore(BlockSource& blocks, PageCache& cache)
    : blocks_(blocks),
      cache_(cache),
      recent_pages_(std::bit_floor(std::min(
          kMaxRecentPageCount, cache.get_max_entry_count() / kCachedPagesPerRecentPage))) {}

PageStore::PageStore(BlockSource& blocks, TimeSlicer& slicer, PageCache& cache)
    : PageStore(blocks, cache) {
  slicer_ = &slicer;
}

PageStore::PageStore(SegmentLog& log, TimeSlicer& slicer, PageCache& cache, MapThreads* threads)
    : PageStore(log.get_array(), slicer, cache) {
  log_ = &log;
  threads_ = threads;
}

const TreePage* PageStore::find_page(BlockAddress address, CachePriority priority) {
  if (priority == CachePriority::kLow || recent_pages_.empty()) {
    last_found_page_ = find_shared_page(address);
    return last_found_page_.get();
  }
  RecentPage& recent = recent_pages_[address & (recent_pages_.size() - 1)];
  if (recent.address != address || !recent.page) recent = {address, find_shared_page(address)};
  return recent.page.get();
}

SharedPage PageStore::find_shared_page(BlockAddress address) {
  SharedPage page;
  if (cache_.visit_entry(address, [&page](const SharedPage& cached) { page = cached; }))
    return page;
  if (const auto retained = retained_pages_.find(address); retained != retained_pages_.end()) {
    return retained->second;
  }
  if (!recent_pages_.empty()) {
    const RecentPage& recent = recent_pages_[address & (recent_pages_.size() - 1)];
    if (recent.address == address && recent.page) return recent.page;
  }
  const auto written = written_pages_.find(address);
  return written == written_pages_.end() ? nullptr : written->second.page;
}

bool PageStore::try_retain_page(BlockAddress address) {
  SharedPage page = find_shared_page(address);
  if (!page) return false;
  retained_pages_[address] = std::move(page);
  return true;
}

Task<Result<SharedPage>> PageStore::load_page(BlockPointer pointer, CachePriority priority) {
  if (SharedPage page = find_shared_page(pointer.address)) co_return page;
  Completion<Result<SharedPage>> completion;
  auto& waiters = read_waiters_[pointer.address];
  waiters.push_back(completion.make_callback());
  if (waiters.size() == 1) start_read(pointer, priority);
  co_return co_await completion;
}

void PageStore::start_read(BlockPointer pointer, CachePriority priority) {
  record_probe("store.page_read");
  ++counters_.read_pages;
  auto page = allocate_page();
  const BlockRead read{pointer, reinterpret_cast<std::byte*>(page.get())};
  blocks_.read_blocks(
      std::span(&read, 1), [this, address = pointer.address, priority, page](const Status& status) {
        Result<SharedPage> result = status ? validate_page(page, address) : forward_error(status);
        if (result) {
          insert_page(address, page, priority);
        } else if (result.error().code == ErrorCode::kUnavailable) {
          ++counters_.unavailable_pages;
          result.error().code = ErrorCode::kCorruption;
        }
        auto waiters = read_waiters_.extract(address);
        for (auto& waiter : waiters.mapped()) waiter(result);
      });
}

void PageStore::insert_page(BlockAddress address, SharedPage page, CachePriority priority) {
  cache_.insert_entry(address, priority, [&page](SharedPage& cached) { cached = std::move(page); });
}

Result<BlockPointer> PageStore::write_page(SharedPage page, BlockTag tag, CachePriority priority,
                                           std::optional<uint32_t> checksum) {
  const std::shared_ptr<const void> owner = page;
  const BlockAppend block{view_struct_bytes(*page).data(), tag, checksum,
                          /*is_borrowed=*/checksum.has_value(), &owner};
  std::vector<BlockPointer> pointers;
  const Status status = log_->append_blocks(LogStream::kMetadata, std::span(&block, 1), pointers);
  if (!status) return forward_error(status);
  ++counters_.written_pages;
  written_pages_.emplace_hint(written_pages_.end(), pointers.front().address,
                              WrittenPage{std::move(page), priority});
  return pointers.front();
}

void PageStore::free_page(BlockAddress address) {
  PAIRSTORE_CHECK(log_->free_block(address));
  if (written_pages_.erase(address) == 0) freed_addresses_.push_back(address);
}

Task<> PageStore::evict_pages(std::vector<BlockAddress> freed_addresses) {
  size_t count = 0;
  for (const BlockAddress address : freed_addresses) {
    if (const auto waiters = read_waiters_.find(address); waiters != read_waiters_.end()) {
      Completion<Result<SharedPage>> cancelled_read;
      waiters->second.push_back(cancelled_read.make_callback());
      co_await cancelled_read;
    }
    cache_.erase_entry(address);
    if (++count % kPagesPerSlice == 0)
      co_await slicer_->reserve_time(kPagesPerSlice * kCacheUpdateCost);
  }
}

Task<> PageStore::cache_written_pages() {
  while (!written_pages_.empty()) {
    auto entry = written_pages_.begin();
    for (size_t count = 0; count < kPagesPerSlice && entry != written_pages_.end();
         ++count, ++entry) {
      insert_page(entry->first, std::move(entry->second.page), entry->second.priority);
    }
    written_pages_.erase(written_pages_.begin(), entry);
    co_await slicer_->reserve_time(kPagesPerSlice * kCacheUpdateCost);
  }
}

void PageStore::roll_back() {
  written_pages_.clear();
  freed_addresses_.clear();
}

}  // namespace pairstore
