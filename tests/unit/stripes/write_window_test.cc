#include "stripes/write_window.h"

#include <gmock/gmock.h>

namespace pairstore::stripes {
namespace {

TEST(WriteWindowTest, FollowsTheLowestLatency) {
  WriteWindow window;
  window.set_urgency(0);
  window.record_write(200 * kKiB, std::chrono::milliseconds(30));
  EXPECT_EQ(window.get_size(), WriteWindow::kMaxBackgroundSize);
  window.record_write(200 * kKiB, std::chrono::microseconds(500));
  window.record_write(kBlockSize, std::chrono::microseconds(10));
  window.record_write(200 * kKiB, std::chrono::milliseconds(30));
  EXPECT_NEAR(window.get_size(), 512 * kKiB, kKiB);

  for (int count = 0; count < 2000; ++count)
    window.record_write(200 * kKiB, std::chrono::milliseconds(30));
  EXPECT_EQ(window.get_size(), WriteWindow::kMaxBackgroundSize);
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
