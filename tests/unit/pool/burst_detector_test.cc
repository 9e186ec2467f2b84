#include "pool/burst_detector.h"

#include <gtest/gtest.h>

namespace pairstore {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

class BurstDetectorTest : public testing::Test {
 protected:
  // Writes once per millisecond, and returns the number of windows that count as a burst.
  int count_burst_windows(uint64_t mebibytes_per_second, milliseconds duration) {
    int count = 0;
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      now_ += milliseconds(1);
      if (detector_.record_write(mebibytes_per_second * kMiB / 1000, now_)) ++count;
    }
    return count;
  }

  BurstDetector detector_;
  TimePoint now_;
};

TEST_F(BurstDetectorTest, FindsTwiceTheMeanRateAndNotTheGapsBetween) {
  count_burst_windows(240, seconds(10));
  for (int index = 0; index < 10; ++index) {
    EXPECT_EQ(count_burst_windows(480, milliseconds(100)), 25);
    EXPECT_EQ(count_burst_windows(213, milliseconds(900)), 0);
  }
}

TEST_F(BurstDetectorTest, ALastingRateStopsBeingABurst) {
  EXPECT_GT(count_burst_windows(500, seconds(3)), 0);
  EXPECT_EQ(count_burst_windows(500, seconds(3)), 0);
}

TEST_F(BurstDetectorTest, IgnoresLowRates) { EXPECT_EQ(count_burst_windows(90, seconds(1)), 0); }

}  // namespace
}  // namespace pairstore
