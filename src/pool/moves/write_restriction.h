#pragma once

#include "base/rate_limiter.h"

namespace pairstore {

// When the volumes of one move may next be written. The mover can slow or hold their writes. All
// restrictions expire, so a mover that dies or freezes cannot stall a host.
class WriteRestriction {
 public:
  // A rate of 0 means no limit.
  void limit_rate(uint64_t bytes_per_second, TimePoint end_time) {
    bytes_per_second_ = bytes_per_second;
    limit_end_time_ = bytes_per_second == 0 ? TimePoint::min() : end_time;
  }
  // Does not extend a hold that is in effect.
  void hold_writes(TimePoint now, Duration duration) {
    if (hold_end_time_ <= now) hold_end_time_ = now + duration;
  }
  // Replaces an earlier end_time.
  void hold_comparisons(TimePoint end_time) { comparison_hold_end_time_ = end_time; }
  void charge_write(uint64_t payload_size, TimePoint now) {
    if (now >= limit_end_time_) return;
    limiter_.charge_cost(divide_by_rate(std::max(payload_size, kBlockSize), bytes_per_second_),
                         now);
  }

  [[nodiscard]] TimePoint get_ready_time(bool is_comparison) const {
    return std::max({hold_end_time_, is_comparison ? comparison_hold_end_time_ : TimePoint::min(),
                     std::min(limiter_.get_ready_time(), limit_end_time_)});
  }

 private:
  RateLimiter limiter_{std::chrono::milliseconds(1)};
  uint64_t bytes_per_second_ = 0;
  TimePoint limit_end_time_ = TimePoint::min();
  TimePoint hold_end_time_ = TimePoint::min();
  TimePoint comparison_hold_end_time_ = TimePoint::min();
};

}  // namespace pairstore
