#pragma once

#include "runtime/condition.h"
#include "store/store.h"

namespace pairstore::stripes {

// Limits the rate of a background job, and has its progress checkpointed now and then.
class Pacer {
 public:
  Pacer(StoreEnvironment& environment, uint64_t bytes_per_second)
      : environment_(environment),
        bytes_per_second_(bytes_per_second),
        step_start_time_(environment.runtime.get_time()),
        checkpoint_time_(step_start_time_) {}

  // Waits for as long as size_bytes take at the limit. Concurrent callers share that limit.
  Task<> charge_bytes(uint64_t size_bytes) {
    const TimePoint now = environment_.runtime.get_time();
    if (now - checkpoint_time_ >= kCheckpointInterval) {
      checkpoint_time_ = now;
      environment_.request_checkpoint();
    }
    const Duration step_duration(size_bytes * std::nano::den / bytes_per_second_);
    step_start_time_ = std::max(step_start_time_ + step_duration, now + Duration(1));
    return sleep_for(environment_.runtime, step_start_time_ - now);
  }

 private:
  static constexpr Duration kCheckpointInterval = std::chrono::seconds(10);

  StoreEnvironment& environment_;
  uint64_t bytes_per_second_;
  TimePoint step_start_time_;
  TimePoint checkpoint_time_;
};

}  // namespace pairstore::stripes
