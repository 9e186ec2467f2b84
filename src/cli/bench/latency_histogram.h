#pragma once

#include <vector>

#include "base/types.h"

namespace pairstore {

// Counts durations in log-linear buckets. A percentile is rounded up, by less than 1%.
class LatencyHistogram {
 public:
  void add_sample(Duration latency);
  void merge(const LatencyHistogram& other);

  [[nodiscard]] uint64_t get_count() const { return count_; }
  // percent is in (0, 100]. Returns 0 if there are no samples.
  [[nodiscard]] Duration get_percentile(double percent) const;

 private:
  std::vector<uint64_t> buckets_;
  uint64_t count_ = 0;
  Duration maximum_{};
};

}  // namespace pairstore
