#pragma once

#include "pool/burst_detector.h"
#include "pool/checkpoint_priority.h"
#include "pool/journal_writer.h"
#include "runtime/condition.h"

namespace pairstore {

// Writes each sealed generation to the store, commits the new root and frees the journal.
class Checkpointer {
 public:
  struct Dependencies {
    Clock& clock;
    PoolState& state;
    JournalWriter& writer;
    Store& store;
    Replication& replication;
    Duration interval;
    // Of the last checkpoint, if it is known. It outlasts the epoch.
    std::optional<Duration>& last_duration;
    Callback<> on_checkpoint;
  };

  explicit Checkpointer(Dependencies dependencies);

  // Ensures a checkpoint that starts after this call and covers the whole journal.
  void request_checkpoint();
  // Call for each host request that is admitted.
  void record_request(const HostRequest& request);
  void handle_seal();
  void handle_commit();
  [[nodiscard]] CheckpointPriority& get_priority() { return priority_; }

  // The duration that pacing must allow for: that of the last checkpoint, or of the running one if
  // that is longer, with a margin that grows as the journal fills.
  [[nodiscard]] Duration get_pacing_window() const;
  // Zero while none runs.
  [[nodiscard]] Duration get_running_time() const {
    return start_time_ ? dependencies_.clock.get_time() - *start_time_ : Duration::zero();
  }
  // The blocks that partial zeroing left all zero in the last checkpoint. Valid in on_checkpoint.
  [[nodiscard]] const std::vector<BlockRange>& get_deallocated_blocks() const {
    return deallocated_blocks_;
  }

 private:
  [[nodiscard]] bool has_sealed_generation() const;
  Task<> run_checkpoints();
  Task<> checkpoint_oldest_generation();
  // Returns the sectors of the block that the oldest generation leaves as they are in the store.
  [[nodiscard]] SectorMask find_unwritten_sectors(const BlockWrite& write) const;
  // Returns the oldest generation's batch. With merges_generations, later_batches has the small
  // committed generations that follow it: each volume operation after a write starts one.
  CheckpointBatch make_batch(bool merges_generations);
  Task<Result<std::string>> write_batch(CheckpointBatch& batch);
  // Removes the data of the blocks that do not match their checksums, so that they are assembled.
  Task<> clear_damaged_blocks(CheckpointBatch& batch);
  // Assembles the batch's blocks that have no data yet, and returns the memory that holds them.
  Task<Bytes> assemble_partial_blocks(CheckpointBatch& batch);
  // Turns those of the batch's last assembled_count writes that zeroing has left all zero into
  // zeroed ranges, so that they take no space.
  void deallocate_zero_blocks(CheckpointBatch& batch, size_t assembled_count);

  Dependencies dependencies_;
  CheckpointPriority priority_;
  BurstDetector bursts_;
  bool is_requested_ = false;
  std::optional<uint64_t> awaited_commit_offset_;
  size_t pending_read_count_ = 0;
  std::vector<BlockRange> deallocated_blocks_;  // One block each, sorted.
  std::optional<TimePoint> start_time_;
  Duration assumed_duration_;  // Until the duration of a checkpoint is known.
  Condition condition_;
  Task<> task_;
};

}  // namespace pairstore
