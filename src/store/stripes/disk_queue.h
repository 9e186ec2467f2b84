#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <map>

#include "runtime/clock.h"
#include "runtime/latency_estimator.h"
#include "shelf/disk_array.h"
#include "store/stripes/stall_timeout.h"

namespace pairstore::stripes {

// Delays are counted in timer ticks, so that a pause of this process is not blamed on a disk.
inline constexpr Duration kTickInterval = std::chrono::milliseconds(5);
inline constexpr Duration kMinReadTimeout = 4 * kTickInterval;

// Measured over all disks of a pool, so that each disk is judged relative to the others.
struct DiskLatencies {
  LatencyEstimator reads{kMinReadTimeout};
  StallTimeout inactive_periods;
};

// The I/O path to one disk. It bounds the outstanding reads, orders overlapping writes, and
// measures how long the disk has left operations unanswered.
class DiskQueue {
 public:
  // on_tick runs every kTickInterval while operations are outstanding, and once afterwards.
  // on_sync runs after each successful sync, before that sync's callback.
  DiskQueue(Clock& clock, DiskArray& disks, DiskAddress address, DiskLatencies& latencies,
            Callback<> on_tick, Callback<> on_sync);

  void read(uint64_t offset, size_t length, Callback<Result<ByteSpan>> on_complete);
  // A write that overlaps an outstanding one starts after it, so an abandoned write cannot land on
  // an extent after the extent was reused.
  void write(uint64_t offset, std::span<const ByteSpan> parts, Durability durability,
             Callback<Status> on_complete);
  void sync(Callback<Status> on_complete);
  // Makes sure that a read is outstanding. An answer distinguishes a busy disk from a frozen one.
  void send_probe();

  // True if a read has been outstanding for so long that reconstruction is likely to be faster.
  [[nodiscard]] bool is_lagging() const;
  // Returns the time without any answer while operations were outstanding.
  [[nodiscard]] Duration get_inactivity() const { return inactivity_; }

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
    Callback<Status> on_complete;
  };

  void start_read(QueuedRead read);
  void start_queued_reads();
  void start_write(uint64_t offset, std::span<const ByteSpan> parts, Durability durability,
                   Callback<Status> on_complete);
  void start_queued_writes();
  [[nodiscard]] bool overlaps_outstanding_write(uint64_t offset, size_t length) const;
  Callback<Status> track_write(Callback<Status> on_complete);
  void record_start();
  void record_completion(bool is_success);
  void handle_tick();

  DiskArray& disks_;
  DiskAddress address_;
  DiskLatencies& latencies_;
  Callback<> on_tick_;
  Callback<> on_sync_;
  std::unique_ptr<Timer> tick_timer_;
  Duration busy_time_{};  // The sum of all ticks with outstanding operations.
  Duration inactivity_{};
  uint64_t failure_count_ = 0;
  uint64_t write_error_count_ = 0;
  size_t operation_count_ = 0;
  size_t outstanding_read_bytes_ = 0;
  absl::btree_map<Duration, size_t> read_counts_by_start_time_;  // Keys are values of busy_time_.
  std::deque<QueuedRead> queued_reads_;
  std::map<uint64_t, uint64_t> write_offsets_by_end_;
  std::deque<QueuedWrite> queued_writes_;
};

}  // namespace pairstore::stripes
