#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <map>

#include "base/slot_pool.h"
#include "runtime/clock.h"
#include "shelf/disk_array.h"
#include "store/stripes/decaying_duration.h"
#include "store/stripes/read_latency_meter.h"

namespace pairstore::stripes {

// Delays are counted in timer ticks, so that a pause of this process is not blamed on a disk.
inline constexpr Duration kTickInterval = std::chrono::milliseconds(5);
inline constexpr Duration kMinReadTimeout = 4 * kTickInterval;

// Work goes around a disk that needs this many times as long as the others. Going around it at
// least doubles their load.
inline constexpr int kSlownessFactor = 4;

// See DiskQueue::measure_read_time().
inline constexpr size_t kMeasuredReadSize = 256 * kKiB;

// The time of a checkpoint's writes and syncs is measured separately.
enum class WriteSource : uint8_t { kCheckpoint, kBackground };

// The I/O path to one disk. It bounds the outstanding reads, orders overlapping writes, and
// measures the disk's delays.
class DiskQueue {
 public:
  // Each may be empty.
  struct Callbacks {
    // Runs every kTickInterval while operations are outstanding, and once afterwards.
    Callback<> on_tick;
    // An operation has succeeded after this inactivity, which is positive.
    Callback<Duration> on_answer;
    // Runs after each successful sync, before that sync's callback.
    Callback<> on_sync;
    // is_unreadable() has changed. Without this callback, it stays false.
    Callback<> on_readability_change;
  };

  DiskQueue(Clock& clock, DiskArray& disks, DiskAddress address, Callbacks callbacks = {});

  void read(uint64_t offset, size_t length, Callback<Result<ByteSpan>> on_complete);
  // A write that overlaps an outstanding one starts after it, so an abandoned write cannot land on
  // an extent after the extent was reused.
  void write(uint64_t offset, std::span<const ByteSpan> parts, Durability durability,
             WriteSource source, Callback<Status> on_complete);
  void sync(WriteSource source, Callback<Status> on_complete);
  // Reads one block, unless a read is outstanding.
  void send_probe();
  // Reads kMeasuredReadSize bytes ahead of the queued reads. The result is nullopt if that fails.
  void measure_read_time(Callback<std::optional<Duration>> on_complete,
                         size_t read_size = kMeasuredReadSize);
  // Reads the range, periodically while that fails. Has no effect on an unreadable disk.
  void verify_readable(uint64_t offset, size_t length);

  // True while a read of verify_readable() fails: that of a repaired range, or that of an unrelated
  // block after any read error.
  [[nodiscard]] bool is_unreadable() const { return unreadable_range_.has_value(); }
  [[nodiscard]] const ReadLatencyMeter& get_read_latency() const { return read_latency_; }
  // Returns the age of the oldest outstanding read, or zero.
  [[nodiscard]] Duration get_read_age() const;
  // Returns for how long reads have been outstanding without the success of any. Unlike their age,
  // it stays short on a saturated disk.
  [[nodiscard]] Duration get_read_silence() const {
    return std::min(get_read_age(), busy_time_ - last_read_busy_time_);
  }
  // True if a read should measure a disk that reads avoid. Such reads leave it mostly idle.
  [[nodiscard]] bool is_read_sample_due() const;
  // Returns the time without any answer while operations were outstanding.
  [[nodiscard]] Duration get_inactivity() const { return inactivity_; }
  // Of all operations, and of the outstanding reads so far.
  [[nodiscard]] Duration get_recent_max_latency() const;
  // Returns the time in which operations of WriteSource::kCheckpoint were outstanding.
  [[nodiscard]] Duration get_recent_checkpoint_time() const {
    return checkpoint_time_.get_value(clock_.get_time());
  }
  // Of the completed writes of WriteSource::kCheckpoint.
  [[nodiscard]] uint64_t get_checkpoint_bytes() const { return checkpoint_bytes_; }
  // Checkpoints that occupy a disk for less than a tenth of the time delay no host.
  [[nodiscard]] bool is_busy_with_checkpoints() const {
    return get_recent_checkpoint_time() >= DecayingDuration::kTimeConstant / 10;
  }
  [[nodiscard]] bool has_checkpoint_operations() const { return checkpoint_operation_count_ > 0; }

  // Writes are durable if a sync followed them and this count has not changed since they started.
  [[nodiscard]] uint64_t get_failure_count() const { return failure_count_; }
  void record_failure() { ++failure_count_; }
  // Counts the I/O errors of writes and syncs since the last successful sync. Operations that were
  // outstanding together count once.
  [[nodiscard]] uint64_t get_write_error_count() const { return write_error_count_; }
  void clear_write_errors() { write_error_count_ = 0; }

 private:
  struct QueuedRead {
    uint64_t offset;
    size_t length;
    Callback<Result<ByteSpan>> on_complete;
  };

  struct QueuedWrite {
    uint64_t offset;
    Bytes data;
    Durability durability;
    WriteSource source;
    Callback<Status> on_complete;
  };

  struct StartTime {
    TimePoint time;
    Duration busy_time;
  };

  struct OutstandingRead : QueuedRead {
    StartTime start;
  };

  struct Range {
    uint64_t offset;
    size_t length;
  };

  void handle_read_error(uint64_t offset);
  void retry_unreadable_range();
  void start_read(QueuedRead read);
  void finish_read(OutstandingRead& slot, Result<ByteSpan> result);
  void start_queued_reads();
  void start_write(uint64_t offset, std::span<const ByteSpan> parts, Durability durability,
                   WriteSource source, Callback<Status> on_complete);
  void start_queued_writes();
  [[nodiscard]] bool overlaps_outstanding_write(uint64_t offset, size_t length) const;
  Callback<Status> track_write(WriteSource source, Callback<Status> on_complete);
  StartTime record_start();
  [[nodiscard]] Duration get_elapsed_time(StartTime start) const;
  // Returns the operation's latency.
  Duration record_completion(StartTime start, bool is_success);
  void update_checkpoint_time();
  void handle_tick();

  Clock& clock_;
  DiskArray& disks_;
  DiskAddress address_;
  Callbacks callbacks_;
  std::unique_ptr<Timer> tick_timer_;
  std::unique_ptr<Timer> verification_timer_;
  std::optional<Range> unreadable_range_;
  size_t pending_verification_count_ = 0;
  Duration busy_time_{};            // The sum of all ticks with outstanding operations.
  Duration last_read_busy_time_{};  // busy_time_ at the last successful read.
  Duration inactivity_{};
  ReadLatencyMeter read_latency_{kMinReadTimeout};
  TimePoint next_read_sample_time_;
  DecayingDuration max_latency_;
  DecayingDuration checkpoint_time_;
  TimePoint checkpoint_update_time_;
  size_t checkpoint_operation_count_ = 0;
  uint64_t checkpoint_bytes_ = 0;
  uint64_t failure_count_ = 0;
  uint64_t write_error_count_ = 0;
  size_t operation_count_ = 0;
  size_t outstanding_read_bytes_ = 0;
  absl::btree_map<Duration, size_t> read_counts_by_start_time_;  // Keys are values of busy_time_.
  std::deque<QueuedRead> queued_reads_;
  SlotPool<OutstandingRead> outstanding_reads_;
  std::map<uint64_t, uint64_t> write_offsets_by_end_;
  std::deque<QueuedWrite> queued_writes_;
};

}  // namespace pairstore::stripes
