#pragma once

#include <algorithm>
#include <utility>

#include "base/types.h"

namespace pairstore {

// Recognizes when hosts write much faster than they have in the last seconds.
class BurstDetector {
 public:
  static constexpr Duration kWindow = std::chrono::milliseconds(4);

  // Returns true if this write ends a window that belongs to a burst.
  bool record_write(uint64_t size_bytes, TimePoint now) {
    window_bytes_ += size_bytes;
    if (now - window_start_time_ < kWindow) return false;
    const double seconds = to_seconds(now - std::exchange(window_start_time_, now));
    const double rate = static_cast<double>(std::exchange(window_bytes_, 0)) / seconds;
    mean_rate_ += (rate - mean_rate_) * std::min(1.0, seconds / kMeanSeconds);
    return rate >= std::max(kMinBurstBytesPerSecond, kMinBurstFactor * mean_rate_);
  }

 private:
  static constexpr double kMeanSeconds = 2;
  static constexpr double kMinBurstFactor = 1.5;
  // Below this rate, checkpoints hardly compete with the hosts.
  static constexpr double kMinBurstBytesPerSecond = 100.0 * kMiB;

  TimePoint window_start_time_;
  uint64_t window_bytes_ = 0;
  double mean_rate_ = 0;  // In bytes per second.
};

}  // namespace pairstore
