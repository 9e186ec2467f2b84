#pragma once

#include "store/tree/page_store.h"

namespace pairstore {

// Not part of the format. Tests use small pages to get deep trees from few entries.
struct TreeShape {
  size_t max_leaf_entries = kPageSlotCount;
  size_t max_children = 32;

  [[nodiscard]] size_t get_max_buffered_entries() const { return max_leaf_entries - max_children; }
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
