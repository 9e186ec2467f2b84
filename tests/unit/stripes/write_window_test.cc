#include "stripes/write_window.h"

#include <gmock/gmock.h>

namespace pairstore::stripes {
namespace {

// Returns the window that results on a path of 1 byte per nanosecond with the given round trip.
uint64_t find_steady_window(Duration round_trip_time) {
  WriteWindow window;
  window.set_urgency(0);
  for (int count = 0; count < 200; ++count) {
    window.record_write(200 * kKiB, std::max(round_trip_time, Duration(window.get_size())));
  }
  return window.get_size();
}

TEST(WriteWindowTest, FollowsTheBandwidthDelayProduct) {
  EXPECT_THAT(find_steady_window(std::chrono::microseconds(300)),
              testing::AllOf(testing::Ge(300'000), testing::Le(600'000)));
  EXPECT_THAT(find_steady_window(std::chrono::milliseconds(2)),
              testing::AllOf(testing::Ge(2'000'000), testing::Le(4'000'000)));
}

TEST(WriteWindowTest, UrgencyOverridesLatency) {
  WriteWindow window;
  window.record_write(kMiB, std::chrono::microseconds(100));
  window.record_write(kMiB, std::chrono::seconds(1));
  window.set_urgency(0);
  EXPECT_EQ(window.get_size(), WriteWindow::kMinSize);
  window.set_urgency(1);
  EXPECT_EQ(window.get_size(), WriteWindow::kMaxSize);
}

}  // namespace
}  // namespace pairstore::stripes
