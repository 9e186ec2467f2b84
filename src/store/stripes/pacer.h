#pragma once

#include "base/rate_limiter.h"
#include "runtime/condition.h"
#include "store/store.h"
#include "store/stripes/idle_rate_controller.h"

namespace pairstore::stripes {

// True if a job at a configured rate is long enough to have sparse segments relocated. That takes
// checkpoints, whose round trips would only delay the end of a shorter one.
bool is_worth_relocating(uint64_t job_bytes, uint64_t configured_rate);

// Limits the rate of a background job, and has its progress checkpointed now and then.
class Pacer {
 public:
  // configured_rate is in bytes per second, or kAdaptiveRate.
  Pacer(StoreEnvironment& environment, uint64_t configured_rate);

  // Waits for as long as size_bytes take at the limit. Concurrent callers share that limit.
  Task<> charge_bytes(uint64_t size_bytes);
  // Returns 0 if there is no limit.
  [[nodiscard]] uint64_t get_bytes_per_second() const { return bytes_per_second_; }
  // Of the job's reads and writes. Returns 0 if there is no limit.
  [[nodiscard]] uint64_t get_max_transfer_size() const {
    return adaptation_task_.is_running() && bytes_per_second_ != 0
               ? controller_.get_max_transfer_size()
               : 0;
  }

 private:
  Task<> adapt_rate();
  // Returns the host requests that have completed since the previous call.
  IdleRateController::Sample take_sample();

  StoreEnvironment& environment_;
  uint64_t bytes_per_second_;
  RateLimiter rate_limiter_;
  TimePoint checkpoint_time_;
  TimePoint pause_end_time_ = TimePoint::min();
  uint64_t interval_bytes_ = 0;
  IdleRateController controller_;
  IdleRateController::Sample previous_totals_{};
  Task<> adaptation_task_;
};

}  // namespace pairstore::stripes
