#include "runtime/latency_estimator.h"

#include <gtest/gtest.h>

namespace pairstore {
namespace {

using namespace std::chrono_literals;

class LatencyEstimatorTest : public testing::Test {
 protected:
  static constexpr Duration kMinTimeout = 10ms;

  void add_samples(Duration latency) {
    for (int index = 0; index < 100; ++index) estimator_.add_sample(latency);
  }

  LatencyEstimator estimator_{kMinTimeout};
};

TEST_F(LatencyEstimatorTest, TimeoutIsTwiceAConstantLatencyButAtLeastTheMinimum) {
  EXPECT_EQ(estimator_.get_timeout(), kMinTimeout);
  add_samples(50ms);
  EXPECT_NEAR(to_milliseconds(estimator_.get_timeout()), 100, 1);
  add_samples(1ms);
  EXPECT_EQ(estimator_.get_timeout(), kMinTimeout);
}

TEST_F(LatencyEstimatorTest, SampleFromAnOutageHasABoundedEffect) {
  add_samples(1ms);
  estimator_.add_sample(1min);
  EXPECT_LT(estimator_.get_timeout(), 3 * kMinTimeout);
}

}  // namespace
}  // namespace pairstore
