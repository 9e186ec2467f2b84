#pragma once

#include "store/stripes/disk_table.h"
#include "store/stripes/segment_table.h"
#include "store/stripes/stall_timeout.h"

namespace pairstore::stripes {

// Sets Disk::speed. A disk falls behind only relative to other disks that can take its place: they
// must have done the same work in a fraction of the time. SlowDiskProber ends kSlow and kExcluded.
//
//   kNormal  -> kStalled  It has answered nothing for the StallTimeout, and for longer than a
//                         working shelf's backlog would take at the other disks' rate.
//   kNormal  -> kSlow     It answers, but checkpoints have waited for it for seconds and the other
//                         disks write twice as fast, or ReadSpeedProber has reported it.
//   kStalled -> kNormal   It has completed the writes of the abandoned checkpoint.
//   kStalled -> kSlow     It answers again, but takes long to complete them.
//   kSlow -> kExcluded    Checkpoints lack the space to leave it out with full parity, have waited
//                         for it for seconds, and write under 3 MiB/s in all.
//   kExcluded -> kSlow    The other disks are too few for a checkpoint.
class DiskSpeedMonitor {
 public:
  // is_awaited tells whether the running checkpoint writes to a disk. on_change runs after a disk's
  // speed has changed.
  DiskSpeedMonitor(StoreEnvironment& environment, const DiskTable& disks, const SegmentTable& table,
                   std::function<bool(size_t disk_index)> is_awaited, Callback<> on_change);

  // See DiskQueue::Callbacks.
  void handle_tick(size_t disk_index);
  void handle_answer(size_t disk_index, Duration inactivity);
  // The waits of consecutive checkpoints for a slow disk add up only while they delay hosts.
  void start_checkpoint(bool is_urgent);
  // Call after each change of a disk's state. It does not call on_change.
  void readmit_needed_disks();
  // disks must be preferred.
  void handle_slow_disks(const DiskMask& disks);

 private:
  struct History {
    // The current inactivity at the last measurement of the other disks, or zero.
    Duration measurement_inactivity{};
    // Of the last measurement for another disk. Unset while it is outstanding, or if it has failed.
    std::optional<Duration> read_time;
    bool is_measuring = false;
    Duration lag_time{};           // For which checkpoints have waited, with the disk an outlier.
    uint64_t lag_start_bytes = 0;  // DiskQueue::get_checkpoint_bytes() when lag_time began.
    uint64_t lag_start_pool_bytes = 0;   // Their sum over all disks. Only for a slow disk.
    std::optional<Duration> drain_time;  // Since a stalled disk's first answer.
  };

  void check_inactivity(size_t disk_index);
  void measure_read_time(size_t disk_index, Duration max_latency);
  void check_checkpoint_time(size_t disk_index);
  // Demotes lagging_disks if other disks exceed their rate, which is bytes in lag_time.
  Task<> confirm_slow_disks(DiskMask lagging_disks, uint64_t bytes, Duration lag_time);
  // Returns false if a write fails, or if they do not all complete by deadline.
  Task<bool> write_probes(size_t disk_index, uint64_t write_size, TimePoint deadline);
  void check_stalled_disk(size_t disk_index);
  [[nodiscard]] bool is_checkpoint_time_outlier(const Disk& disk) const;
  void mark_stalled(size_t disk_index);
  void mark_slow(size_t disk_index);
  void exclude_disk(size_t disk_index);

  StoreEnvironment& environment_;
  const DiskTable& disks_;
  const SegmentTable& table_;
  std::function<bool(size_t)> is_awaited_;
  Callback<> on_change_;
  StallTimeout stall_timeout_;
  std::array<History, kMaxDiskCount> histories_{};
  // Refuted suspicions postpone the next confirmation, whose writes delay the checkpoint.
  Duration confirmation_delay_{};
  TimePoint next_confirmation_time_;
  Task<> confirmation_;
};

}  // namespace pairstore::stripes
