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

  BufferedTree(PageStore& pages, TreeOptions options, TreeRoot root)
      : pages_(pages), options_(options), root_(root) {}

  [[nodiscard]] TreeRoot get_root() const { return root_; }
  [[nodiscard]] size_t get_pending_update_count() const { return pending_updates_.size(); }
  [[nodiscard]] size_t get_pending_relocation_count() const { return pending_relocations_.size(); }

  // Returns the values in range. Stops at the end of a group once it has entry_limit of them.
  Task<Result<EntryVector>> scan(KeyRange range, size_t entry_limit = SIZE_MAX) const;
  // Returns the newest value or tombstone of key that has not reached its leaf, and reads no leaf.
  Task<Result<std::optional<TreeEntry>>> find_buffered_entry(TreeKey key) const;
  // Visits every page below the root, parents first.
  Task<Status> visit_pages(PageVisitor visitor) const;

  void put(TreeEntry entry);
  void erase(TreeKey key) { put({key}); }
  // If the tree still uses the page, the next flush() writes it again. Returns whether it does.
  Task<Result<bool>> relocate_page(TaggedBlock page);
  // Writes the pending updates and relocations, and changes the root. After a failure the object
  // must be discarded.
  Task<Status> flush(TreeShape shape);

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

  // Descends through the pages of min_level and above, and stops before a page at stop_address.
  Task<Status> search_path(PathSearch& search, uint32_t min_level,
                           BlockAddress stop_address = 0) const;
  void search_page(PathSearch& search, const TreePage& page) const;
  void merge_older_entries(EntryVector& entries, EntrySpan older) const;
  // Returns at most one page of entries, and reduces range.end if there are more.
  EntryVector get_pending_updates(KeyRange& range) const;

  PageStore& pages_;
  TreeOptions options_;
  TreeRoot root_;
  absl::btree_map<TreeKey, PendingValue> pending_updates_;
  // The value is the lowest level that must be written on the key's path.
  absl::btree_map<TreeKey, uint32_t> pending_relocations_;
  EntryHandler on_replaced_ = [](const TreeEntry&) {};
};

}  // namespace pairstore
