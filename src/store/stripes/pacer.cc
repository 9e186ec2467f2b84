#include "store/stripes/pacer.h"

namespace pairstore::stripes {
namespace {

constexpr Duration kProgressCheckpointInterval = std::chrono::seconds(10);
// The time that a step spends on its I/O counts toward its cost, up to this duration.
constexpr Duration kFixedRateBurst = std::chrono::milliseconds(100);
constexpr Duration kAdaptiveRateBurst = std::chrono::milliseconds(5);
constexpr uint64_t kTypicalAdaptiveRate = 400 * kMiB;

// A cycle is a pause and then intervals of work. Its length divides no period of checkpoints.
constexpr Duration kDrainTime = std::chrono::milliseconds(20);  // For the steps in flight.
constexpr Duration kPauseTime = std::chrono::milliseconds(90);
constexpr Duration kWorkInterval = std::chrono::milliseconds(100);
constexpr int kWorkIntervalCount = 7;
constexpr Duration kCycleTime = kPauseTime + (kWorkIntervalCount * kWorkInterval);

}  // namespace

bool is_worth_relocating(uint64_t job_bytes, uint64_t configured_rate) {
  return job_bytes >= (configured_rate == kAdaptiveRate ? kTypicalAdaptiveRate : configured_rate);
}

Pacer::Pacer(StoreEnvironment& environment, uint64_t configured_rate)
    : environment_(environment),
      bytes_per_second_(configured_rate),
      rate_limiter_(configured_rate == kAdaptiveRate ? kAdaptiveRateBurst : kFixedRateBurst),
      checkpoint_time_(environment.runtime.get_time()) {
  if (configured_rate == kAdaptiveRate && environment.host_latencies != nullptr) {
    adaptation_task_ = adapt_rate();
  }
}

Task<> Pacer::charge_bytes(uint64_t size_bytes) {
  const TimePoint now = environment_.runtime.get_time();
  if (now - checkpoint_time_ >= kProgressCheckpointInterval) {
    checkpoint_time_ = now;
    environment_.request_checkpoint();
  }
  interval_bytes_ += size_bytes;
  rate_limiter_.charge_cost(divide_by_rate(size_bytes, bytes_per_second_), now);
  co_await sleep_for(environment_.runtime, std::max(rate_limiter_.get_delay(now), Duration(1)));
  // Callers resume one at a time, as they would have without the pause.
  if (const TimePoint time = environment_.runtime.get_time(); time < pause_end_time_) {
    rate_limiter_.charge_cost(divide_by_rate(size_bytes, bytes_per_second_), pause_end_time_);
    co_await sleep_for(environment_.runtime,
                       std::max(rate_limiter_.get_ready_time(), pause_end_time_) - time);
  }
}

IdleRateController::Sample Pacer::take_sample() {
  IdleRateController::Sample requests;
  for (size_t index = 0; index < requests.size(); ++index) {
    const HostLatencies::Histogram totals = environment_.host_latencies->get_histogram(index);
    std::ranges::transform(totals, previous_totals_[index], requests[index].begin(), std::minus());
    previous_totals_[index] = totals;
  }
  return requests;
}

// Cycles are aligned to the clock, so that all jobs of a controller pause together.
Task<> Pacer::adapt_rate() {
  Runtime& runtime = environment_.runtime;
  bytes_per_second_ = controller_.get_bytes_per_second();
  take_sample();
  while (true) {
    const TimePoint start_time = runtime.get_time();
    const Duration phase = start_time.time_since_epoch() % kCycleTime;
    if (phase < kDrainTime && !controller_.are_hosts_idle()) {
      pause_end_time_ = start_time + kPauseTime - phase;
      co_await sleep_for(runtime, kDrainTime);
      take_sample();
      co_await sleep_for(runtime, kPauseTime - phase - kDrainTime);
      controller_.record_pause(take_sample());
      continue;
    }
    interval_bytes_ = 0;
    const Duration remaining_time = kCycleTime - phase;
    co_await sleep_for(runtime,
                       remaining_time < 3 * kWorkInterval / 2 ? remaining_time : kWorkInterval);
    const Duration interval = runtime.get_time() - start_time;
    if (interval < kWorkInterval / 2) continue;
    controller_.record_work(take_sample(), interval_bytes_, interval);
    bytes_per_second_ = controller_.are_hosts_idle() ? 0 : controller_.get_bytes_per_second();
  }
}

}  // namespace pairstore::stripes
