#pragma once

#include <algorithm>

#include "runtime/latency_estimator.h"

namespace pairstore::stripes {

// Measures the reads of one disk. The latencies of saturated disks differ severalfold from moment
// to moment, so a disk is slower than another only by both a short and a long moving mean.
class ReadLatencyMeter {
 public:
  explicit ReadLatencyMeter(Duration min_timeout) : estimator_(min_timeout) {}

  void add_sample(Duration latency) {
    long_mean_ += (std::min(latency, 2 * get_timeout()) - long_mean_) / kSamplesPerLongMean;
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
  static constexpr int kSamplesPerLongMean = 128;

  LatencyEstimator estimator_;
  Duration long_mean_{};
};

}  // namespace pairstore::stripes
