#include "store/tree/buffered_tree.h"

#include "store/tree/tree_updater.h"

namespace pairstore {
namespace {

// Bounds the time of one merge, and the pages that are read concurrently.
constexpr size_t kMaxUpdatesPerPass = 4096;
constexpr size_t kMaxRelocationsPerPass = 256;
constexpr Duration kUpdateCopyCost(10);

}  // namespace

void BufferedTree::merge_older_entries(EntryVector& entries, EntrySpan older) const {
  if (older.empty()) return;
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

Task<Status> BufferedTree::search_path(PathSearch& search, uint32_t min_level,
                                       BlockAddress stop_address) const {
  while (search.page.pointer.address != 0 && search.page.pointer.address != stop_address &&
         search.page.level >= min_level) {
    const CachePriority priority = options_.get_cache_priority(search.page.level);
    if (const TreePage* page = pages_.find_page(search.page.pointer.address, priority)) {
      search_page(search, *page);
      continue;
    }
    const Result<SharedPage> page = co_await pages_.load_page(search.page.pointer, priority);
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

Task<Result<EntryVector>> BufferedTree::scan(KeyRange range, size_t entry_limit) const {
  EntryVector entries;
  while (range.begin < range.end) {
    PathSearch search{.range = range, .page = root_};
    const Status status = co_await search_path(search, 0);
    if (!status) co_return forward_error(status);
    if (EntryVector updates = get_pending_updates(search.range); !updates.empty()) {
      merge_older_entries(updates, select_entries(search.entries, search.range));
      search.entries = std::move(updates);
    }
    remove_tombstones(search.entries);
    if (entries.empty()) {
      entries = std::move(search.entries);
    } else {
      entries.insert(entries.end(), search.entries.begin(), search.entries.end());
    }
    if (entries.size() >= entry_limit) {
      range.end = std::min(range.end, entries[entry_limit - 1].key.get_group_end());
      entries.resize(select_entries(entries, {.end = range.end}).size());
    }
    range.begin = search.range.end;
  }
  co_return entries;
}

Task<Result<std::optional<TreeEntry>>> BufferedTree::find_buffered_entry(TreeKey key) const {
  KeyRange range{key, {key.high, key.low, key.index + 1}};
  PathSearch search{range, get_pending_updates(range), root_};
  const Status status = co_await search_path(search, 1);
  if (!status) co_return forward_error(status);
  if (search.entries.empty()) co_return std::nullopt;
  co_return search.entries.front();
}

Task<Status> BufferedTree::visit_pages(PageVisitor visitor) const {
  std::vector<TreeRoot> stack;
  if (root_.pointer.address != 0) stack.push_back(root_);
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

void BufferedTree::put(TreeEntry entry) {
  // The hint makes ascending keys, the common case, cheap.
  PendingValue& pending = pending_updates_.try_emplace(pending_updates_.end(), entry.key)->second;
  entry = combine_entries(entry, {entry.key, pending.checksum, pending.value}, options_.merge_rule,
                          on_replaced_);
  pending = {entry.checksum, entry.value};
}

Task<Result<bool>> BufferedTree::relocate_page(TaggedBlock page) {
  const TreeKey key = get_tag_key(page.tag);
  PathSearch search{.range = {key, key}, .page = root_};
  const Status status = co_await search_path(search, 1, page.pointer.address);
  if (!status) co_return forward_error(status);
  if (search.page.pointer.address != page.pointer.address) co_return false;
  uint32_t& level = pending_relocations_.try_emplace(key, search.page.level).first->second;
  level = std::min(level, search.page.level);
  co_return true;
}

Task<Status> BufferedTree::flush(TreeShape shape) {
  TreeUpdater updater(pages_, options_, shape, on_replaced_);
  TimeSlicer& slicer = pages_.get_slicer();
  while (!pending_updates_.empty() || !pending_relocations_.empty()) {
    EntryVector updates;
    auto update = pending_updates_.begin();
    for (; update != pending_updates_.end() && updates.size() < kMaxUpdatesPerPass; ++update) {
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
    const Result<TreeRoot> root = co_await updater.update_tree(root_, updates, relocations);
    if (!root) co_return forward_error(root);
    root_ = *root;
  }
  co_return Status();
}

}  // namespace pairstore
