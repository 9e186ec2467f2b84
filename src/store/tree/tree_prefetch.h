#pragma once

#include "store/tree/tree_options.h"

namespace pairstore {

// Loads a tree into the page cache from its root down. It stops before the first level that would
// exceed max_page_count pages in total, at the first unreadable page, and at deadline.
Task<> prefetch_tree(Clock& clock, PageStore& pages, TreeOptions options, TreeRoot root,
                     size_t max_page_count, TimePoint deadline);

}  // namespace pairstore
