#include "store/tree/buffered_tree.h"

#include <absl/container/inlined_vector.h>

#include <ranges>

#include "base/test_hooks.h"
#include "store/tree/tree_updater.h"

namespace pairstore {
namespace {

// Bounds the time of one merge, and the pages that are read concurrently.
constexpr size_t kMaxUpdatesPerPass = 4096;
// The threads wait for each other at the end of a pass.
constexpr size_t kMaxUpdatesPerParallelPass = 16384;
constexpr size_t kMaxRelocationsPerPass = 256;
constexpr Duration kUpdateCopyCost(10);
// In UnreadablePages, it stands for more pages than can be detached one by one.
constexpr TreeKey kWholeTreeKey = KeyRange().end;

}  // namespace

void BufferedTree::merge_older_entries(EntryVector& entries, EntrySpan older) const {
  if (older.empty()) return;
  if (entries.empty()) {
    entries.assign(older.begin(), older.end());
    return;
  }
  entries = merge_entries(entries, older, options_.merge_rule, [](const TreeEntry&) {});
}

void BufferedTree::search_page(PathSearch& search, const TreePage& page) const {
  search.page = {};
  if (page.level > 0) {
    const EntrySpan children = page.get_children();
    const size_t index = find_child_index(children, search.range.begin);
    search.page = {children[index].get_pointer(), page.level - 1};
    if (index + 1 < children.size() && children[index + 1].key < search.range.end) {
      search.range.end = children[index + 1].key;
      search.entries.resize(select_entries(search.entries, search.range).size());
    }
  }
  merge_older_entries(search.entries, select_entries(page.get_entries(), search.range));
}

bool BufferedTree::search_cached_pages(PathSearch& search, uint32_t min_level,
                                       BlockAddress stop_address, bool stops_at_entry) const {
  while (search.page.pointer.address != 0 && search.page.pointer.address != stop_address &&
         search.page.level >= min_level && (!stops_at_entry || search.entries.empty())) {
    const TreePage* page = pages_.find_page(search.page.pointer.address,
                                            options_.get_cache_priority(search.page.level));
    if (page == nullptr) return false;
    search_page(search, *page);
  }
  return true;
}

Task<Status> BufferedTree::search_path(PathSearch& search, uint32_t min_level,
                                       BlockAddress stop_address, bool stops_at_entry) const {
  while (!search_cached_pages(search, min_level, stop_address, stops_at_entry)) {
    const Result<SharedPage> page = co_await pages_.load_page(
        search.page.pointer, options_.get_cache_priority(search.page.level));
    if (!page) co_return forward_error(page);
    search_page(search, **page);
  }
  co_return Status();
}

EntryVector BufferedTree::get_pending_updates(KeyRange& range) const {
  EntryVector entries;
  for (auto update = pending_updates_.lower_bound(range.begin);
       update != pending_updates_.end() && update->first < range.end; ++update) {
    if (entries.size() == kPageSlotCount) {
      range.end = update->first;
      break;
    }
    entries.push_back({update->first, update->second.checksum, update->second.value});
  }
  return entries;
}

void BufferedTree::merge_pending_updates(PathSearch& search) const {
  if (EntryVector updates = get_pending_updates(search.range); !updates.empty()) {
    merge_older_entries(updates, select_entries(search.entries, search.range));
    search.entries = std::move(updates);
  }
}

void BufferedTree::record_unreadable_page(const PathSearch& search) const {
  if (unreadable_pages_ == nullptr) return;
  uint32_t& level =
      unreadable_pages_->try_emplace(search.range.begin, search.page.level).first->second;
  level = std::min(level, search.page.level);
}

Task<uint32_t> BufferedTree::search_detached(PathSearch& search, ScanDepth depth,
                                             Status& status) const {
  for (const DetachedSubtree& subtree : std::views::reverse(state_.get_detached())) {
    if (!subtree.range.overlaps(search.range)) continue;
    const bool has_first_key = subtree.range.contains(search.range.begin);
    search.range.end =
        has_first_key ? std::min(search.range.end, subtree.range.end) : subtree.range.begin;
    search.entries.resize(select_entries(search.entries, search.range).size());
    if (!has_first_key) continue;
    if (depth == ScanDepth::kAttachedPages) co_return subtree.serial;
    search.page = subtree.root;
    const Status search_status = co_await search_path(search, 0);
    if (search_status) continue;
    status = search_status;
    co_return subtree.serial;
  }
  co_return 0;
}

Task<Result<EntryVector>> BufferedTree::scan(KeyRange range, size_t entry_limit) const {
  PartialScan scanned = co_await scan_readable(range, entry_limit);
  if (!scanned.status) co_return forward_error(scanned.status);
  co_return std::move(scanned.entries);
}

Task<BufferedTree::PartialScan> BufferedTree::scan_readable(KeyRange range, size_t entry_limit,
                                                            ScanDepth depth) const {
  PartialScan scanned;
  EntryVector& entries = scanned.entries;
  while (range.begin < range.end) {
    PathSearch search{.range = range, .page = state_.root};
    Status status;
    if (!search_cached_pages(search, 0)) status = co_await search_path(search, 0);
    uint32_t gap_serial = 0;
    if (!status) {
      record_unreadable_page(search);
      scanned.status = status;
      gap_serial = ScanGap::kAttached;
    } else if (state_.detached) {
      gap_serial = co_await search_detached(search, depth, scanned.status);
    }
    merge_pending_updates(search);
    if (gap_serial != 0) scanned.gaps.push_back({search.range, gap_serial});
    remove_tombstones(search.entries);
    if (entries.empty()) {
      entries = std::move(search.entries);
    } else {
      entries.insert(entries.end(), search.entries.begin(), search.entries.end());
    }
    if (entries.size() >= entry_limit) {
      range.end = std::min(range.end, entries[entry_limit - 1].key.get_group_end());
      entries.resize(std::ranges::lower_bound(entries, range.end, {}, &TreeEntry::key) -
                     entries.begin());
    }
    range.begin = search.range.end;
  }
  co_return scanned;
}

bool BufferedTree::try_scan_cached(KeyRange range, EntryVector& entries) const {
  entries.clear();
  if (state_.detached) return false;
  while (range.begin < range.end) {
    PathSearch search{.range = range, .page = state_.root};
    if (entries.empty()) search.entries.swap(entries);
    if (!search_cached_pages(search, 0)) return false;
    merge_pending_updates(search);
    if (entries.empty()) {
      entries.swap(search.entries);
    } else {
      entries.insert(entries.end(), search.entries.begin(), search.entries.end());
    }
    range.begin = search.range.end;
  }
  remove_tombstones(entries);
  return true;
}

Task<Result<BufferedTree::LeafScan>> BufferedTree::scan_first_leaf(KeyRange range,
                                                                   uint32_t min_stamp) const {
  PathSearch search{.range = range, .page = state_.root};
  while (search.page.pointer.address != 0) {
    const Result<SharedPage> page = co_await pages_.load_page(
        search.page.pointer, options_.get_cache_priority(search.page.level));
    if (!page) co_return forward_error(page);
    if ((*page)->stamp < min_stamp) break;
    search_page(search, **page);
  }
  remove_tombstones(search.entries);
  co_return LeafScan{std::move(search.entries), search.range.end};
}

Task<Result<std::optional<TreeEntry>>> BufferedTree::search_key(TreeKey key, ScanDepth depth,
                                                                uint32_t min_oldest_level) const {
  absl::InlinedVector<TreeRoot, 2> roots{state_.root};
  for (const DetachedSubtree& subtree : std::views::reverse(state_.get_detached())) {
    if (depth == ScanDepth::kAllPages && subtree.range.contains(key)) roots.push_back(subtree.root);
  }
  KeyRange range{key, key.get_successor()};
  PathSearch search{range, get_pending_updates(range)};
  for (size_t index = 0; index < roots.size(); ++index) {
    search.page = roots[index];
    const uint32_t min_level = index + 1 == roots.size() ? min_oldest_level : 0;
    const Status status = co_await search_path(search, min_level, 0, /*stops_at_entry=*/true);
    if (!status && index == 0) record_unreadable_page(search);
    if (!status) co_return forward_error(status);
  }
  if (search.entries.empty()) co_return std::nullopt;
  co_return search.entries.front();
}

Task<Result<std::optional<TreeEntry>>> BufferedTree::find_entry(TreeKey key,
                                                                ScanDepth depth) const {
  return search_key(key, depth, 0);
}

Task<Result<std::optional<TreeEntry>>> BufferedTree::find_buffered_entry(TreeKey key) const {
  return search_key(key, ScanDepth::kAllPages, 1);
}

bool BufferedTree::try_find_buffered_entry(TreeKey key, std::optional<TreeEntry>& entry) const {
  KeyRange range{key, key.get_successor()};
  PathSearch search{range, get_pending_updates(range), state_.root};
  if (state_.detached || !search_cached_pages(search, 1, 0, /*stops_at_entry=*/true)) return false;
  entry = search.entries.empty() ? std::nullopt : std::optional(search.entries.front());
  return true;
}

Task<Status> BufferedTree::visit_pages(PageVisitor visitor) const {
  std::vector<TreeRoot> stack;
  if (state_.root.pointer.address != 0) stack.push_back(state_.root);
  for (const DetachedSubtree& subtree : state_.get_detached()) stack.push_back(subtree.root);
  while (!stack.empty()) {
    const TreeRoot next = stack.back();
    stack.pop_back();
    const Result<SharedPage> page =
        co_await pages_.load_page(next.pointer, options_.get_cache_priority(next.level));
    if (!page) co_return forward_error(page);
    visitor(next.pointer.address, **page);
    for (const TreeEntry& child : (*page)->get_children()) {
      stack.push_back({child.get_pointer(), next.level - 1});
    }
  }
  co_return Status();
}

Task<BufferedTree::PageListing> BufferedTree::list_pages_at(TreeKey key) const {
  PageListing listing;
  PathSearch search{.range = {.begin = key}, .page = state_.root};
  while (search.page.pointer.address != 0) {
    listing.pages.push_back({search.page.pointer, make_block_tag(options_.page_kind, key)});
    if (search.page.level == 0) break;
    const Result<SharedPage> page = co_await pages_.load_page(
        search.page.pointer, options_.get_cache_priority(search.page.level));
    if (!page) break;
    if (search.page.level == 1) {
      for (const TreeEntry& leaf : (*page)->get_children()) {
        listing.pages.push_back({leaf.get_pointer(), make_block_tag(options_.page_kind, leaf.key)});
      }
      break;
    }
    search_page(search, **page);
  }
  listing.end = search.range.end;
  co_return listing;
}

void BufferedTree::put(TreeEntry entry) {
  // The hint makes ascending keys, the common case, cheap.
  PendingValue& pending = pending_updates_.try_emplace(pending_updates_.end(), entry.key)->second;
  entry = combine_entries(entry, {entry.key, pending.checksum, pending.value}, options_.merge_rule,
                          on_replaced_);
  pending = {entry.checksum, entry.value};
}

Task<Result<bool>> BufferedTree::relocate_page(TaggedBlock page) {
  const TreeKey key = get_tag_key(page.tag);
  PathSearch search{.range = {key, key}, .page = state_.root};
  const Status status = co_await search_path(search, 1, page.pointer.address);
  if (!status) {
    record_unreadable_page(search);
    co_return forward_error(status);
  }
  if (search.page.pointer.address != page.pointer.address) co_return false;
  uint32_t& level = pending_relocations_.try_emplace(key, search.page.level).first->second;
  level = std::min(level, search.page.level);
  co_return true;
}

void BufferedTree::relocate_unreadable_pages() {
  pending_relocations_.insert(unreadable_pages_->begin(), unreadable_pages_->end());
}

Task<Status> BufferedTree::flush(TreeShape shape, DetachPolicy detach_policy) {
  if (pending_relocations_.contains(kWholeTreeKey)) {
    pending_relocations_.clear();
    if (state_.root.pointer.address != 0) {
      record_probe("store.tree_detached");
      state_.add_detached({.end = detach_policy.key_limit}, std::exchange(state_.root, {}));
    }
  }
  TreeUpdater updater(pages_, options_, shape, detach_policy, state_, on_replaced_);
  TimeSlicer& slicer = pages_.get_slicer();
  const size_t max_update_count =
      pages_.get_threads() != nullptr ? kMaxUpdatesPerParallelPass : kMaxUpdatesPerPass;
  while (!pending_updates_.empty() || !pending_relocations_.empty()) {
    EntryVector updates;
    updates.reserve(std::min(max_update_count, pending_updates_.size()));
    auto update = pending_updates_.begin();
    for (; update != pending_updates_.end() && updates.size() < max_update_count; ++update) {
      updates.push_back({update->first, update->second.checksum, update->second.value});
    }
    const TreeKey end = update == pending_updates_.end() ? KeyRange().end : update->first;
    pending_updates_.erase(pending_updates_.begin(), update);

    EntryVector relocations;
    while (!pending_relocations_.empty() && pending_relocations_.begin()->first < end &&
           relocations.size() < kMaxRelocationsPerPass) {
      const auto relocation = pending_relocations_.extract(pending_relocations_.begin());
      relocations.push_back({.key = relocation.key(), .value = relocation.mapped()});
    }

    co_await slicer.reserve_time(kUpdateCopyCost * updates.size());
    const Status status = co_await updater.update_tree(updates, relocations);
    if (updater.has_reached_detach_limit() && unreadable_pages_ != nullptr) {
      unreadable_pages_->try_emplace(kWholeTreeKey, 0);
    }
    if (!status) co_return status;
  }
  co_return Status();
}

}  // namespace pairstore
