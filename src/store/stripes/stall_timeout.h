#pragma once

#include <algorithm>

#include "runtime/clock.h"

namespace pairstore::stripes {

// The inactivity after which a checkpoint starts again without a disk. It follows the longest
// recent inactivity instead of the mean: a TCP retransmission timeout is rare among a pool's
// operations, and can still occur during every checkpoint.
class StallTimeout {
 public:
  explicit StallTimeout(Clock& clock) : clock_(clock) {}

  // A disk has answered after this inactivity.
  void add_sample(Duration inactivity) {
    // Longer inactivity is an outage, which says nothing about the network.
    if (inactivity >= kMaxTimeout || inactivity == Duration::zero()) return;
    const TimePoint now = clock_.get_time();
    if (now - period_start_time_ >= kPeriod) {
      previous_maximum_ = get_recent_maximum();
      current_maximum_ = {};
      period_start_time_ = now;
    }
    current_maximum_ = std::max(current_maximum_, inactivity);
  }

  [[nodiscard]] Duration get_timeout() const {
    return std::clamp(2 * get_recent_maximum(), kMinTimeout, kMaxTimeout);
  }

 private:
  static constexpr Duration kMinTimeout = std::chrono::milliseconds(30);
  static constexpr Duration kMaxTimeout = std::chrono::seconds(1);
  static constexpr Duration kPeriod = std::chrono::minutes(2);

  [[nodiscard]] Duration get_recent_maximum() const {
    const Duration age = clock_.get_time() - period_start_time_;
    if (age < kPeriod) return std::max(current_maximum_, previous_maximum_);
    return age < 2 * kPeriod ? current_maximum_ : Duration::zero();
  }

  Clock& clock_;
  TimePoint period_start_time_;
  Duration current_maximum_{};
  Duration previous_maximum_{};
};

}  // namespace pairstore::stripes
