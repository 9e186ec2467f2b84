#include "cli/bench/traffic_shape.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <utility>

namespace pairstore {
namespace {

TEST(TrafficShapeTest, BurstsKeepTheMeanRate) {
  for (const double burst_factor : {1, 4, 10}) {
    ArrivalSchedule schedule(10'000, burst_factor);
    FastRandom random(1);
    double total_count = 0;
    double burst_count = 0;
    for (Duration time{}; time < std::chrono::seconds(10); ++total_count) {
      const Duration previous_time = std::exchange(time, schedule.generate_arrival(random));
      ASSERT_GE(time, previous_time);
      if (time % std::chrono::seconds(1) < std::chrono::milliseconds(100)) ++burst_count;
    }
    EXPECT_NEAR(total_count, 100'000, 1500);
    EXPECT_NEAR(burst_count / total_count, burst_factor / 10, 0.01);
  }
}

TEST(TrafficShapeTest, SkewedHostsKeepPoolsBalanced) {
  std::vector<size_t> pool_of_host(300, 0);
  pool_of_host.resize(600, 1);
  const std::vector<double> shares = compute_host_shares(pool_of_host, true);
  EXPECT_NEAR(std::reduce(shares.begin(), shares.begin() + 300), 0.5, 1e-9);
  EXPECT_NEAR(std::reduce(shares.begin(), shares.begin() + 3) / 0.5, 0.4, 0.05);
  EXPECT_DOUBLE_EQ(compute_host_shares(pool_of_host, false).front(), 1.0 / 600);
}

TEST(TrafficShapeTest, VolumeWeightsKeepTheTotalRate) {
  std::vector<double> shares{0.4, 0.4, 0.1, 0.1};
  apply_volume_weights(std::array{3.0, 2.0}, shares);
  EXPECT_DOUBLE_EQ(shares[0], 0.48);
  EXPECT_DOUBLE_EQ(shares[0] + shares[2], 0.6);
  EXPECT_DOUBLE_EQ(shares[1] + shares[3], 0.4);
}

TEST(TrafficShapeTest, OnePercentOfBlocksGetAThirdOfSkewedRequests) {
  std::vector<int> counts(1000);
  FastRandom random(1);
  for (int index = 0; index < 200'000; ++index) ++counts.at(pick_skewed_block(1000, random));
  std::ranges::sort(counts, std::greater());
  EXPECT_NEAR(std::reduce(counts.begin(), counts.begin() + 10) / 200'000.0, 0.32, 0.01);
  EXPECT_GT(counts.back(), 0);
}

}  // namespace
}  // namespace pairstore
