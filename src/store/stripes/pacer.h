#pragma once

#include "base/rate_limiter.h"
#include "runtime/condition.h"
#include "store/store.h"

namespace pairstore::stripes {

// Limits the rate of a background job, and has its progress checkpointed now and then.
class Pacer {
 public:
  Pacer(StoreEnvironment& environment, uint64_t bytes_per_second)
      : environment_(environment),
        bytes_per_second_(bytes_per_second),
        checkpoint_time_(environment.runtime.get_time()) {}

  // Waits for as long as size_bytes take at the limit. Concurrent callers share that limit.
  Task<> charge_bytes(uint64_t size_bytes) {
    const TimePoint now = environment_.runtime.get_time();
    if (now - checkpoint_time_ >= kCheckpointInterval) {
      checkpoint_time_ = now;
      environment_.request_checkpoint();
    }
    rate_limiter_.charge_cost(divide_by_rate(size_bytes, bytes_per_second_), now);
    return sleep_for(environment_.runtime, std::max(rate_limiter_.get_delay(now), Duration(1)));
  }

 private:
  static constexpr Duration kCheckpointInterval = std::chrono::seconds(10);
  // The time that a step spends on its I/O counts toward its cost, up to this duration.
  static constexpr Duration kBurstDuration = std::chrono::milliseconds(100);

  StoreEnvironment& environment_;
  uint64_t bytes_per_second_;
  RateLimiter rate_limiter_{kBurstDuration};
  TimePoint checkpoint_time_;
};

}  // namespace pairstore::stripes
