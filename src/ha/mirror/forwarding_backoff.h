#pragma once

#include <algorithm>
#include <optional>

#include "runtime/clock.h"

namespace pairstore {

// Suspends the forwarding of the disk log after a late or failed transfer. A delay among many
// successes costs a short suspension. If the shelves cannot reach each other, it keeps doubling.
class ForwardingBackoff {
 public:
  [[nodiscard]] bool is_suspended(TimePoint now) const {
    return resume_time_ && now < *resume_time_;
  }

  void record_success() { ++success_count_; }
  void record_failure(TimePoint now) {
    if (is_suspended(now)) return;
    delay_ = success_count_ >= kMinSuccessCount ? kMinDelay
                                                : std::clamp(2 * delay_, kMinDelay, kMaxDelay);
    success_count_ = 0;
    resume_time_ = now + delay_;
  }

 private:
  static constexpr size_t kMinSuccessCount = 32;
  static constexpr Duration kMinDelay = std::chrono::milliseconds(100);
  static constexpr Duration kMaxDelay = std::chrono::minutes(1);

  size_t success_count_ = 0;  // Since the last failure.
  Duration delay_{};
  std::optional<TimePoint> resume_time_;
};

}  // namespace pairstore
