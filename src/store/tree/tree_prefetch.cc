#include "store/tree/tree_prefetch.h"

#include "base/test_hooks.h"
#include "store/tree/await_all.h"

namespace pairstore {
namespace {

// Bounds what slow disks must read after the deadline.
constexpr size_t kMaxPrefetchBatchSize = 128;

}  // namespace

Task<> prefetch_tree(Clock& clock, PageStore& pages, TreeOptions options, TreeRoot root,
                     size_t max_page_count, TimePoint deadline) {
  std::vector<BlockPointer> pointers;
  if (root.pointer.address != 0) pointers.push_back(root.pointer);
  for (uint32_t level = root.level; !pointers.empty() && pointers.size() <= max_page_count;
       --level) {
    max_page_count -= pointers.size();
    const std::vector<BlockPointer> level_pointers = std::exchange(pointers, {});
    for (std::span rest(level_pointers); !rest.empty();) {
      if (clock.get_time() >= deadline) co_return;
      std::vector<Task<Result<SharedPage>>> loads;
      for (; !rest.empty() && loads.size() < kMaxPrefetchBatchSize; rest = rest.subspan(1)) {
        record_probe("store.page_prefetched");
        loads.push_back(pages.load_page(rest.front(), options.get_cache_priority(level)));
      }
      const Task<Result<std::vector<SharedPage>>> batch = await_all(std::move(loads));
      const Result<std::vector<SharedPage>> loaded_pages = co_await batch;
      if (!loaded_pages) co_return;
      for (const SharedPage& page : *loaded_pages) {
        std::ranges::transform(page->get_children(), std::back_inserter(pointers),
                               &TreeEntry::get_pointer);
      }
    }
  }
}

}  // namespace pairstore
