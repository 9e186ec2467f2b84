#include "shelf/server/thread_load_policy.h"

#include <gtest/gtest.h>

namespace pairstore {
namespace {

// Returns how often the policy chooses action in two seconds at busy_percent.
size_t count_actions(int busy_percent, ThreadLoadPolicy::Action action) {
  ThreadLoadPolicy policy;
  size_t count = 0;
  for (Duration time{}; time <= std::chrono::seconds(2); time += std::chrono::milliseconds(1)) {
    const TimePoint now(time);
    if (policy.is_due(now) && policy.choose_action(now, time * busy_percent / 100) == action)
      ++count;
  }
  return count;
}

TEST(ThreadLoadPolicyTest, PassesConnectionsOnlyUnderHighOrLowLoad) {
  using enum ThreadLoadPolicy::Action;
  EXPECT_EQ(count_actions(95, kPassToNext), 201 - ThreadLoadPolicy::kMinOverloadedWindowCount);
  EXPECT_EQ(count_actions(80, kKeep), 200);
  EXPECT_EQ(count_actions(35, kKeep), 200);
  EXPECT_EQ(count_actions(20, kPassToPrevious), 4);
}

TEST(ThreadLoadPolicyTest, KeepsConnectionsThroughShortOverloads) {
  ThreadLoadPolicy policy;
  Duration busy_time{};
  for (int window = 1; window <= 200; ++window) {
    if (window % ThreadLoadPolicy::kMinOverloadedWindowCount != 0) {
      busy_time += ThreadLoadPolicy::kOverloadWindow;
    }
    ASSERT_EQ(
        policy.choose_action(TimePoint(window * ThreadLoadPolicy::kOverloadWindow), busy_time),
        ThreadLoadPolicy::Action::kKeep);
  }
}

}  // namespace
}  // namespace pairstore
