#pragma once

#include "store/segments/segment_log.h"

namespace pairstore {

struct SpaceDemand {
  uint64_t batch_blocks = 0;       // The data blocks of the batch at hand.
  uint64_t next_batch_blocks = 0;  // The most that the following batch is expected to have.
  uint64_t blob_blocks = 0;        // The manifest and the opaque metadata.
  // The pool admits only as much data as keeps parity, even if its capacity is higher.
  bool has_protected_capacity = false;
  // The previous checkpoint has emptied them. They are free before garbage collection starts.
  uint64_t unreleased_segment_count = 0;
};

// How one transaction uses and reclaims space. Block counts exclude parity.
struct SpacePlan {
  SegmentWidth width = SegmentWidth::kAllDisks;
  bool has_space_for_batch = false;
  // A checkpoint must leave this many free segments, so that its successor can collect garbage.
  size_t min_free_segments = 0;

  uint64_t reserve_blocks = 0;  // The part of target_free_blocks that the next checkpoint needs.
  // Garbage collection runs until this much is writable after the commit, within its limits.
  uint64_t target_free_blocks = 0;
  uint64_t max_moved_blocks = 0;
  uint64_t max_victim_live_blocks = 0;
  uint64_t blob_blocks = 0;
  uint64_t page_count = 0;  // Of the block map.
};

SpacePlan plan_checkpoint_space(const SegmentLog& log, const SpaceDemand& demand);

// Plans a transaction that only collects garbage, for a batch that lacks space.
SpacePlan plan_reclaim_space(const SegmentLog& log, const SpaceDemand& demand);

}  // namespace pairstore
