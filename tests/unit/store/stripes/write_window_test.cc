#include "store/stripes/write_window.h"

#include <gmock/gmock.h>

namespace pairstore::stripes {
namespace {

using namespace std::chrono_literals;

TEST(WriteWindowTest, FollowsTheLowestLatencyOfThePreviousCheckpointAtLowPriority) {
  WriteWindow window;
  window.start_checkpoint(0);
  EXPECT_EQ(window.get_size(), WriteWindow::kMinSize);

  window.record_write(500us);
  window.record_write(30ms);
  window.start_checkpoint(0);
  EXPECT_EQ(window.get_size(), 512 * kKiB);

  window.record_write(30ms);
  window.start_checkpoint(0);
  EXPECT_EQ(window.get_size(), WriteWindow::kMaxBackgroundSize);

  window.start_checkpoint(1);
  EXPECT_EQ(window.get_size(), WriteWindow::kMaxSize);
}

TEST(WriteWindowTest, GrowsForUrgentCheckpointsWhileTheDisksAreFast) {
  WriteWindow window;
  for (int count = 0; count < 10; ++count) {
    window.record_write(1ms);
    window.start_checkpoint(1);
  }
  EXPECT_EQ(window.get_size(), WriteWindow::kMaxScale * WriteWindow::kMaxSize);

  window.record_write(1ms);
  window.record_write(30ms);
  window.start_checkpoint(1);
  EXPECT_EQ(window.get_size(), WriteWindow::kMaxSize);
}

}  // namespace
}  // namespace pairstore::stripes
