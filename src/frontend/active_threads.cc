#include "frontend/active_threads.h"

#include <cmath>
#include <numeric>
#include <utility>

namespace pairstore {
namespace {

constexpr Duration kMinSampleInterval = std::chrono::milliseconds(35);
// A longer sample includes an idle time, and so underestimates the load that has followed it.
constexpr Duration kMaxSampleInterval = std::chrono::milliseconds(200);
// Outlasts the gaps between bursts.
constexpr Duration kActiveHoldDuration = std::chrono::seconds(2);
// Until the moving sums of the loads show the size of a new one.
constexpr Duration kOnsetDuration = std::chrono::milliseconds(300);
// Of the active threads, in the busiest sample of kActiveHoldDuration. Such a thread has more room
// than it seems, because its batches grow with its load.
constexpr double kTargetUtilization = 0.9;
// What one thread is given at first: 50,000 requests of 8 KiB per second. Busy time alone would
// overestimate the need, because more threads have smaller batches, and so are hardly less busy.
constexpr double kLoadPerThreadAndSecond = 50'000 * 16.0 * kKiB;
// Fewer threads need at least 1/kMaxBatchingGain of the busy time. This covers slow CPUs.
constexpr double kMaxBatchingGain = 1.4;
// Such threads do not show how much load waits in their sockets.
constexpr double kSaturatedUtilization = 0.97;
constexpr double kSaturationGrowthFactor = 1.5;

}  // namespace

ActiveThreads::ActiveThreads(size_t thread_count, size_t initial_count)
    : indexes_(thread_count),
      initial_count_(initial_count),
      active_count_(initial_count),
      expiry_times_(thread_count),
      sampled_busy_times_(thread_count) {
  std::iota(indexes_.begin(), indexes_.end(), 0);
}

void ActiveThreads::activate_initial_threads(TimePoint now) {
  std::ranges::sort(indexes_);
  active_count_ = initial_count_;
  TimePoint& expiry_time = expiry_times_[initial_count_ - 1];
  expiry_time = std::max(expiry_time, now + kOnsetDuration);
}

void ActiveThreads::update_selection(TimePoint now, int64_t new_load,
                                     std::span<const ThreadSample> samples) {
  unsampled_load_ += new_load;
  const Duration interval = now - sample_time_;
  if (interval < kMinSampleInterval) return;
  if (interval <= kMaxSampleInterval) {
    // A single sample can be the backlog of a stall elsewhere.
    const size_t previous_count =
        std::exchange(sampled_count_, get_needed_count(interval, samples));
    expiry_times_[std::min(sampled_count_, previous_count) - 1] = now + kActiveHoldDuration;
    size_t count = samples.size();
    while (expiry_times_[count - 1] <= now) --count;
    set_active_count(count, samples);
    replace_shared_thread(samples);
  }
  unsampled_load_ = 0;
  sample_time_ = now;
  std::ranges::transform(samples, sampled_busy_times_.begin(), &ThreadSample::busy_time);
}

size_t ActiveThreads::get_needed_count(Duration interval,
                                       std::span<const ThreadSample> samples) const {
  double own_utilization = 0;
  double own_load = 0;
  double total_load = 0;
  for (size_t index = 0; index < samples.size(); ++index) {
    const ThreadSample& sample = samples[index];
    const double utilization =
        std::chrono::duration<double>(sample.busy_time - sampled_busy_times_[index]) / interval;
    const auto own = static_cast<double>(sample.own_load);
    const double total = own + static_cast<double>(sample.foreign_load);
    if (own > 0) own_utilization += utilization * own / total;
    own_load += own;
    total_load += total;
  }
  if (own_load == 0) return 1;
  const auto active_count = static_cast<double>(active_count_);
  double count = std::ceil(own_utilization / kTargetUtilization);
  const double count_by_load = std::ceil(static_cast<double>(unsampled_load_) /
                                         to_seconds(interval) / kLoadPerThreadAndSecond);
  if (own_utilization > kSaturatedUtilization * active_count) {
    count = std::max(count_by_load, std::ceil(kSaturationGrowthFactor * active_count));
  } else if (own_utilization > kTargetUtilization * active_count) {
    count = std::clamp(count_by_load, active_count, count);
  } else {
    count = std::clamp(count_by_load, std::ceil(own_utilization / kMaxBatchingGain), count);
  }
  const double share = std::round(static_cast<double>(samples.size()) * own_load / total_load);
  return static_cast<size_t>(std::max(std::min(count, share), 1.0));
}

// Adds or removes threads, and prefers those that have more of this pool's load than of others.
void ActiveThreads::set_active_count(size_t count, std::span<const ThreadSample> samples) {
  if (count == active_count_) return;
  const std::span<size_t> candidates = count > active_count_
                                           ? std::span(indexes_).subspan(active_count_)
                                           : std::span(indexes_).first(active_count_);
  std::ranges::sort(candidates, {}, [samples](size_t index) {
    return std::pair(samples[index].foreign_load - samples[index].own_load, index);
  });
  active_count_ = count;
}

void ActiveThreads::replace_shared_thread(std::span<const ThreadSample> samples) {
  if (active_count_ == indexes_.size()) return;
  const auto get_foreign_load = [samples](size_t index) { return samples[index].foreign_load; };
  size_t& shared =
      *std::ranges::max_element(std::span(indexes_).first(active_count_), {}, get_foreign_load);
  size_t& unused =
      *std::ranges::min_element(std::span(indexes_).subspan(active_count_), {}, get_foreign_load);
  // The other pool's share of that thread may be about to leave, so a small difference is no
  // reason.
  if (get_foreign_load(shared) > (2 * get_foreign_load(unused)) + (samples[shared].own_load / 2)) {
    std::swap(shared, unused);
  }
}

}  // namespace pairstore
