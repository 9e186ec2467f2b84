#include "ha/hang_backoff.h"

#include <gmock/gmock.h>

namespace pairstore {
namespace {

// Returns the delay, in seconds, of each of five takeovers that the partner then reverses.
std::vector<int> measure_hang_delays(Duration peer_timeout) {
  HangBackoff backoff(peer_timeout);
  TimePoint now;
  std::vector<int> delays(5);
  for (int& delay : delays) {
    for (backoff.record_owner_state(true, now); backoff.should_wait(now); ++delay) {
      now += std::chrono::seconds(1);
      backoff.record_owner_state(true, now);
    }
    backoff.handle_epoch_end(/*was_taken_over=*/true);
  }
  return delays;
}

TEST(HangBackoffTest, DelayDoublesUpToEightPeerTimeouts) {
  EXPECT_THAT(measure_hang_delays(std::chrono::seconds(1)), testing::ElementsAre(0, 2, 4, 8, 8));
}

TEST(HangBackoffTest, DelayDoesNotGrowWithALongPeerTimeout) {
  EXPECT_THAT(measure_hang_delays(std::chrono::seconds(3)), testing::ElementsAre(0, 6, 8, 8, 8));
}

}  // namespace
}  // namespace pairstore
