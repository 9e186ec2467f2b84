#pragma once

#include <absl/container/btree_set.h>

#include "store/log/space_policy.h"
#include "store/log/victim_prefetcher.h"
#include "store/map/block_map_writer.h"

namespace pairstore {

// Returns the writable blocks, plus the part of each segment that holds nothing to move.
uint64_t estimate_free_blocks(const SegmentLog& log);

struct SegmentExceptions {
  // Something in them, or about them in the map, was unreadable. They are skipped for a while.
  absl::btree_set<SegmentId> blocked_ids;
  // They have rows with more damaged columns than parity, so what is readable should leave them.
  absl::btree_set<SegmentId> damaged_ids;
  // Data segments whose unreadable blocks an operator has given up.
  absl::btree_set<SegmentId> discarded_ids;
  // For some of discarded_ids, the blocks that the map refers to, by address. They stand in for
  // unreadable stripe headers.
  absl::btree_map<SegmentId, std::vector<TaggedBlock>> mapped_blocks;
  // The cells whose fragments garbage collection could not read, and has reported.
  absl::btree_set<BlockAddress> unreadable_cells;

  void remove_segment(SegmentId segment_id) {
    unreadable_cells.erase(unreadable_cells.lower_bound(make_block_address(segment_id, 0)),
                           unreadable_cells.lower_bound(make_block_address(segment_id + 1, 0)));
    blocked_ids.erase(segment_id);
    damaged_ids.erase(segment_id);
    discarded_ids.erase(segment_id);
    mapped_blocks.erase(segment_id);
  }

  void clear_discarded_segments() {
    discarded_ids.clear();
    mapped_blocks.clear();
  }

  [[nodiscard]] bool needs_relocation(const SegmentLog& log, SegmentId segment_id) const {
    return !blocked_ids.contains(segment_id) &&
           (damaged_ids.contains(segment_id) || log.needs_relocation(segment_id));
  }
};

// Adds mapped_blocks for the emptiest discarded segments that lack them, up to a limit on memory.
// Runs between transactions. map is the confirmed one.
Task<> load_mapped_blocks(PageStore& pages, const BlockMapState& map,
                          SegmentExceptions& exceptions);

// One transaction's garbage collection. It works stripe by stripe and counts a partly collected
// segment as partly free, so its work is proportional to the writes, whatever the segment size.
class GarbageCollector {
 public:
  // Segments that cannot be collected stay allocated, and are added to exceptions.blocked_ids.
  GarbageCollector(SegmentLog& log, BlockMapWriter& writer, const SpacePlan& plan,
                   SegmentExceptions& exceptions, VictimPrefetcher& prefetcher,
                   const Logger& logger)
      : log_(log),
        writer_(writer),
        plan_(plan),
        exceptions_(exceptions),
        prefetcher_(prefetcher),
        logger_(logger) {}

  // Collects the emptiest segments until the plan's target is met. Then collects a bounded part of
  // the segments that need relocation. After a failure the transaction must be rolled back.
  Task<Status> collect_garbage();
  // Has the victims of the next transaction loaded, on the assumption that it collects a little
  // more than this one. view is the confirmed checkpoint's.
  void prefetch_victims(const std::shared_ptr<const ReadView>& view);
  // Moves as many of the map pages as the free space allows, without reading their stripe headers.
  // Returns those that the new trees do not use.
  Task<std::vector<TaggedBlock>> rewrite_pages(std::vector<TaggedBlock> pages);

 private:
  enum class Purpose : uint8_t { kFreeSpace, kRelocation };

  // The collection of the consecutive stripes from begin_offset to end_offset.
  struct Move {
    SegmentId segment_id;
    uint32_t begin_offset;
    uint32_t end_offset;
    uint64_t max_live_blocks;
    uint64_t expected_live_blocks;
    Task<Result<BlockMapWriter::Relocation>> task;
  };

  [[nodiscard]] std::vector<SegmentId> list_victims(Purpose purpose) const;
  // True if only the minimum of segments is free, or if damaged ones cannot be collected.
  [[nodiscard]] bool is_short_of_space() const;
  [[nodiscard]] bool should_continue(Purpose purpose) const;
  // Returns an estimate of the blocks that the transaction has yet to append.
  [[nodiscard]] uint64_t get_pending_blocks(uint64_t Move::* move_size) const;
  [[nodiscard]] bool has_space_for(uint64_t block_count) const;
  Task<> collect_segment(SegmentId segment_id, Purpose purpose);
  Task<> finish_oldest_move();
  void block_segment(SegmentId segment_id, const Error& cause);
  Task<Result<BlockMapWriter::Relocation>> move_stripes(SegmentId segment_id, uint32_t offset,
                                                        uint32_t end_offset);

  SegmentLog& log_;
  BlockMapWriter& writer_;
  const SpacePlan& plan_;
  SegmentExceptions& exceptions_;
  VictimPrefetcher& prefetcher_;
  const Logger& logger_;

  std::deque<Move> moves_;         // Running, in the order of their stripes.
  uint64_t moved_blocks_ = 0;      // For the current purpose.
  uint64_t data_move_count_ = 0;   // Of Purpose::kFreeSpace.
  uint64_t reclaimed_blocks_ = 0;  // Free, but not writable in this transaction.
  // Victims with a failed move. exceptions_.blocked_ids can be cleared during the transaction.
  absl::btree_set<SegmentId> failed_ids_;
  bool is_out_of_space_ = false;
  Status status_;
};

}  // namespace pairstore
