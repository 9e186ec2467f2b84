// The part of BufferedTree that merges detached subtrees back.
#include "base/test_hooks.h"
#include "store/tree/await_all.h"
#include "store/tree/buffered_tree.h"

namespace pairstore {
namespace {

constexpr Duration kReattachedEntryCost(500);
// Reattachment ends after this many subtrees that it cannot merge. That bounds their number, which
// grows when a readable page is replaced with its children.
constexpr size_t kMaxSkippedSubtreeCount = 8192;

}  // namespace

bool BufferedTree::is_newest_detached(size_t index) const {
  const std::span<const DetachedSubtree> subtrees = state_.get_detached();
  return state_.find_detach_serial(subtrees[index].range) == subtrees[index].serial;
}

Task<bool> BufferedTree::can_reattach_page() const {
  const size_t count = state_.get_detached().size();
  for (size_t index = count - std::min(count, kMaxSkippedSubtreeCount); index < count; ++index) {
    if (!is_newest_detached(index)) continue;
    const TreeRoot root = state_.get_detached()[index].root;
    const Result<SharedPage> page = co_await pages_.load_page(root.pointer, CachePriority::kLow);
    if (page) co_return true;
  }
  co_return false;
}

Task<std::vector<KeyRange>> BufferedTree::reattach_pages(size_t page_limit,
                                                         std::function<bool(TreeKey)> is_obsolete) {
  std::vector<KeyRange> ranges;
  // From the last subtree to the first. A page's children replace it, and are visited next.
  for (size_t end = state_.get_detached().size(); end > 0 && ranges.size() < page_limit;) {
    const size_t index = end - 1;
    const size_t later_count = state_.get_detached().size() - end;
    if (later_count >= kMaxSkippedSubtreeCount) break;
    const KeyRange range = state_.get_detached()[index].range;
    bool is_reattached = is_newest_detached(index);
    if (is_reattached) is_reattached = co_await try_reattach_page(index, is_obsolete);
    if (is_reattached) ranges.push_back(range);
    end = is_reattached ? state_.get_detached().size() - later_count : index;
  }
  co_return ranges;
}

Task<bool> BufferedTree::try_reattach_page(size_t index,
                                           const std::function<bool(TreeKey)>& is_obsolete) {
  const DetachedSubtree subtree = state_.get_detached()[index];
  const Result<SharedPage> page = co_await pages_.load_page(
      subtree.root.pointer, options_.get_cache_priority(subtree.root.level));
  if (!page) co_return false;
  const EntrySpan entries = (*page)->get_entries();
  co_await pages_.get_slicer().reserve_time(kReattachedEntryCost * entries.size());
  std::vector<Task<Result<std::optional<TreeEntry>>>> lookups;
  for (const TreeEntry& entry : entries) {
    lookups.push_back(find_entry(entry.key, ScanDepth::kAttachedPages));
  }
  const auto newer_entries = co_await await_all(std::move(lookups));
  if (!newer_entries) co_return false;

  record_probe("store.page_reattached");
  for (size_t entry_index = 0; entry_index < entries.size(); ++entry_index) {
    merge_older_entry(entries[entry_index], (*newer_entries)[entry_index],
                      is_obsolete(entries[entry_index].key));
  }
  DetachedSubtrees children;
  for (const TreeEntry& child : (*page)->get_children()) {
    const TreeKey begin = children.empty() ? subtree.range.begin : child.key;
    if (!children.empty()) children.back().range.end = begin;
    children.push_back({{begin, subtree.range.end},
                        {child.get_pointer(), subtree.root.level - 1},
                        subtree.serial});
  }
  DetachedSubtrees subtrees = *state_.detached;
  subtrees.insert(subtrees.erase(subtrees.begin() + index), children.begin(), children.end());
  state_.set_detached(std::move(subtrees));
  pages_.free_page(subtree.root.pointer.address);
  co_return true;
}

void BufferedTree::merge_older_entry(TreeEntry older, const std::optional<TreeEntry>& newer,
                                     bool is_obsolete) {
  const bool is_combined = newer && options_.merge_rule == MergeRule::kBitwiseOr &&
                           !newer->is_tombstone() && !older.is_tombstone();
  if (!is_obsolete && (!newer || is_combined)) {
    put(older);
    return;
  }
  if (!older.is_tombstone()) on_replaced_(older);
  if (!newer) erase(older.key);
}

}  // namespace pairstore
