#include "ha/mirror/backlog_limiter.h"

#include <algorithm>
#include <ranges>

#include "base/test_hooks.h"
#include "config/units.h"
#include "ha/recovery/journal_copy.h"
#include "runtime/condition.h"

namespace pairstore {
namespace {

// The rest of a takeover's 15 s is for the detection, the log's end and the store.
constexpr uint64_t kMaxBacklogSeconds = 6;
// Holds the largest record several times.
constexpr uint64_t kMinBacklogLimitBytes = kMiB;
constexpr Duration kSamplePeriod = std::chrono::seconds(1);
// The highest rate of this many periods counts, so that a brief stall does not lower the limit.
constexpr size_t kSampleCount = 8;
constexpr size_t kPeriodsPerMeasurement = 4;
// A measurement doubles its read size until a read takes this long, and kMinDurationGrowth times as
// long as the previous one. Otherwise a stall or a queue has determined its duration, not its size.
constexpr Duration kMinMeasuredReadDuration = std::chrono::milliseconds(100);
constexpr double kMinDurationGrowth = 1.5;
constexpr uint64_t kFirstMeasuredReadSize = 64 * kKiB;

uint64_t compute_rate(uint64_t byte_count, Duration duration) {
  return static_cast<uint64_t>(
      static_cast<double>(byte_count) /
      to_seconds(std::max<Duration>(duration, std::chrono::microseconds(1))));
}

}  // namespace

BacklogLimiter::BacklogLimiter(const NodeContext& node, ShelfReservation& reservation,
                               const DiskLogWriter& disk_log, Callbacks callbacks)
    : node_(node),
      ring_(node.replica.get_ring()),
      reservation_(reservation),
      disk_log_(disk_log),
      callbacks_(std::move(callbacks)),
      mirrored_offset_(ring_.get_head().offset),
      task_(run_periods()) {}

BacklogLimiter::~BacklogLimiter() { ring_.set_backlog_limit(0, std::nullopt); }

void BacklogLimiter::record_mirrored_offset(uint64_t offset) {
  mirrored_offset_ = std::max(mirrored_offset_, offset);
  ring_.set_backlog_limit(mirrored_offset_, max_backlog_bytes_);
}

// The write rate shows only what the hosts have asked for, so no limit applies without a read rate.
Task<> BacklogLimiter::run_periods() {
  while (true) {
    const TimePoint start_time = node_.runtime.get_time();
    const uint64_t start_bytes = disk_log_.get_logged_bytes();
    co_await sleep_for(node_.runtime, kSamplePeriod);
    samples_.push_front({.write_rate = compute_rate(disk_log_.get_logged_bytes() - start_bytes,
                                                    node_.runtime.get_time() - start_time)});
    samples_.resize(std::min(samples_.size(), kSampleCount));
    if (!callbacks_.is_mirror_in_sync() &&
        ring_.get_head().offset - get_backlog_offset() > compute_max_backlog_bytes() / 2 &&
        !has_read_rate(kPeriodsPerMeasurement)) {
      samples_.front().read_rate = co_await measure_read_rate();
    }
    apply_limit();
  }
}

uint64_t BacklogLimiter::get_backlog_offset() const {
  return std::max(mirrored_offset_, ring_.get_tail().offset);
}

uint64_t BacklogLimiter::compute_max_backlog_bytes() const {
  // All pools of a controller are recovered at once, from the same shelves.
  const size_t pools_per_controller = (node_.pool.get_pair().pools.size() + 1) / kControllerCount;
  uint64_t rate = 0;
  for (const RateSample& sample : samples_) {
    rate = std::max({rate, sample.write_rate, sample.read_rate.value_or(0) / pools_per_controller});
  }
  return std::max(rate * kMaxBacklogSeconds, kMinBacklogLimitBytes);
}

bool BacklogLimiter::has_read_rate(size_t period_count) const {
  return std::ranges::any_of(samples_ | std::views::take(period_count),
                             [](const RateSample& sample) { return sample.read_rate.has_value(); });
}

Task<std::optional<uint64_t>> BacklogLimiter::measure_read_rate() {
  const std::optional<size_t> shelf_index = disk_log_.find_current_shelf();
  if (!shelf_index) co_return std::nullopt;
  record_probe("backlog.read_rate_measured");
  const uint64_t capacity = ring_.get_capacity();
  uint64_t offset = align_down(get_backlog_offset(), kBlockSize) % capacity;
  uint64_t rate = 0;
  std::optional<Duration> previous_duration;
  for (uint64_t size = kFirstMeasuredReadSize;; offset += std::exchange(size, 2 * size)) {
    if (offset + size > capacity) offset = 0;
    const UninitializedBytes buffer(size);
    const TimePoint start_time = node_.runtime.get_time();
    const Status status = co_await read_log_disk(reservation_, *shelf_index,
                                                 reservation_.get_log_disk_id(*shelf_index),
                                                 capacity, offset, buffer.get_bytes());
    if (!status) co_return std::nullopt;
    const Duration duration = node_.runtime.get_time() - start_time;
    rate = std::max(rate, compute_rate(size, duration));
    const bool is_limited_by_size = duration >= kMinMeasuredReadDuration && previous_duration &&
                                    duration >= kMinDurationGrowth * *previous_duration;
    if (is_limited_by_size || 2 * size > std::min<uint64_t>(kMaxDiskTransferSize, capacity)) {
      co_return rate;
    }
    previous_duration = duration;
  }
}

void BacklogLimiter::apply_limit() {
  const bool had_limit = max_backlog_bytes_.has_value();
  max_backlog_bytes_.reset();
  if (!callbacks_.is_mirror_in_sync() && has_read_rate(kSampleCount) &&
      !is_mutation_enabled("backlog-limit")) {
    max_backlog_bytes_ = compute_max_backlog_bytes();
  }
  ring_.set_backlog_limit(mirrored_offset_, max_backlog_bytes_);
  if (had_limit) callbacks_.on_journal_space();
  if (ring_.get_usable_bytes() == ring_.get_capacity() || !ring_.is_half_full()) return;
  callbacks_.request_checkpoint();
  record_probe("backlog.limited");
  if (std::exchange(has_logged_limit_, true)) return;
  node_.logger.make_event_logger("mirror").log_warning(
      "checkpoints lag, so writes are slowed: at most {} of journal may be missing on {}, which "
      "the shelves can deliver in {} s",
      format_size(compute_max_backlog_bytes()), node_.get_partner_name(), kMaxBacklogSeconds);
}

}  // namespace pairstore
