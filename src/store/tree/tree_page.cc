#include "store/tree/tree_page.h"

#include <algorithm>

namespace pairstore {

EntryVector merge_entries(EntrySpan newer, EntrySpan older, MergeRule rule,
                          ReplacementHandler on_replaced) {
  if (newer.empty()) return {older.begin(), older.end()};
  EntryVector merged;
  merged.reserve(newer.size() + older.size());
  auto next_older = older.begin();
  for (TreeEntry entry : newer) {
    while (next_older != older.end() && next_older->key < entry.key) {
      merged.push_back(*next_older++);
    }
    if (next_older != older.end() && next_older->key == entry.key) {
      entry = combine_entries(entry, *next_older++, rule, on_replaced);
    }
    merged.push_back(entry);
  }
  merged.insert(merged.end(), next_older, older.end());
  return merged;
}

void remove_tombstones(EntryVector& entries) {
  std::erase_if(entries, [](const TreeEntry& entry) { return entry.is_tombstone(); });
}

EntrySpan select_entries(EntrySpan entries, KeyRange range) {
  const auto first = std::ranges::lower_bound(entries, range.begin, {}, &TreeEntry::key);
  if (first == entries.end() || entries.back().key < range.end) return {first, entries.end()};
  const auto last = std::find_if(first, entries.end(),
                                 [&](const TreeEntry& entry) { return entry.key >= range.end; });
  return {first, last};
}

size_t find_child_index(EntrySpan children, TreeKey key) {
  const EntrySpan bounded = children.subspan(1);
  return std::ranges::upper_bound(bounded, key, {}, &TreeEntry::key) - bounded.begin();
}

}  // namespace pairstore
