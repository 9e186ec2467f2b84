#include "base/rate_limiter.h"

#include <gtest/gtest.h>

namespace pairstore {
namespace {

using std::chrono::milliseconds;

TEST(RateLimiterTest, IdleTimeCarriesOverUpToTheBurstDuration) {
  const TimePoint now(std::chrono::hours(1));
  RateLimiter limiter(milliseconds(10));
  EXPECT_EQ(limiter.get_delay(now), milliseconds(0));
  limiter.charge_cost(milliseconds(25), now);
  EXPECT_EQ(limiter.get_delay(now), milliseconds(15));
  limiter.charge_cost(milliseconds(25), now + milliseconds(20));
  EXPECT_EQ(limiter.get_ready_time(), now + milliseconds(40));
  limiter.reset_balance(now);
  EXPECT_EQ(limiter.get_delay(now), milliseconds(0));
}

TEST(RateLimiterTest, DividesLargeAmountsWithoutOverflow) {
  EXPECT_EQ(divide_by_rate(kTiB, kGiB), std::chrono::seconds(1024));
  EXPECT_EQ(divide_by_rate(kTiB, 0), Duration::zero());
}

}  // namespace
}  // namespace pairstore
