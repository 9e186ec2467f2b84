#pragma once

#include <absl/container/btree_map.h>

#include "store/tree/tree_options.h"

namespace pairstore {

// A copy-on-write B-tree whose interior pages buffer updates (a B-epsilon tree), so that one page
// write carries many of them. An object is a root plus the updates that are not yet flushed to it.
// Any number of objects can share pages.
//
// Scans may run concurrently with each other, and with put() of keys outside their range.
class BufferedTree {
 public:
  using EntryHandler = std::function<void(const TreeEntry&)>;
  using PageVisitor = std::function<void(BlockAddress, const TreePage&)>;

  // The keys of the attached pages that could not be read, each with the page's level.
  using UnreadablePages = absl::btree_map<TreeKey, uint32_t>;

  struct PartialScan {
    EntryVector entries;
    std::vector<ScanGap> gaps;  // Sorted and disjoint.
    Status status;              // The error of the last page that could not be read.
  };

  struct LeafScan {
    EntryVector entries;
    TreeKey end;  // Of the part that was scanned.
  };

  struct PageListing {
    std::vector<TaggedBlock> pages;  // Valid arguments of relocate_page().
    TreeKey end;                     // Of the keys whose pages are listed.
  };

  enum class ScanDepth : uint8_t { kAllPages, kAttachedPages };

  BufferedTree(PageStore& pages, TreeOptions options, TreeState state)
      : pages_(pages), options_(options), state_(std::move(state)) {}

  [[nodiscard]] const TreeState& get_state() const { return state_; }
  [[nodiscard]] size_t get_pending_update_count() const { return pending_updates_.size(); }
  [[nodiscard]] size_t get_pending_relocation_count() const { return pending_relocations_.size(); }

  // Returns the values in range. Stops at the end of a group once it has entry_limit of them.
  Task<Result<EntryVector>> scan(KeyRange range, size_t entry_limit = SIZE_MAX) const;
  // Scans range, and continues after each page that is unreadable or beyond depth.
  Task<PartialScan> scan_readable(KeyRange range, size_t entry_limit = SIZE_MAX,
                                  ScanDepth depth = ScanDepth::kAllPages) const;
  // Does what scan() does without a coroutine, and reuses the memory of entries. Returns false,
  // with unspecified entries, unless the pages of range are cached and no subtree is detached.
  bool try_scan_cached(KeyRange range, EntryVector& entries) const;
  // Returns the values in the part of range that its first leaf covers, which can end within a
  // group. Ignores pending updates and detached pages. A page with a stamp below min_stamp counts
  // as an empty leaf.
  Task<Result<LeafScan>> scan_first_leaf(KeyRange range, uint32_t min_stamp = 0) const;
  // Returns the newest value or tombstone of key. Reads no page below the one that has it.
  Task<Result<std::optional<TreeEntry>>> find_entry(TreeKey key,
                                                    ScanDepth depth = ScanDepth::kAllPages) const;
  // Returns the newest value or tombstone of key, without reading the leaf that has the oldest.
  Task<Result<std::optional<TreeEntry>>> find_buffered_entry(TreeKey key) const;
  // Does what find_buffered_entry() does without a coroutine. Returns false unless the path is
  // cached and no subtree is detached.
  bool try_find_buffered_entry(TreeKey key, std::optional<TreeEntry>& entry) const;
  // Visits every page of the tree and its detached subtrees, parents first.
  Task<Status> visit_pages(PageVisitor visitor) const;
  // Returns the attached pages on the path to key, and the siblings of its leaf. Reads no leaf, and
  // omits what is below an unreadable page.
  Task<PageListing> list_pages_at(TreeKey key) const;

  void advance_stamp() { state_.stamp += state_.stamp == UINT32_MAX ? 0 : 1; }
  void put(TreeEntry entry);
  void erase(TreeKey key) { put({key}); }
  // The next flush() moves the updates of key's leaf out of all buffers, so that the replacement
  // handler gets the values that they replace.
  void flush_path(TreeKey key) { pending_relocations_[key] = 0; }
  // If the tree still uses the page, the next flush() writes it again. Returns whether it does.
  Task<Result<bool>> relocate_page(TaggedBlock page);
  // Writes the pending updates and relocations, and changes the root. After a failure the object
  // must be discarded.
  Task<Status> flush(TreeShape shape, DetachPolicy detach_policy = {});

  // From now on, adds each attached page that a lookup cannot read to pages.
  void track_unreadable_pages(UnreadablePages& pages) { unreadable_pages_ = &pages; }
  // The next flush() detaches each of the tracked pages, or writes it again if it is readable.
  // If an earlier flush() had too many pages to detach, it detaches the root instead.
  void relocate_unreadable_pages();
  // Turns up to page_limit readable pages of the detached subtrees into pending updates, and
  // returns their key ranges. The entries for which is_obsolete holds are erased instead.
  Task<std::vector<KeyRange>> reattach_pages(size_t page_limit,
                                             std::function<bool(TreeKey)> is_obsolete);
  // Returns whether reattach_pages() would make progress.
  Task<bool> can_reattach_page() const;

  // The handler is called once for each value that an update replaces, when the two meet in a page.
  // That can be many flushes after the update.
  void set_replacement_handler(EntryHandler handler) { on_replaced_ = std::move(handler); }

 private:
  struct PendingValue {
    uint32_t checksum;
    uint64_t value;
  };

  struct PathSearch {
    KeyRange range;       // Its end is reduced to the upper bound of `page`.
    EntryVector entries;  // In range, from the pages above `page`. Includes tombstones.
    TreeRoot page;        // The next page on the path to range.begin, or null below the leaf.
  };

  // Continues a search through the detached subtrees at search.range.begin. Returns the serial of
  // the one at which it stopped, with the error in status, or 0.
  Task<uint32_t> search_detached(PathSearch& search, ScanDepth depth, Status& status) const;
  Task<Result<std::optional<TreeEntry>>> search_key(TreeKey key, ScanDepth depth,
                                                    uint32_t min_oldest_level) const;
  void record_unreadable_page(const PathSearch& search) const;
  // False if a newer subtree, which has to be merged first, overlaps the one at index.
  [[nodiscard]] bool is_newest_detached(size_t index) const;
  Task<bool> try_reattach_page(size_t index, const std::function<bool(TreeKey)>& is_obsolete);
  void merge_older_entry(TreeEntry older, const std::optional<TreeEntry>& newer, bool is_obsolete);
  // Descends through the pages of min_level and above, and stops before a page at stop_address.
  // With stops_at_entry, it also stops once search has an entry.
  Task<Status> search_path(PathSearch& search, uint32_t min_level, BlockAddress stop_address = 0,
                           bool stops_at_entry = false) const;
  // The part of search_path() that needs no coroutine. Returns false at a page that is not cached.
  bool search_cached_pages(PathSearch& search, uint32_t min_level, BlockAddress stop_address = 0,
                           bool stops_at_entry = false) const;
  void search_page(PathSearch& search, const TreePage& page) const;
  void merge_older_entries(EntryVector& entries, EntrySpan older) const;
  void merge_pending_updates(PathSearch& search) const;
  // Returns at most one page of entries, and reduces range.end if there are more.
  EntryVector get_pending_updates(KeyRange& range) const;

  PageStore& pages_;
  TreeOptions options_;
  TreeState state_;
  UnreadablePages* unreadable_pages_ = nullptr;
  absl::btree_map<TreeKey, PendingValue> pending_updates_;
  // The value is the lowest level that must be written on the key's path.
  absl::btree_map<TreeKey, uint32_t> pending_relocations_;
  EntryHandler on_replaced_ = [](const TreeEntry&) {};
};

}  // namespace pairstore
