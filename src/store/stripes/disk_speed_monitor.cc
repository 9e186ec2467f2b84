#include "store/stripes/disk_speed_monitor.h"

#include "base/rate_limiter.h"
#include "base/test_hooks.h"
#include "protocol/shelf_protocol.h"

namespace pairstore::stripes {
namespace {

// An answer to a read after this inactivity distinguishes a busy disk from a frozen one.
constexpr Duration kProbeDelay = 2 * kTickInterval;
// A working disk is silent while its device transfers the disk log's writes, or another pool's.
constexpr size_t kShelfBacklogSize = 8 * kMiB;
constexpr int kReadsPerBacklog = kShelfBacklogSize / kMeasuredReadSize;
constexpr Duration kMaxLagTime = std::chrono::seconds(3);
constexpr Duration kMaxDrainTime = std::chrono::seconds(1);
// A rate limit can let the first write pass at once, so one write shows no rate.
constexpr uint64_t kProbeWriteCount = 8;
// Leaving out a shelf doubles the load of the others.
constexpr int kMinPeerRateFactor = 2;
constexpr Duration kMaxConfirmationDelay = std::chrono::seconds(24);
// Of checkpoints, on all disks together. Above it, a 4+2 pool completes 30 MiB of writes within the
// 15 s that hosts tolerate, and parity matters more (journal/5202-excluding-a-very-slow-shelf.md).
constexpr uint64_t kMaxExcludingBytesPerSecond = 3 * kMiB;

uint64_t sum_checkpoint_bytes(const DiskTable& disks) {
  uint64_t total_bytes = 0;
  for (size_t index = 0; index < disks.get_disk_count(); ++index) {
    total_bytes += disks.get_disk(index).queue.get_checkpoint_bytes();
  }
  return total_bytes;
}

}  // namespace

DiskSpeedMonitor::DiskSpeedMonitor(StoreEnvironment& environment, const DiskTable& disks,
                                   const SegmentTable& table,
                                   std::function<bool(size_t)> is_awaited, Callback<> on_change)
    : environment_(environment),
      disks_(disks),
      table_(table),
      is_awaited_(std::move(is_awaited)),
      on_change_(std::move(on_change)),
      stall_timeout_(environment.runtime) {}

void DiskSpeedMonitor::handle_tick(size_t disk_index) {
  const Disk& disk = disks_.get_disk(disk_index);
  if (disk.speed == DiskSpeed::kStalled) check_stalled_disk(disk_index);
  if (disk.is_preferred()) check_inactivity(disk_index);
  if (disk.is_preferred() || (disk.is_usable() && is_awaited_(disk_index))) {
    check_checkpoint_time(disk_index);
  }
}

void DiskSpeedMonitor::start_checkpoint(bool is_urgent) {
  for (size_t index = 0; index < disks_.get_disk_count(); ++index) {
    if (!is_urgent && disks_.get_disk(index).is_slow()) histories_[index].lag_time = {};
  }
}

void DiskSpeedMonitor::readmit_needed_disks() {
  if (disks_.has_write_quorum(disks_.get_usable_disks())) return;
  for (size_t index = 0; index < disks_.get_disk_count(); ++index) {
    Disk& disk = disks_.get_disk(index);
    if (disk.speed == DiskSpeed::kExcluded) disk.speed = DiskSpeed::kSlow;
  }
}

void DiskSpeedMonitor::handle_answer(size_t disk_index, Duration inactivity) {
  History& history = histories_[disk_index];
  history.measurement_inactivity = {};
  const DiskSpeed speed = disks_.get_disk(disk_index).speed;
  if (speed == DiskSpeed::kNormal || speed == DiskSpeed::kStalled)
    stall_timeout_.add_sample(inactivity);
  if (speed == DiskSpeed::kStalled && !history.drain_time) history.drain_time.emplace();
}

void DiskSpeedMonitor::check_inactivity(size_t disk_index) {
  DiskQueue& queue = disks_.get_disk(disk_index).queue;
  const Duration inactivity = queue.get_inactivity();
  Duration& measurement_inactivity = histories_[disk_index].measurement_inactivity;
  if (inactivity < kProbeDelay) {
    measurement_inactivity = {};
    return;
  }
  queue.send_probe();
  const Duration timeout = stall_timeout_.get_timeout();
  if (inactivity < timeout / 2) return;
  DiskMask fast_disks = disks_.select_disks([&](const Disk& peer) {
    return peer.is_preferred() && peer.queue.get_inactivity() < kProbeDelay &&
           kSlownessFactor * peer.queue.get_recent_max_latency() <= inactivity;
  });
  if (!disks_.has_write_quorum(fast_disks)) return;

  // The other disks may only be idle, so they have to show their rate.
  const bool is_measurement_due = inactivity >= 2 * measurement_inactivity;
  if (is_measurement_due) measurement_inactivity = inactivity;
  for (size_t index = 0; index < disks_.get_disk_count(); ++index) {
    if (is_measurement_due && index != disk_index) {
      measure_read_time(index, inactivity / kSlownessFactor);
    }
    const std::optional<Duration>& read_time = histories_[index].read_time;
    if (!read_time || kReadsPerBacklog * *read_time > inactivity) fast_disks.reset(index);
  }
  if (inactivity < timeout || !disks_.has_write_quorum(fast_disks)) return;
  record_probe("stripes.disk_stalled");
  for (const size_t index :
       disks_.get_shelf_disks(disks_.get_disk(disk_index).address.shelf_index)) {
    const Disk& sibling = disks_.get_disk(index);
    if (sibling.is_preferred() && sibling.queue.get_inactivity() >= kProbeDelay)
      mark_stalled(index);
  }
  on_change_();
}

// One block is read first. If that exceeds max_latency, the network may be congested, and the large
// read would only delay the others on its connection.
void DiskSpeedMonitor::measure_read_time(size_t disk_index, Duration max_latency) {
  Disk& disk = disks_.get_disk(disk_index);
  History& history = histories_[disk_index];
  history.read_time.reset();
  if (!disk.is_preferred() || std::exchange(history.is_measuring, true)) return;
  const auto record_read_time = [&history](std::optional<Duration> time) {
    history.is_measuring = false;
    history.read_time = time;
  };
  disk.queue.measure_read_time(
      [&disk, max_latency, record_read_time](std::optional<Duration> latency) {
        if (latency && *latency <= max_latency) {
          disk.queue.measure_read_time(record_read_time);
        } else {
          record_read_time(std::nullopt);
        }
      },
      kBlockSize);
}

void DiskSpeedMonitor::check_checkpoint_time(size_t disk_index) {
  const Disk& disk = disks_.get_disk(disk_index);
  if (!disk.queue.has_checkpoint_operations()) return;
  History& history = histories_[disk_index];
  const uint64_t checkpoint_bytes = disk.queue.get_checkpoint_bytes();
  if (history.lag_time == Duration::zero()) {
    history.lag_start_bytes = checkpoint_bytes;
    if (disk.is_slow()) history.lag_start_pool_bytes = sum_checkpoint_bytes(disks_);
  }
  history.lag_time =
      is_checkpoint_time_outlier(disk) ? history.lag_time + kTickInterval : Duration::zero();
  if (history.lag_time < kMaxLagTime || confirmation_.is_running() ||
      environment_.runtime.get_time() < next_confirmation_time_) {
    return;
  }
  if (disk.is_slow() && divide_by_rate(sum_checkpoint_bytes(disks_) - history.lag_start_pool_bytes,
                                       kMaxExcludingBytesPerSecond) >= history.lag_time) {
    history.lag_time = {};
    return;
  }
  // The disks of a slow shelf are left out together, which repeats only one checkpoint.
  DiskMask lagging_disks = disks_.select_disks(
      [&disk](const Disk& other) { return other.is_usable() && other.speed == disk.speed; });
  for (size_t index = 0; index < disks_.get_disk_count(); ++index) {
    if (histories_[index].lag_time < kMaxLagTime / 2) lagging_disks.reset(index);
  }
  // The disk may have almost completed one more write.
  const uint64_t max_bytes = checkpoint_bytes - history.lag_start_bytes + kMaxDiskTransferSize;
  confirmation_ = confirm_slow_disks(lagging_disks, max_bytes, std::exchange(history.lag_time, {}));
}

// A disk with a rate limit answers at once while it stays below that rate. So if all have similar
// limits, the checkpoint waits for only one of them, and the others seem idle.
Task<> DiskSpeedMonitor::confirm_slow_disks(DiskMask lagging_disks, uint64_t bytes,
                                            Duration lag_time) {
  const uint64_t max_write_size =
      std::min<uint64_t>(table_.get_geometry().rows_per_extent * kBlockSize, kMaxDiskTransferSize);
  const uint64_t bytes_per_second =
      1 + static_cast<uint64_t>(static_cast<double>(bytes) / to_seconds(lag_time));
  const uint64_t probe_bytes = bytes_per_second * (kMaxLagTime / std::chrono::seconds(1));
  const uint64_t write_size =
      std::min(align_up((probe_bytes / kProbeWriteCount) + 1, kBlockSize), max_write_size);
  const Duration lagging_duration =
      std::min(kMaxLagTime, divide_by_rate(kProbeWriteCount * write_size, bytes_per_second));
  const TimePoint start_time = environment_.runtime.get_time();
  const TimePoint deadline = start_time + (lagging_duration / kMinPeerRateFactor) + kTickInterval;

  const DiskMask slow_disks = lagging_disks & ~disks_.get_preferred_disks();
  std::vector<std::pair<size_t, Task<bool>>> probes;
  for (size_t index = 0; index < disks_.get_disk_count(); ++index) {
    if (lagging_disks[index] || !disks_.get_disk(index).is_preferred()) continue;
    probes.emplace_back(index, write_probes(index, write_size, deadline));
  }
  DiskMask fast_disks;
  for (const auto& probe : probes) {
    const bool is_fast = co_await probe.second;
    fast_disks[probe.first] = is_fast;
  }
  const DiskMask preferred_disks = disks_.get_preferred_disks();
  if (disks_.can_leave_out(preferred_disks & ~fast_disks)) {
    for (size_t index = 0; index < disks_.get_disk_count(); ++index) {
      if (slow_disks[index] && disks_.get_disk(index).speed == DiskSpeed::kSlow)
        exclude_disk(index);
    }
    handle_slow_disks(lagging_disks & ~slow_disks & preferred_disks);
    co_return;
  }
  record_probe("stripes.slow_disk_refuted");
  const bool is_repetition = start_time < next_confirmation_time_ + kMaxConfirmationDelay;
  confirmation_delay_ =
      is_repetition ? std::min(2 * confirmation_delay_, kMaxConfirmationDelay) : Duration::zero();
  confirmation_delay_ = std::max(confirmation_delay_, kMaxLagTime);
  next_confirmation_time_ = environment_.runtime.get_time() + confirmation_delay_;
}

Task<bool> DiskSpeedMonitor::write_probes(size_t disk_index, uint64_t write_size,
                                          TimePoint deadline) {
  const uint64_t extent_size = table_.get_geometry().rows_per_extent * kBlockSize;
  const Bytes data(write_size, std::byte{0x5a});
  Disk& disk = disks_.get_disk(disk_index);
  for (uint64_t count = 0; count < kProbeWriteCount && disk.is_preferred(); ++count) {
    // The write starts while the extent is free. DiskQueue orders it before a later segment's.
    const std::vector<uint16_t> extents = table_.list_free_extents(disk_index, 1);
    if (extents.empty()) break;
    const Status status = co_await write_to_disk(disk, extents.front() * extent_size, data);
    if (!status || environment_.runtime.get_time() > deadline) co_return false;
  }
  co_return true;
}

void DiskSpeedMonitor::handle_slow_disks(const DiskMask& disks) {
  for (size_t index = 0; index < disks_.get_disk_count(); ++index) {
    if (disks[index]) mark_slow(index);
  }
  on_change_();
}

// A checkpoint writes as much to each of its columns, so their times are comparable.
bool DiskSpeedMonitor::is_checkpoint_time_outlier(const Disk& disk) const {
  if (!disk.queue.is_busy_with_checkpoints()) return false;
  const Duration time = disk.queue.get_recent_checkpoint_time();
  return disks_.can_leave_out(disks_.select_disks([&](const Disk& peer) {
    return peer.is_preferred() && kSlownessFactor * peer.queue.get_recent_checkpoint_time() > time;
  }));
}

void DiskSpeedMonitor::check_stalled_disk(size_t disk_index) {
  Disk& disk = disks_.get_disk(disk_index);
  std::optional<Duration>& drain_time = histories_[disk_index].drain_time;
  // An idle queue has no further tick or answer. Its last operations have failed.
  if (!drain_time && disk.queue.get_inactivity() == Duration::zero()) drain_time.emplace();
  if (!drain_time) return;
  *drain_time += kTickInterval;
  if (!disk.queue.has_checkpoint_operations()) {
    record_probe("stripes.stalled_disk_answers");
    disk.speed = DiskSpeed::kNormal;
    on_change_();
  } else if (*drain_time >= kMaxDrainTime) {
    mark_slow(disk_index);
    on_change_();
  }
}

void DiskSpeedMonitor::mark_stalled(size_t disk_index) {
  disks_.get_disk(disk_index).speed = DiskSpeed::kStalled;
  histories_[disk_index].drain_time.reset();
  environment_.logger.log_warning("disk {} does not answer; continuing without it",
                                  disks_.get_disk_name(disk_index));
}

void DiskSpeedMonitor::mark_slow(size_t disk_index) {
  record_probe("stripes.disk_slow");
  Disk& disk = disks_.get_disk(disk_index);
  disk.speed = DiskSpeed::kSlow;
  disk.queue.record_failure();  // The current checkpoint starts again, instead of waiting.
  histories_[disk_index].lag_time = {};
  environment_.logger.log_warning(
      "disk {} is at least {} times slower than the others; checkpoints leave it out while they "
      "can keep full parity; check its device and the network to its shelf",
      disks_.get_disk_name(disk_index), kSlownessFactor);
}

void DiskSpeedMonitor::exclude_disk(size_t disk_index) {
  record_probe("stripes.disk_excluded");
  Disk& disk = disks_.get_disk(disk_index);
  disk.speed = DiskSpeed::kExcluded;
  disk.queue.record_failure();
  histories_[disk_index].lag_time = {};
  environment_.logger.log_warning(
      "disk {} holds checkpoints below {} MiB/s, and the pool is too full to leave it out with "
      "full parity; continuing without it and with less parity; check its device and the network "
      "to its shelf",
      disks_.get_disk_name(disk_index), kMaxExcludingBytesPerSecond / kMiB);
}

}  // namespace pairstore::stripes
