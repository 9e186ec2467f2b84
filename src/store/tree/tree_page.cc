#include "store/tree/tree_page.h"

#include <algorithm>

namespace pairstore {
namespace {

// std::ranges::partition_point() with up to 7 independent probes per step, whose cache misses
// overlap. Returns the length of the prefix of entries whose keys satisfy is_in_prefix.
template <std::predicate<TreeKey> Predicate>
size_t find_prefix_length(EntrySpan entries, Predicate is_in_prefix) {
  constexpr size_t kPartsPerStep = 8;
  size_t begin = 0;
  for (size_t end = entries.size(); begin < end;) {
    const size_t stride = ((end - begin) / kPartsPerStep) + 1;
    size_t match_count = 0;
    for (size_t index = begin + stride - 1; index < end; index += stride) {
      match_count += static_cast<size_t>(is_in_prefix(entries[index].key));
    }
    begin += match_count * stride;
    end = std::min(end, begin + stride - 1);
  }
  return begin;
}

// A page that an update reaches is usually in no cache of the CPU.
void prefetch_entries(EntrySpan entries) {
  constexpr size_t kEntriesPerCacheLine = 64 / sizeof(TreeEntry);
  for (size_t index = 0; index < entries.size(); index += kEntriesPerCacheLine) {
    __builtin_prefetch(&entries[index]);
  }
}

}  // namespace

EntryVector merge_entries(EntrySpan newer, EntrySpan older, MergeRule rule,
                          ReplacementHandler on_replaced) {
  if (newer.empty()) return {older.begin(), older.end()};
  prefetch_entries(older);
  EntryVector merged;
  merged.reserve(newer.size() + older.size());
  auto next_older = older.begin();
  for (TreeEntry entry : newer) {
    const auto run_begin = next_older;
    while (next_older != older.end() && next_older->key < entry.key) ++next_older;
    merged.insert(merged.end(), run_begin, next_older);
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
  const auto first =
      entries.begin() + find_prefix_length(entries, [&](TreeKey key) { return key < range.begin; });
  if (first == entries.end() || entries.back().key < range.end) return {first, entries.end()};
  // Most ranges are short, so the search doubles its step from their start.
  const EntrySpan rest(first, entries.end());
  size_t limit = 1;
  while (limit < rest.size() && rest[limit - 1].key < range.end) limit *= 2;
  const auto last =
      std::partition_point(first + static_cast<ptrdiff_t>(limit / 2),
                           first + static_cast<ptrdiff_t>(std::min(limit, rest.size())),
                           [&](const TreeEntry& entry) { return entry.key < range.end; });
  return {first, last};
}

size_t find_child_index(EntrySpan children, TreeKey key) {
  return find_prefix_length(children.subspan(1), [key](TreeKey bound) { return !(key < bound); });
}

}  // namespace pairstore
