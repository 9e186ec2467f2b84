#include "pool/burst_detector.h"

#include <gtest/gtest.h>

namespace pairstore {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

class BurstDetectorTest : public testing::Test {
 protected:
  // Issues requests once per millisecond, and returns the number of windows that count as a burst.
  int count_burst_windows(uint32_t mebibytes_per_second, milliseconds duration,
                          uint32_t reads_per_write = 0, uint32_t read_size = 0) {
    const auto size = static_cast<uint32_t>(mebibytes_per_second * kMiB / 1000);
    int count = 0;
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      now_ += milliseconds(1);
      count += detector_.record_request({.length = size, .opcode = HostOpcode::kWrite}, now_);
      for (uint32_t index = 0; index < reads_per_write; ++index) {
        count += detector_.record_request({.length = read_size, .opcode = HostOpcode::kRead}, now_);
      }
    }
    return count;
  }

  BurstDetector detector_;
  TimePoint now_;
};

TEST_F(BurstDetectorTest, FindsTwiceTheMeanRateAndNotTheGapsBetween) {
  count_burst_windows(240, seconds(10));
  for (int index = 0; index < 10; ++index) {
    EXPECT_EQ(count_burst_windows(480, milliseconds(100)), 20);
    // The mean of two windows still includes the burst's last one.
    EXPECT_LE(count_burst_windows(213, milliseconds(5)), 1);
    EXPECT_EQ(count_burst_windows(213, milliseconds(895)), 0);
  }
}

TEST_F(BurstDetectorTest, FindsABurstThatTheCapacityLimits) {
  count_burst_windows(240, seconds(1));
  EXPECT_GE(count_burst_windows(310, milliseconds(100)), 19);
}

TEST_F(BurstDetectorTest, CountsSmallReadsButNotLargeOnes) {
  count_burst_windows(240, seconds(1));
  EXPECT_EQ(count_burst_windows(240, milliseconds(100), 1, kMiB), 0);
  EXPECT_GE(count_burst_windows(240, milliseconds(100), 20, 8 * kKiB), 19);
}

TEST_F(BurstDetectorTest, ALastingRateStopsBeingABurst) {
  EXPECT_GT(count_burst_windows(500, milliseconds(320)), 0);
  EXPECT_EQ(count_burst_windows(500, seconds(3)), 0);
}

TEST_F(BurstDetectorTest, IgnoresLowWriteRates) {
  EXPECT_EQ(count_burst_windows(90, seconds(1), 100, 8 * kKiB), 0);
}

}  // namespace
}  // namespace pairstore
