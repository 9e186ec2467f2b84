#pragma once

#include "runtime/condition.h"
#include "store/log/block_reader.h"
#include "store/log/garbage_collector.h"
#include "store/log/manifest.h"

namespace pairstore {

struct PinnedCheckpoint : Checkpoint {
  std::shared_ptr<const ReadView> view;  // Pins nothing, so that it can pass between threads.
  uint64_t map_page_count = 0;
};

// The log-structured Store. docs/store.md describes the design.
class LogStore final : public Store {
 public:
  // Creates its own caches if caches is null.
  explicit LogStore(StoreEnvironment environment, TreeShape tree_shape = {},
                    std::shared_ptr<StoreCaches> caches = nullptr);

  Task<Status> open(std::string root) override;
  Task<Result<Bytes>> read_metadata() override;
  void start_read(StoreRead read) override;
  Task<Result<std::vector<BlockRange>>> find_allocated_ranges(BlockRange range) override;
  Task<Result<VolumeDifference>> compare_volumes(BlockRange range, VolumeId base_id) override;
  Task<std::vector<BlockSharing>> find_block_sharing(BlockRange range) override;
  Task<ExclusiveBlockCounts> count_exclusive_blocks(uint64_t position) override;
  Task<std::optional<SharedBlockCount>> count_shared_blocks(VolumeId volume_id,
                                                            uint64_t first_block) override;
  Task<Result<std::string>> write_checkpoint(const CheckpointBatch& batch) override;
  Task<> compress_ahead(CheckpointBatch& batch) override;
  void defer_writes(Duration duration) override { array_->defer_writes(duration); }
  void confirm_checkpoint() override;
  void handle_disk_state_change() override;
  Status discard_unreadable_data() override;

  // Loads the top of the block map, so that the first reads after open() do not each wait for a
  // chain of pages. Destroy the task before the store.
  Task<> prefetch_map();
  // Empties the caches. The task frees their memory in slices, and may outlive the store.
  // Destroying a store with full caches would block the event loop for up to 0.6 s per GiB.
  Task<> release_caches();
  // Returns the last checkpoint that was opened or written, whether it is confirmed or not. Its
  // segments are not reused while the result exists. Destroy that on this thread, before the store.
  [[nodiscard]] std::shared_ptr<const PinnedCheckpoint> pin_latest_checkpoint() const {
    return unconfirmed_ ? unconfirmed_ : confirmed_;
  }
  [[nodiscard]] const BlockMapState& get_latest_map() const { return get_latest_checkpoint().map; }
  // See BlockReader::read_sectors().
  void read_view(const ReadView& view, const StoreRead& read, Callback<Status> on_complete) {
    reader_.read_sectors(view, read, std::move(on_complete));
  }
  [[nodiscard]] const SegmentArray& get_array() const { return *array_; }
  std::shared_ptr<const stripes::ArrayLayout> refresh_layout() { return layouts_.refresh_layout(); }
  // See verify_checkpoint().
  Task<std::vector<std::string>> verify_contents();
  DiskManager& get_disk_manager() override { return *array_; }

  [[nodiscard]] uint64_t get_used_bytes() const override;
  [[nodiscard]] uint64_t get_saved_bytes() const override { return confirmed_->map.saved_bytes; }
  [[nodiscard]] CompressedSize get_family_size(VolumeId volume_id) const override {
    return confirmed_->map.get_family_size(volume_id);
  }
  [[nodiscard]] StoreUsage get_usage() const override;
  [[nodiscard]] std::string get_checkpoint_obstacle() const override;
  [[nodiscard]] uint64_t get_volume_used_bytes(VolumeId volume_id) const override;
  [[nodiscard]] uint64_t get_volume_private_bytes(
      VolumeId volume_id, std::optional<uint64_t> max_shared_bytes) const override;
  [[nodiscard]] bool is_reclaiming() const override;
  [[nodiscard]] std::shared_ptr<const LossReport> get_loss_report() const override;

 private:
  // The unreadable data that can keep a checkpoint from succeeding.
  enum class LossObstacle : uint8_t { kNone, kBlockedSegments, kPartialBlocks, kAbsentDisk };

  // Of the attempts to write one checkpoint.
  struct CheckpointFailures {
    TimePoint first_time;
    std::string last_message;
    LossObstacle loss_obstacle = LossObstacle::kNone;  // Of the last try_write_checkpoint().
  };

  struct Transaction {
    bool is_reclaim = false;      // It only collects garbage.
    bool keeps_metadata = false;  // The confirmed metadata is unreadable, and stays where it is.
    std::vector<ChangedChunks> changed_chunks;
    std::vector<TaggedBlock> rewritten_pages;  // Of LossMonitor::list_unprotected_pages().
  };

  // What a written transaction leaves to its confirmation.
  struct PendingRelease {
    bool is_reclaim = false;
    std::vector<TaggedBlock> rewritten_pages;
    std::vector<BlockAddress> freed_page_addresses;
    std::vector<SegmentId> removed_segment_ids;
  };

  StoreEnvironment& connect_environment();
  [[nodiscard]] const Checkpoint& get_latest_checkpoint() const {
    return unconfirmed_ ? *unconfirmed_ : *confirmed_;
  }
  // A read pins its checkpoint, so one that waits would stop checkpoints that could succeed.
  [[nodiscard]] bool should_cancel_waiting_reads() const;
  // Saves later users of the families, such as the pool's loop, from decoding many at once.
  Task<> decode_families(std::shared_ptr<const ReadView> view);
  [[nodiscard]] uint64_t get_max_batch_blocks() const;
  [[nodiscard]] SpaceDemand get_space_demand(const CheckpointBatch& batch) const;
  [[nodiscard]] uint64_t get_max_capacity_bytes() const;
  Task<Result<std::string>> write_with_retries(const CheckpointBatch& batch);
  // Retries failed disk writes and reclaims space. Fails if space or an interior page is missing.
  Task<Result<std::string>> try_write_checkpoint(const CheckpointBatch& batch);
  // Waits for enough disks, and for the release of the previous checkpoint unless they can overlap.
  Task<SpacePlan> plan_transaction(const CheckpointBatch& batch);
  // True if the batch's own blocks can be appended before the previous checkpoint is released. That
  // must not affect any state that concerns damage or a rebuild.
  [[nodiscard]] bool can_overlap(const CheckpointBatch& batch) const;
  // Waits until the previous checkpoint is confirmed, and the space that it has freed is usable.
  Task<> wait_for_release();
  [[nodiscard]] LossObstacle find_loss_obstacle(const Error& error) const;
  // Returns the damaged data segments that are not discarded yet, the emptiest first.
  [[nodiscard]] std::vector<SegmentId> list_discardable_segments() const;
  // Discards the fewest segments that give the batch its space, and at least one.
  void discard_blocked_segments(const CheckpointBatch& batch);
  Task<> prepare_discarded_segments();
  // Returns the confirmed metadata, from memory if this store has written it.
  Task<Result<std::vector<SharedBytes>>> load_metadata_pages();
  // Commits a transaction that only collects garbage. Returns estimate_free_blocks().
  Task<Result<uint64_t>> reclaim_space(SpaceDemand demand);
  // Sets unconfirmed_ and returns its root, or rolls back. A failed disk write is kUnavailable.
  Task<Result<std::string>> run_transaction(const CheckpointBatch& batch, SpacePlan plan,
                                            Transaction transaction);
  Task<Result<BlockMapState>> update_block_map(const CheckpointBatch& batch, const SpacePlan& plan);
  Task<Status> merge_readable_data(BlockMapWriter& writer);
  Task<Result<Checkpoint>> append_checkpoint(const CheckpointBatch& batch, const SpacePlan& plan);
  [[nodiscard]] bool must_vacate_segment(SegmentId segment_id) const;
  void record_checkpoint_failure(const Error& error);
  void commit_transaction();
  std::shared_ptr<const PinnedCheckpoint> make_pinned(Checkpoint checkpoint,
                                                      uint64_t checkpoint_number);
  Task<> release_checkpoint(std::weak_ptr<const Checkpoint> previous, PendingRelease release);
  void request_background_work();
  void handle_lost_rows(BlockAddress begin, BlockAddress end);
  void handle_unreadable_cell(BlockAddress address);
  // Makes the next checkpoint try again what earlier ones could not read.
  void retry_unreadable_data();

  StoreEnvironment environment_;
  TreeShape tree_shape_;
  std::unique_ptr<SegmentArray> array_;
  SegmentLog log_;
  TimeSlicer slicer_;
  std::shared_ptr<StoreCaches> caches_;
  stripes::LayoutPublisher layouts_;
  MapThreads threads_;
  PageStore pages_;
  VictimPrefetcher prefetcher_;
  Condition release_condition_;  // Notified when a Checkpoint is destroyed or release_task_ ends.
  // Each read holds a reference, which keeps the checkpoint's segments from being reused.
  std::shared_ptr<const PinnedCheckpoint> confirmed_;
  std::shared_ptr<const PinnedCheckpoint> unconfirmed_;
  std::optional<CheckpointFailures> checkpoint_failures_;
  std::optional<TimePoint> disk_change_time_;  // Or that of open(). Nullopt before it has ended.
  bool is_writing_ = false;                    // write_checkpoint() runs.
  bool is_recounting_ = false;  // The sweeps that follow a reattachment of ownership pages run.
  Transaction transaction_;
  PendingRelease pending_release_;  // Of unconfirmed_.
  size_t unreleased_segment_count_ = 0;
  // The array's fault count at the start of the last transaction, if nothing was degraded then.
  std::optional<uint64_t> healthy_fault_count_;
  SegmentExceptions segment_exceptions_;
  UnreadableMapPages unreadable_pages_;
  uint32_t max_detached_level_ = 0;
  uint64_t lost_range_count_ = 0;                      // Calls of handle_lost_rows().
  bool has_family_runs_ = false;                       // In the checkpoints that are being written.
  bool has_blob_copies_ = false;                       // Likewise. See Blob::copy_pointers.
  TimePoint blob_copy_retry_time_ = TimePoint::min();  // After the copies have not fitted.
  uint64_t protected_capacity_bytes_ = 0;              // See Checkpoint.
  bool should_merge_data_ = false;
  // Set from discard_unreadable_data() until a checkpoint succeeds.
  LossObstacle discarded_obstacle_ = LossObstacle::kNone;
  // Since segment_exceptions_.blocked_ids was emptied for a repeated attempt of a checkpoint:
  bool has_cancelled_read_ = false;     // A read has needed an absent disk.
  bool has_disk_state_change_ = false;  // If so, the attempt must not discard segments.
  std::unique_ptr<Timer> retry_timer_;  // Pending while a segment is blocked.
  LossMonitor monitor_;
  BlockReader reader_;
  Task<> release_task_;
  Task<> decoding_task_;
};

}  // namespace pairstore
