#include "cli/bench/latency_histogram.h"

#include <gtest/gtest.h>

namespace pairstore {
namespace {

TEST(LatencyHistogramTest, EmptyHistogramReportsZero) {
  EXPECT_EQ(LatencyHistogram().get_percentile(99), Duration::zero());
}

TEST(LatencyHistogramTest, RoundsUpByLessThanOnePercentAtEveryMagnitude) {
  for (Duration latency{}; latency < std::chrono::hours(1); latency += latency / 37 + Duration(1)) {
    LatencyHistogram histogram;
    histogram.add_sample(latency);
    histogram.add_sample(std::chrono::hours(2));
    EXPECT_GE(histogram.get_percentile(50), latency);
    EXPECT_LE(histogram.get_percentile(50), latency + latency / 100);
  }
}

TEST(LatencyHistogramTest, MergeCombinesSamples) {
  LatencyHistogram low;
  LatencyHistogram high;
  for (int value = 1; value <= 200; ++value) (value <= 50 ? low : high).add_sample(Duration(value));
  low.merge(high);
  EXPECT_EQ(low.get_count(), 200);
  EXPECT_EQ(low.get_percentile(50), Duration(100));
  EXPECT_EQ(low.get_percentile(99), Duration(198));
  EXPECT_EQ(low.get_percentile(100), Duration(200));
}

}  // namespace
}  // namespace pairstore
