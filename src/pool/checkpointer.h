#pragma once

#include "pool/burst_detector.h"
#include "pool/checkpoint_priority.h"
#include "pool/journal_writer.h"
#include "pool/prepared_checkpoint.h"
#include "runtime/condition.h"

namespace pairstore {

// Writes each sealed generation to the store, commits the new root and frees the journal. Under
// load these steps overlap: a generation is prepared while its predecessor is written, and is
// written while that is committed.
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

  // That of the last checkpoint if it is known, or of the running one if that is longer.
  [[nodiscard]] Duration get_expected_duration() const;
  // The duration that pacing must allow for: the expected one, with a margin that grows as the
  // journal fills.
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
  // Checkpoints the oldest generation, and each further one that is ready in time to overlap.
  Task<> run_pipeline();
  // Returns the generation after checkpoint if it is sealed, committed, and too large to gain from
  // sharing a checkpoint with later ones. Otherwise returns null.
  [[nodiscard]] const JournalGeneration* find_successor(const PreparedCheckpoint& checkpoint) const;
  // Returns null unless find_successor() has a result before is_written is set, and that generation
  // meets no damage.
  Task<std::unique_ptr<PreparedCheckpoint>> prepare_successor(const PreparedCheckpoint& checkpoint,
                                                              const bool& is_written);
  std::unique_ptr<PreparedCheckpoint> create_checkpoint(const JournalGeneration& first,
                                                        bool merges_generations);
  Task<Result<std::string>> write_checkpoint(PreparedCheckpoint& checkpoint);
  Task<> commit_checkpoint(PreparedCheckpoint& checkpoint, std::string root);

  Dependencies dependencies_;
  CheckpointPriority priority_;
  BurstDetector bursts_;
  bool is_requested_ = false;
  std::optional<uint64_t> awaited_commit_offset_;
  std::vector<BlockRange> deallocated_blocks_;  // One block each, sorted.
  std::optional<TimePoint> start_time_;  // Since when the oldest checkpoint has been the oldest.
  Duration assumed_duration_;            // Until the duration of a checkpoint is known.
  Condition condition_;
  Task<> task_;
};

}  // namespace pairstore
