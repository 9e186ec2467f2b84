#pragma once

#include "runtime/condition.h"
#include "store/stripes/stripe_encoder.h"
#include "store/stripes/write_window.h"

namespace pairstore::stripes {

// The write path. The methods have the contracts of those of SegmentArray.
//
// An attempt is everything from one flush() to the next. It succeeds only if every column that it
// set out to write is durable, so a committed stripe never has less redundancy than was planned.
//
// Stripes of borrowed blocks wait without a buffer, and are encoded just ahead of their writes. So
// the caller can update the block map while they are encoded and written.
class StripeWriter {
 public:
  StripeWriter(Clock& clock, const DiskTable& disks, EncoderThreads encoder_threads);

  Task<> begin_checkpoint();
  void set_priority(double priority) { window_.start_checkpoint(priority); }
  void defer_writes(Duration duration) { deferral_timer_->start(duration); }
  size_t append_blocks(const SegmentPointer& segment, std::span<const BlockAppend> blocks,
                       std::vector<BlockPointer>& pointers);
  AppendRoom prepare_append(const SegmentPointer& segment);
  void finish_stripe(SegmentId segment_id);
  Task<> wait_for_write_capacity();
  Task<Status> flush();
  void handle_disk_change();
  // True if the running checkpoint has a column on the disk.
  [[nodiscard]] bool is_writing_to(size_t disk_index) const {
    return attempt_->initial_failure_counts.contains(disk_index);
  }
  // Returns the disks that the last flush() had written to, and whose shelves then disconnected.
  [[nodiscard]] DiskMask get_disconnected_disks() const { return disconnected_disks_; }

 private:
  // Consecutive stripes of one segment. Each of its columns is one write.
  struct StripeGroup {
    std::vector<std::unique_ptr<StripeBuffer>> stripes;
    uint64_t column_size = 0;
    bool has_copied_blocks = false;
    size_t thread_index = 0;    // Of the encoder.
    size_t encoding_count = 0;  // Of the stripes that the encoder still uses.

    [[nodiscard]] const Segment& get_segment() const { return stripes.front()->get_segment(); }
  };

  struct Attempt {
    std::map<SegmentId, SegmentPointer> segments;
    std::map<size_t, uint64_t> initial_failure_counts;  // Of the disks written, by disk index.
    uint64_t pending_bytes = 0;                         // Of finished groups, not yet acknowledged.
    uint64_t in_flight_bytes = 0;  // The part of pending_bytes that has been sent.
    uint64_t copied_bytes = 0;     // The part of pending_bytes in groups with copied blocks.
    size_t pending_sync_count = 0;
    DiskMask disconnected_disks;
    Status status;
  };

  // Returns null if the segment is full.
  StripeBuffer* get_open_stripe(const SegmentPointer& segment);
  void add_to_attempt(const SegmentPointer& segment);
  void finish_group(SegmentId segment_id);
  void encode_group(StripeGroup new_group);
  void encode_waiting_groups();
  [[nodiscard]] bool can_send() const;
  void schedule_send();
  void send_finished_groups();
  // Returns the bytes sent.
  size_t send_column(const StripeGroup& group, size_t column);
  void record_result(Attempt& attempt, const Status& status);
  void check_written_disks();
  Task<> wait_for_completions();

  Clock& clock_;
  const DiskTable& disks_;
  Condition progress_;
  WriteWindow window_;
  StripeMemory memory_;
  // Callbacks keep a failed attempt alive.
  std::shared_ptr<Attempt> attempt_ = std::make_shared<Attempt>();
  // The disks that were usable when the previous attempt failed. Empty if it succeeded.
  DiskMask disks_of_failed_attempt_;
  DiskMask disconnected_disks_;
  DiskMask initially_suspended_disks_;  // At begin_checkpoint().
  std::map<SegmentId, std::unique_ptr<StripeBuffer>> open_stripes_;
  std::map<SegmentId, StripeGroup> open_groups_;
  std::deque<StripeGroup> waiting_groups_;  // Finished, and all their blocks are borrowed.
  std::deque<StripeGroup> send_queue_;      // Encoded, or with the encoder.
  size_t next_column_ = 0;                  // Of the first group of send_queue_.
  size_t max_send_queue_length_;            // For groups from waiting_groups_.
  StripeEncoder encoder_;                   // Destroyed before the stripes that it uses.
  std::unique_ptr<Timer> send_timer_;
  std::unique_ptr<Timer> deferral_timer_;  // No write starts while it is pending.
};

}  // namespace pairstore::stripes
