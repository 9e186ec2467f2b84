#pragma once

#include "store/map/block_map.h"

namespace pairstore {

// Returns a generous estimate of the pages written for change_count keys in trees of page_count.
constexpr uint64_t estimate_page_writes(uint64_t change_count, uint64_t page_count) {
  return std::min(page_count, (2 * change_count) + 32) + (change_count / 32) + 4;
}

// One transaction's changes to the block map. Only relocate_blocks() tasks may run concurrently. A
// task's arguments must stay valid until it ends. After a failure the writer must be discarded.
class BlockMapWriter {
 public:
  // Zeroing and sweeping together free about reclaim_budget blocks, and defer the rest to sweeps.
  BlockMapWriter(PageStore& pages, BlockMapState state, uint64_t reclaim_budget);
  BlockMapWriter(const BlockMapWriter&) = delete;
  BlockMapWriter& operator=(const BlockMapWriter&) = delete;

  Task<> apply_volume_operations(std::span<const VolumeOperation> operations);
  // ranges are sorted and disjoint.
  Task<Status> zero_ranges(std::span<const BlockRange> ranges);
  // Appends the blocks to the log. writes are in any order, without duplicates.
  Task<Status> write_blocks(std::vector<BlockWrite> writes);
  // Ignores the budget while more than max_used_blocks are used.
  Task<Status> run_sweeps(uint64_t max_used_blocks);
  // Moves the live blocks among those of a committed stripe, and returns their count.
  Task<Result<size_t>> relocate_blocks(std::vector<TaggedBlock> blocks);

  // Returns a generous estimate of the pages that finish() writes, if the trees have page_count.
  [[nodiscard]] uint64_t estimate_flush_pages(uint64_t page_count) const;
  // Writes the trees, removes the empty segments from the log, and returns the new state.
  Task<Result<BlockMapState>> finish(TreeShape shape);

 private:
  struct ChunkChange {
    LayerId layer_id = kNoLayer;
    BlockMask zeroed_mask = 0;
    BlockMask written_mask = 0;
  };

  VolumeFamily& get_mutable_family(FamilyId family_id);
  FamilyId get_or_create_family(VolumeId volume_id);
  void apply_volume_operation(VolumeOperation operation);
  // Returns the suffix of range that exceeds the budget.
  Task<Result<BlockInterval>> zero_within_budget(BlockRange range);
  // All of writes are to one volume.
  Task<Status> write_volume_blocks(std::span<const BlockWrite> writes);
  // Adds the writes in written.mask to appends, or records them as unreadable.
  void add_slot_writes(ChunkId chunk, OwnedBlocks written, std::span<const BlockWrite> writes,
                       std::vector<BlockAppend>& appends);
  Task<Status> run_sweep_step(FamilyId family_id);
  // `stored` is all of the chunk's ownership entries. Returns the slots of change.written_mask.
  OwnedBlocksList update_chunk(ChunkId chunk, EntrySpan stored, ChunkChange change);
  void store_versions(ChunkId chunk, const OwnedBlocksList& before, const OwnedBlocksList& after);
  // Charges the time of the update_chunk() calls since the previous call.
  Task<> reserve_update_time();
  Task<Status> append_data(LogStream stream, std::span<const BlockAppend> blocks);

  // In block_relocation.cc.
  Task<Result<std::vector<TaggedBlock>>> select_live_data(std::vector<TaggedBlock> blocks);
  Task<Status> copy_data(std::span<const TaggedBlock> blocks);
  Task<Result<size_t>> relocate_pages(std::span<const TaggedBlock> blocks);

  SegmentLog& log_;
  TimeSlicer& slicer_;
  BlockMapState state_;
  absl::btree_map<FamilyId, std::shared_ptr<VolumeFamily>> copied_families_;
  BufferedTree owners_;
  BufferedTree locations_;
  BufferedTree dead_blocks_;
  int64_t reclaim_budget_;
  Duration update_cost_{};
};

}  // namespace pairstore
