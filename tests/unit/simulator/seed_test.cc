#include <gtest/gtest.h>

#include <set>

#include "simulation/simulator/simulation.h"

namespace pairstore::simulation {
namespace {

TEST(SeedTest, ASeedRepeatsExactly) {
  constexpr uint64_t kSeedCount = 12;
  std::set<uint64_t> event_counts;
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    const RunResult result = run_seed(seed);
    EXPECT_EQ(run_seed(seed), result) << "seed " << seed;
    event_counts.insert(result.event_count);
  }
  EXPECT_EQ(event_counts.size(), kSeedCount);
}

// For the sanitizers. The simulator stage runs many more, and checks which probes they reach.
class RandomFaultSeedTest : public testing::TestWithParam<uint64_t> {};

TEST_P(RandomFaultSeedTest, HasNoViolation) {
  EXPECT_EQ(run_seed(GetParam()).violation, std::nullopt);
}

// Above the seeds that other tests run.
INSTANTIATE_TEST_SUITE_P(Seeds, RandomFaultSeedTest,
                         testing::Range<uint64_t>(1'000'000, 1'000'024));

}  // namespace
}  // namespace pairstore::simulation
