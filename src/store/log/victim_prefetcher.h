#pragma once

#include "store/log/read_view.h"
#include "store/map/live_data.h"
#include "store/tree/map_threads.h"

namespace pairstore {

// Consecutive stripes of a data segment that accepts no more appends.
struct StripeRange {
  SegmentId segment_id;
  uint32_t begin_offset;
  uint32_t end_offset;
};

// Finds and reads the live blocks of garbage collection's next victims on the MapThreads, while a
// checkpoint is written. No transaction waits for it: one that finds no result does the work
// itself.
class VictimPrefetcher {
 public:
  explicit VictimPrefetcher(MapThreads& threads) : threads_(threads) {}

  [[nodiscard]] bool is_enabled() const { return !threads_.is_empty(); }
  // Starts to load the blocks of range that are live in view, unless that is done already. view is
  // the confirmed checkpoint's. Requires is_enabled(). Returns false if the memory limit is
  // reached.
  bool prefetch_range(StripeRange range, uint64_t expected_live_blocks,
                      std::shared_ptr<const ReadView> view);
  // Returns a superset of the live blocks of range, if it has been loaded.
  std::optional<LoadedBlocks> take_blocks(StripeRange range);
  [[nodiscard]] bool has_segment(SegmentId segment_id) const;
  // Call before the segments of the confirmed checkpoint can be reused. Drops the unfinished loads,
  // which could then read other data, and the results for the segments that log lacks.
  void handle_commit(const SegmentLog& log);

 private:
  struct Load {
    uint64_t load_id;
    uint64_t block_count;  // An estimate until it has a result.
    std::optional<LoadedBlocks> result;
  };
  using LoadMap = absl::btree_map<BlockAddress, Load>;  // By the range's first address.

  LoadMap::iterator remove_load(LoadMap::iterator load);

  MapThreads& threads_;
  LoadMap loads_;
  uint64_t block_count_ = 0;  // Of all loads.
  uint64_t last_load_id_ = 0;
};

}  // namespace pairstore
