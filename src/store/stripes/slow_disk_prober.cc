#include "store/stripes/slow_disk_prober.h"

#include "base/test_hooks.h"
#include "protocol/shelf_protocol.h"

namespace pairstore::stripes {
namespace {

constexpr Duration kProbeInterval = std::chrono::seconds(1);
constexpr uint64_t kFirstProbeSize = 128 * kKiB;
constexpr uint64_t kLastProbeSize = 2 * kMiB;
// The disks of a shelf may share a queue, so a probe waits for the previous one, up to this time.
constexpr Duration kMaxProbeWait = std::chrono::seconds(10);
// Half of the factor that makes a disk slow, so that one near that threshold does not alternate.
constexpr int kRecoveryFactor = kSlownessFactor / 2;
constexpr Duration kProbeTolerance = std::chrono::milliseconds(5);
// A disk that passes the probes and then is slow again, such as one with a burst allowance, waits
// twice as long each time.
constexpr Duration kMinHoldTime = std::chrono::seconds(10);
constexpr Duration kMaxHoldTime = std::chrono::minutes(5);

Task<Status> read_and_discard(Disk& disk, uint64_t offset, size_t length) {
  Completion<Status> completion;
  disk.queue.read(offset, length,
                  [resume = completion.make_callback()](const Result<ByteSpan>& data) mutable {
                    resume(data ? Status() : forward_error(data));
                  });
  co_return co_await completion;
}

Task<bool> await_successes(std::vector<Task<Status>> operations) {
  bool is_success = true;
  for (const Task<Status>& operation : operations) {
    const Status status = co_await operation;
    is_success = is_success && status.has_value();
  }
  co_return is_success;
}

}  // namespace

SlowDiskProber::SlowDiskProber(StoreEnvironment& environment, const DiskTable& disks,
                               const SegmentTable& table, Callback<> on_recovery)
    : environment_(environment),
      disks_(disks),
      table_(table),
      on_recovery_(std::move(on_recovery)),
      changed_(environment.runtime) {}

Task<> SlowDiskProber::run_probes() {
  while (true) {
    const DiskMask slow_disks = disks_.select_disks(&Disk::is_slow);
    if (slow_disks.none()) co_await changed_.wait();
    for (size_t index = 0; index < disks_.get_disk_count(); ++index) {
      if (!slow_disks[index]) continue;
      co_await sleep_for(environment_.runtime, kProbeInterval / slow_disks.count());
      History& history = histories_[index];
      if (!disks_.get_disk(index).is_slow() || history.probe.is_running()) continue;
      if (!history.episode) start_episode(history);
      if (environment_.runtime.get_time() < history.episode->first_probe_time) continue;
      history.probe = probe_disk(index);
      co_await changed_.wait_until([&history] { return !history.probe.is_running(); },
                                   kMaxProbeWait);
    }
  }
}

void SlowDiskProber::start_episode(History& history) const {
  const TimePoint now = environment_.runtime.get_time();
  const bool is_relapse = history.recovery_time && now - *history.recovery_time < kMaxHoldTime;
  history.hold_time =
      is_relapse ? std::clamp(2 * history.hold_time, kMinHoldTime, kMaxHoldTime) : Duration::zero();
  history.episode = {.first_probe_time = now + history.hold_time, .probe_size = kFirstProbeSize};
}

ShelfMask SlowDiskProber::start_peer_transfers(size_t disk_index, uint64_t size_bytes) {
  const size_t probed_shelf_index = disks_.get_disk(disk_index).address.shelf_index;
  ShelfMask shelves;
  for (size_t index = 0; index < disks_.get_disk_count(); ++index) {
    const size_t shelf_index = disks_.get_disk(index).address.shelf_index;
    if (shelf_index == probed_shelf_index || shelves[shelf_index] ||
        !disks_.get_disk(index).is_preferred()) {
      continue;
    }
    shelves.set(shelf_index);
    // Further transfers to a shelf that lags would only delay the checkpoints' writes there.
    PeerTransfer& peer = peer_transfers_[shelf_index];
    if (!peer.task.is_running()) peer.task = run_peer_transfer(peer, index, size_bytes);
  }
  return shelves;
}

Task<> SlowDiskProber::run_peer_transfer(PeerTransfer& peer, size_t disk_index,
                                         uint64_t size_bytes) {
  peer.start_time = environment_.runtime.get_time();
  peer.time = co_await measure_transfer(disk_index, size_bytes);
}

Task<> SlowDiskProber::probe_disk(size_t disk_index) {
  History& history = histories_[disk_index];
  const uint64_t size_bytes = history.episode->probe_size;
  const Task<std::optional<Duration>> transfer = measure_transfer(disk_index, size_bytes);
  const ShelfMask peer_shelves = start_peer_transfers(disk_index, size_bytes);
  const std::optional<Duration> time = co_await transfer;
  // A peer may have become slow, and cannot be left out until this disk has recovered. So the probe
  // does not wait for it: a running transfer counts with its time so far.
  std::optional<Duration> peer_time;
  for (size_t shelf_index = 0; shelf_index < kMaxShelfCount; ++shelf_index) {
    if (!peer_shelves[shelf_index]) continue;
    const PeerTransfer& peer = peer_transfers_[shelf_index];
    const std::optional<Duration> elapsed = environment_.runtime.get_time() - peer.start_time;
    peer_time = std::max(peer_time, peer.task.is_running() ? elapsed : peer.time);
  }
  changed_.notify_all();

  const bool is_success =
      time && (!peer_time || *time <= (kRecoveryFactor * *peer_time) + kProbeTolerance);
  // One late answer of a sound disk must not discard its earlier successes.
  if (!std::exchange(history.episode->has_probe_failed, !is_success) && !is_success) co_return;
  history.episode->probe_size = is_success ? 2 * size_bytes : kFirstProbeSize;
  if (!is_success || size_bytes < kLastProbeSize) co_return;
  record_probe("stripes.slow_disk_recovered");
  environment_.logger.log_info("disk {} is as fast as the others again",
                               disks_.get_disk_name(disk_index));
  history.episode.reset();
  history.recovery_time = environment_.runtime.get_time();
  disks_.get_disk(disk_index).speed = DiskSpeed::kNormal;
  on_recovery_();
}

Task<std::optional<Duration>> SlowDiskProber::measure_transfer(size_t disk_index,
                                                               uint64_t size_bytes) {
  Disk& disk = disks_.get_disk(disk_index);
  // A sync raises the write generation, which is the only evidence that a disk was rolled back.
  if (disk.needs_rebuild()) co_return std::nullopt;
  const TimePoint start_time = environment_.runtime.get_time();
  const uint64_t extent_size = table_.get_geometry().rows_per_extent * kBlockSize;
  const Bytes data(std::min({size_bytes, extent_size, uint64_t{kMaxDiskTransferSize}}),
                   std::byte{0x5a});
  // The writes start while the extents are free. DiskQueue orders them before a later segment's.
  const std::vector<uint16_t> extents =
      table_.list_free_extents(disk_index, size_bytes / data.size());
  std::vector<Task<Status>> writes;
  writes.reserve(extents.size());
  for (const uint16_t extent : extents)
    writes.push_back(write_to_disk(disk, extent * extent_size, data));
  bool is_success = co_await await_successes(std::move(writes));
  if (!is_success || disk.needs_rebuild() || !(disk.is_usable() || disk.is_slow())) {
    co_return std::nullopt;
  }
  const Status status = co_await sync_disk(disk);
  if (!status) co_return std::nullopt;
  std::vector<Task<Status>> reads;
  reads.reserve(extents.size());
  for (const uint16_t extent : extents)
    reads.push_back(read_and_discard(disk, extent * extent_size, data.size()));
  is_success = co_await await_successes(std::move(reads));
  if (!is_success) co_return std::nullopt;
  co_return environment_.runtime.get_time() - start_time;
}

}  // namespace pairstore::stripes
