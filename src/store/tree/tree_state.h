#pragma once

#include "store/tree/tree_page.h"

namespace pairstore {

// A page that could not be read when an update had to pass through it. The tree continues without
// it, and lookups in its range consult it last. Once it is readable, its entries are merged back.
struct DetachedSubtree {
  KeyRange range;  // Covers all its keys. The tree keeps its tombstones in this range.
  TreeRoot root;
  uint32_t serial = 0;  // TreeState::detach_count after the page, or its ancestor, was detached.
};

using DetachedSubtrees = std::vector<DetachedSubtree>;

// What the manifest stores about a tree.
struct TreeState {
  TreeRoot root;
  uint32_t detach_count = 0;
  // By ascending serial: where ranges overlap, the later subtree has the newer entries. Null if
  // there is none.
  std::shared_ptr<const DetachedSubtrees> detached;
  // Never decreases. An entry is only in pages that have at least the stamp of its update.
  uint32_t stamp = 0;

  [[nodiscard]] std::span<const DetachedSubtree> get_detached() const {
    return detached ? std::span(*detached) : std::span<const DetachedSubtree>();
  }
  void set_detached(DetachedSubtrees subtrees) {
    detached = subtrees.empty() ? nullptr : std::make_shared<DetachedSubtrees>(std::move(subtrees));
  }
  void add_detached(KeyRange range, TreeRoot page) {
    DetachedSubtrees subtrees(get_detached().begin(), get_detached().end());
    subtrees.push_back({range, page, ++detach_count});
    set_detached(std::move(subtrees));
  }
  // Returns the highest serial of the detached subtrees that overlap range, or 0.
  [[nodiscard]] uint32_t find_detach_serial(KeyRange range) const {
    uint32_t serial = 0;
    for (const DetachedSubtree& subtree : get_detached()) {
      if (subtree.range.overlaps(range)) serial = subtree.serial;
    }
    return serial;
  }
};

// Keys for which a scan has returned only the entries that are newer than an unread page.
struct ScanGap {
  static constexpr uint32_t kAttached = std::numeric_limits<uint32_t>::max();

  KeyRange range;
  uint32_t serial = kAttached;  // Of the detached subtree that the page belongs to.
};

}  // namespace pairstore
