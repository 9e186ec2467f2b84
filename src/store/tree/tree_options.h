#pragma once

#include "store/tree/page_store.h"
#include "store/tree/tree_state.h"

namespace pairstore {

// Not part of the format. Tests use small pages to get deep trees from few entries.
struct TreeShape {
  size_t max_leaf_entries = kPageSlotCount;
  size_t max_children = 32;
  // Each lookup searches the detached subtrees, and each manifest stores them. Beyond this count,
  // the whole tree is detached as one subtree.
  size_t max_detached_subtrees = 8192;
  // Each manifest stores the block map's table of partial blocks.
  size_t max_partial_blocks = 131'072;

  [[nodiscard]] size_t get_max_buffered_entries() const { return max_leaf_entries - max_children; }
};

// Which unreadable pages a flush detaches. For any other it fails.
struct DetachPolicy {
  uint32_t max_level = std::numeric_limits<uint32_t>::max();
  TreeKey key_limit = KeyRange().end;  // Above every key of the tree.
};

struct TreeOptions {
  BlockKind page_kind;
  MergeRule merge_rule;
  CachePriority leaf_priority;

  [[nodiscard]] CachePriority get_cache_priority(uint32_t level) const {
    return level == 0 ? leaf_priority : CachePriority::kHigh;
  }
};

}  // namespace pairstore
