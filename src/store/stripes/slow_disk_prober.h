#pragma once

#include "runtime/condition.h"
#include "store/stripes/segment_table.h"

namespace pairstore::stripes {

// Returns a slow disk to normal use once it keeps up with the others. A probe writes, syncs and
// reads free extents, on that disk and on one disk of each other shelf at the same time. Each
// success doubles the size of the next probe, so a disk that is still slow gets only small ones.
class SlowDiskProber {
 public:
  // on_recovery runs from the event loop after a disk's speed has changed.
  SlowDiskProber(StoreEnvironment& environment, const DiskTable& disks, const SegmentTable& table,
                 Callback<> on_recovery);

  // Requires that every segment has been restored.
  void start_task() { task_ = run_probes(); }
  // A disk may have become slow.
  void check_for_work() { changed_.notify_all(); }

 private:
  struct Episode {
    TimePoint first_probe_time;
    uint64_t probe_size = 0;
    bool has_probe_failed = false;  // The last one.
  };

  struct History {
    std::optional<Episode> episode;  // Set while the disk is slow.
    std::optional<TimePoint> recovery_time;
    Duration hold_time{};  // From the start of an episode to its first probe.
    Task<> probe;
  };

  // The last transfer that a probe was compared with. It can outlast that probe.
  struct PeerTransfer {
    TimePoint start_time;
    std::optional<Duration> time;  // The result of measure_transfer(), once task has ended.
    Task<> task;
  };

  Task<> run_probes();
  void start_episode(History& history) const;
  // Returns the other shelves with a preferred disk. Each of them then has a running transfer.
  ShelfMask start_peer_transfers(size_t disk_index, uint64_t size_bytes);
  Task<> run_peer_transfer(PeerTransfer& peer, size_t disk_index, uint64_t size_bytes);
  Task<> probe_disk(size_t disk_index);
  // Returns nullopt if an operation fails.
  Task<std::optional<Duration>> measure_transfer(size_t disk_index, uint64_t size_bytes);

  StoreEnvironment& environment_;
  const DiskTable& disks_;
  const SegmentTable& table_;
  Callback<> on_recovery_;
  Condition changed_;
  std::array<PeerTransfer, kMaxShelfCount> peer_transfers_;
  std::array<History, kMaxDiskCount> histories_;
  Task<> task_;
};

}  // namespace pairstore::stripes
