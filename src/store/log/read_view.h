#pragma once

#include "store/map/block_map.h"
#include "store/map/chunk_view_cache.h"

namespace pairstore {

// One checkpoint's block map, for reads on any thread. It never changes.
struct ReadView {
  uint64_t checkpoint_number = 0;  // Counts the store's transactions since it was opened.
  BlockMapState map;
  std::vector<ChangedChunks> changed_chunks;  // Since the previous checkpoint.
};

}  // namespace pairstore
