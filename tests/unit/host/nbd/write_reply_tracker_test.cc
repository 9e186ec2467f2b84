#include "host/nbd/write_reply_tracker.h"

#include <gtest/gtest.h>

namespace pairstore::nbd {
namespace {

TEST(WriteReplyTrackerTest, ReplyBehindAnUnreadOneIsNotConfirmed) {
  WriteReplyTracker tracker;
  const uint64_t write_number = tracker.add_write();
  tracker.set_barrier();
  EXPECT_FALSE(tracker.confirm_barrier(0));
  tracker.add_reply(0, 4096);
  tracker.add_reply(write_number, 16);
  EXPECT_FALSE(tracker.confirm_barrier(1));
  EXPECT_TRUE(tracker.has_unconfirmed_write());
  EXPECT_TRUE(tracker.confirm_barrier(0));
  EXPECT_FALSE(tracker.has_unconfirmed_write());
}

TEST(WriteReplyTrackerTest, LaterWritesNeitherPassNorDelayTheBarrier) {
  WriteReplyTracker tracker;
  const uint64_t write_number = tracker.add_write();
  tracker.set_barrier();
  tracker.add_reply(tracker.add_write(), 16);
  EXPECT_FALSE(tracker.confirm_barrier(0));
  tracker.add_reply(write_number, 16);
  tracker.add_reply(tracker.add_write(), 16);
  tracker.add_write();
  EXPECT_FALSE(tracker.confirm_barrier(17));
  EXPECT_TRUE(tracker.confirm_barrier(16));
  EXPECT_TRUE(tracker.has_unconfirmed_write());
}

}  // namespace
}  // namespace pairstore::nbd
