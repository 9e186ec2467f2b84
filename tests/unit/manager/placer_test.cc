#include "manager/placer.h"

#include <gtest/gtest.h>

namespace pairstore {
namespace {

PoolSample make_sample(double provisioned_fraction, double used_fraction, double survivor_load) {
  return {true, provisioned_fraction, used_fraction, survivor_load};
}

TEST(PlacerTest, PrefersLessProvisionedLessUsedAndLessLoadedPools) {
  for (const PoolSample& better :
       {make_sample(1, 0.5, 0.5), make_sample(2, 0.4, 0.5), make_sample(2, 0.5, 0.4)}) {
    EXPECT_EQ(choose_sample({make_sample(2, 0.5, 0.5), better}), 1);
  }
}

TEST(PlacerTest, UsesOverloadedThenFullThenOfflinePoolsOnlyWithoutAlternatives) {
  std::vector<PoolSample> samples{PoolSample(), make_sample(0, 0.81, 0), make_sample(0, 0, 0.81),
                                  make_sample(100, 0.79, 0.79)};
  for (; !samples.empty(); samples.pop_back()) {
    EXPECT_EQ(choose_sample(samples), samples.size() - 1);
  }
}

}  // namespace
}  // namespace pairstore
