#pragma once

#include <algorithm>
#include <utility>

#include "runtime/latency_estimator.h"

namespace pairstore::stripes {

// Measures the reads of one disk. The latencies of saturated disks differ severalfold from moment
// to moment, so a disk is slower than another only by both a short and a long moving mean.
class ReadLatencyMeter {
 public:
  explicit ReadLatencyMeter(Duration min_timeout) : estimator_(min_timeout) {}

  void add_sample(Duration latency, TimePoint now) {
    // Under a light load, both means are equal.
    const Duration interval =
        std::clamp(now - std::exchange(sample_time_, now), kLongPeriod / 128, kLongPeriod / 8);
    long_mean_ += (std::min(latency, 2 * get_timeout()) - long_mean_) / (kLongPeriod / interval);
    estimator_.add_sample(latency);
  }

  [[nodiscard]] Duration get_timeout() const { return estimator_.get_timeout(); }
  [[nodiscard]] Duration get_lower_mean() const {
    return std::min(estimator_.get_mean(), long_mean_);
  }
  [[nodiscard]] Duration get_upper_mean() const {
    return std::max(estimator_.get_mean(), long_mean_);
  }

 private:
  static constexpr Duration kLongPeriod = std::chrono::milliseconds(128);

  LatencyEstimator estimator_;
  Duration long_mean_{};
  TimePoint sample_time_;
};

}  // namespace pairstore::stripes
