#pragma once

#include <algorithm>

#include "base/types.h"

namespace pairstore {

// Returns the time that amount takes at amount_per_second, or zero if that is 0 (no limit).
constexpr Duration divide_by_rate(uint64_t amount, uint64_t amount_per_second) {
  if (amount_per_second == 0) return Duration::zero();
  return Duration(static_cast<Duration::rep>(static_cast<double>(amount) * std::nano::den /
                                             static_cast<double>(amount_per_second)));
}

// A token bucket, expressed as the time at which all charged work is paid for. It has no timer and
// no queue: the caller starts work once get_ready_time() has passed, and then charges its cost.
class RateLimiter {
 public:
  // Up to burst_duration of idle time carries over, so that late timers do not lower the rate.
  explicit RateLimiter(Duration burst_duration) : burst_duration_(burst_duration) {}

  void charge_cost(Duration cost, TimePoint now) {
    ready_time_ = std::max(ready_time_, now - burst_duration_) + cost;
  }
  // Forgets all charged work and all idle time.
  void reset_balance(TimePoint now) { ready_time_ = now; }

  [[nodiscard]] TimePoint get_ready_time() const { return ready_time_; }
  // Returns zero if work may start now.
  [[nodiscard]] Duration get_delay(TimePoint now) const { return std::max(ready_time_, now) - now; }

 private:
  Duration burst_duration_;
  TimePoint ready_time_ = TimePoint::min();
};

}  // namespace pairstore
