#pragma once

#include "pool/block_assembler.h"
#include "runtime/condition.h"

namespace pairstore {

// Small generations share a checkpoint up to this size, so that it takes no longer than that of a
// full generation.
inline uint64_t get_max_merged_bytes(const JournalRing& ring) {
  constexpr uint64_t kMaxMergedBytes = 4 * kMiB;
  constexpr uint64_t kMinMergedCheckpointsPerRing = 16;
  return std::min(kMaxMergedBytes, ring.get_capacity() / kMinMergedCheckpointsPerRing);
}

// The batch of one checkpoint, and the memory of its assembled blocks. The store must be closed
// before this object is destroyed during one of its tasks.
class PreparedCheckpoint {
 public:
  // first is a sealed and committed generation of state, and need not be the oldest. The batch
  // includes the small generations that follow it and end by max_end_offset: each volume operation
  // after a write starts one.
  PreparedCheckpoint(Clock& clock, const PoolState& state, Store& store,
                     const JournalGeneration& first, uint64_t max_end_offset,
                     FeatureLevel feature_level);

  // Removes the data of the blocks that do not match their checksums, so that they are assembled.
  Task<> clear_damaged_blocks();
  // Completes the blocks that have no data yet, from earlier generations and from the store.
  Task<> assemble_partial_blocks();

  [[nodiscard]] CheckpointBatch& get_batch() { return batch_; }
  [[nodiscard]] JournalPosition get_end() const { return end_; }
  // True if a block has inherited or lost sectors. The batch is then valid only if first was the
  // oldest generation during the assembly.
  [[nodiscard]] bool has_damage() const { return has_damage_; }
  // The blocks that partial zeroing has left all zero: one block each, sorted.
  [[nodiscard]] const std::vector<BlockRange>& get_deallocated_blocks() const {
    return deallocated_blocks_;
  }

 private:
  [[nodiscard]] size_t find_first_index() const;
  [[nodiscard]] size_t get_max_read_count() const;
  [[nodiscard]] MutableByteSpan get_assembled_block(size_t index) const {
    return assembled_blocks_.get_bytes().subspan(index * kBlockSize, kBlockSize);
  }
  // Leaves a write without data if it meets damage, or needs sectors of an earlier generation,
  // which the ring can free meanwhile.
  Task<> assemble_on_readers(StoreReaders& readers, std::span<BlockWrite> writes);
  void start_assembly(BlockWrite& write, MutableByteSpan block);
  // Returns the sectors of the block that first_ leaves as they are.
  [[nodiscard]] SectorMask find_unwritten_sectors(const BlockWrite& write) const;
  // Turns those of the batch's last assembled_count writes that zeroing has left all zero into
  // zeroed ranges, so that they take no space.
  void deallocate_zero_blocks(size_t assembled_count);

  Clock& clock_;
  const PoolState& state_;
  Store& store_;
  const JournalGeneration& first_;
  JournalPosition end_;
  CheckpointBatch batch_;
  UninitializedBytes assembled_blocks_{0};
  std::vector<BlockRange> deallocated_blocks_;
  std::optional<BlockAssembler> assembler_;
  size_t pending_read_count_ = 0;
  bool has_damage_ = false;
  Condition read_condition_;
};

}  // namespace pairstore
