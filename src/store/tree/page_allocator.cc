#include "store/tree/page_allocator.h"

#include <mutex>

namespace pairstore {
namespace {

// More than a checkpoint of 8,192 random writes replaces. Further pages return to the heap.
constexpr size_t kMaxFreePageCount = 4096;

class FreePageList {
 public:
  FreePageList() { pages_.reserve(kMaxFreePageCount); }

  // Returns null if the list is empty.
  std::unique_ptr<TreePage> take_page() {
    const std::lock_guard lock(mutex_);
    if (pages_.empty()) return nullptr;
    std::unique_ptr<TreePage> page = std::move(pages_.back());
    pages_.pop_back();
    return page;
  }

  void add_page(std::unique_ptr<TreePage> page) {
    const std::lock_guard lock(mutex_);
    if (pages_.size() < kMaxFreePageCount) pages_.push_back(std::move(page));
  }

 private:
  std::mutex mutex_;
  std::vector<std::unique_ptr<TreePage>> pages_;
};

FreePageList& get_free_pages() {
  // It is never destroyed, because threads can free pages while the process exits.
  static auto* const pages = new FreePageList();
  return *pages;
}

}  // namespace

std::shared_ptr<TreePage> allocate_page() {
  std::unique_ptr<TreePage> page = get_free_pages().take_page();
  if (!page) page = std::make_unique_for_overwrite<TreePage>();
  return {page.release(),
          [](TreePage* unused) { get_free_pages().add_page(std::unique_ptr<TreePage>(unused)); }};
}

}  // namespace pairstore
