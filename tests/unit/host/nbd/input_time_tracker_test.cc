#include "host/nbd/input_time_tracker.h"

#include <gtest/gtest.h>

#include <chrono>

namespace pairstore::nbd {
namespace {

TimePoint make_input_time(int seconds) { return TimePoint() + std::chrono::seconds(seconds); }

TEST(InputTimeTrackerTest, SampleAppliesOnlyToRequestsThatBeginAfterIt) {
  InputTimeTracker tracker(make_input_time(1));
  tracker.record_sent_bytes(/*sent_bytes=*/56, make_input_time(2));
  tracker.record_sent_bytes(/*sent_bytes=*/56, make_input_time(3));
  tracker.record_sent_bytes(/*sent_bytes=*/100, make_input_time(4));

  tracker.advance_position(28);
  EXPECT_EQ(tracker.get_input_time(), make_input_time(1));
  tracker.advance_position(28);
  EXPECT_EQ(tracker.get_input_time(), make_input_time(3));
  tracker.advance_position(28);
  EXPECT_EQ(tracker.get_input_time(), make_input_time(3));
  tracker.advance_position(28);
  EXPECT_EQ(tracker.get_input_time(), make_input_time(4));
}

TEST(InputTimeTrackerTest, InputTimeNeverDecreases) {
  InputTimeTracker tracker(make_input_time(1));
  tracker.record_sent_bytes(/*sent_bytes=*/0, make_input_time(3));
  tracker.advance_time(make_input_time(2), /*is_paused=*/false);
  EXPECT_EQ(tracker.get_input_time(), make_input_time(3));
}

}  // namespace
}  // namespace pairstore::nbd
