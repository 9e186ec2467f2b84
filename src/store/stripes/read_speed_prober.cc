#include "store/stripes/read_speed_prober.h"

#include "runtime/condition.h"

namespace pairstore::stripes {
namespace {

constexpr Duration kSurveyInterval = std::chrono::seconds(10);
// A disk is slow at this score. Each round in which it is an outlier adds 1.
constexpr int kSlowScore = 5;
// Any other round subtracts this, so the score grows only if over two thirds of the reads are slow.
constexpr int kFastReadCredit = 2;
constexpr int kMaxRoundsPerSurvey = 20;
constexpr Duration kReadInterval = std::chrono::milliseconds(500);
// Covers a seek on one disk beside a cache hit on the others.
constexpr Duration kReadTimeTolerance = std::chrono::milliseconds(20);

Task<std::optional<Duration>> measure_disk(Disk& disk) {
  if (!disk.is_in_service() || disk.speed == DiskSpeed::kSlow ||
      disk.speed == DiskSpeed::kExcluded) {
    co_return std::nullopt;
  }
  Completion<std::optional<Duration>> completion;
  disk.queue.measure_read_time(completion.make_callback());
  co_return co_await completion;
}

}  // namespace

ReadSpeedProber::ReadSpeedProber(Clock& clock, const DiskTable& disks, const SegmentTable& table,
                                 Callback<const DiskMask&> on_slow_disks)
    : clock_(clock), disks_(disks), table_(table), on_slow_disks_(std::move(on_slow_disks)) {}

Task<> ReadSpeedProber::run_probes() {
  while (true) {
    co_await sleep_for(clock_, kSurveyInterval);
    co_await run_survey();
  }
}

// A lossy link passes some reads, so one fast read does not clear a disk.
Task<> ReadSpeedProber::run_survey() {
  std::array<int, kMaxDiskCount> scores{};
  for (int round = 0; round < kMaxRoundsPerSurvey && !has_uneven_load(); ++round) {
    const ReadTimes times = co_await measure_disks();
    const DiskMask outliers = find_outliers(times);
    DiskMask slow_disks;
    for (size_t index = 0; index < disks_.get_disk_count(); ++index) {
      int& score = scores[index];
      if (times[index]) score = std::max(score + (outliers[index] ? 1 : -kFastReadCredit), 0);
      slow_disks[index] = score == kSlowScore;
      if (slow_disks[index]) score = 0;
    }
    if (slow_disks.any()) on_slow_disks_(slow_disks);
    if (std::ranges::max(scores) == 0) break;
  }
}

// One disk of each shelf at a time, because a shelf's disks may share a device.
Task<ReadSpeedProber::ReadTimes> ReadSpeedProber::measure_disks() {
  ReadTimes times;
  for (size_t slot_index = 0; slot_index < disks_.get_slot_count(); ++slot_index) {
    std::vector<std::pair<size_t, Task<std::optional<Duration>>>> reads;
    for (size_t index = 0; index < disks_.get_disk_count(); ++index) {
      Disk& disk = disks_.get_disk(index);
      if (disk.address.slot_index == slot_index) reads.emplace_back(index, measure_disk(disk));
    }
    for (const auto& read : reads) {
      const std::optional<Duration> time = co_await read.second;
      times[read.first] = time;
    }
    // A lossy link is fast directly after a retransmission. Also, a slow read can make its disk
    // count as stalled until shortly after the answer.
    co_await sleep_for(clock_, kReadInterval);
  }
  co_return times;
}

DiskMask ReadSpeedProber::find_outliers(const ReadTimes& times) const {
  const DiskMask preferred_disks = disks_.get_preferred_disks();
  DiskMask outliers;
  for (size_t index = 0; index < disks_.get_disk_count(); ++index) {
    const std::optional<Duration>& time = times[index];
    if (!time || !preferred_disks[index]) continue;
    DiskMask comparable_disks = preferred_disks;
    for (size_t peer_index = 0; peer_index < disks_.get_disk_count(); ++peer_index) {
      const std::optional<Duration>& peer_time = times[peer_index];
      if (peer_time && (kSlownessFactor * *peer_time) + kReadTimeTolerance <= *time) {
        comparable_disks.reset(peer_index);
      }
    }
    outliers[index] = disks_.can_leave_out(comparable_disks);
  }
  return outliers;
}

// A rebuild writes to only some disks, and a checkpoint's window queues at the slowest one.
bool ReadSpeedProber::has_uneven_load() const {
  return table_.get_degraded_bytes() > 0 ||
         std::ranges::any_of(disks_.get_disks(), [](const std::unique_ptr<Disk>& disk) {
           return disk->queue.is_busy_with_checkpoints();
         });
}

}  // namespace pairstore::stripes
