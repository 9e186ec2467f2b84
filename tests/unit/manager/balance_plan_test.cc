#include "manager/balance_plan.h"

#include <gmock/gmock.h>

#include <random>

#include "base/types.h"

namespace pairstore {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;
using testing::IsEmpty;

BalanceState make_fleet(size_t pair_count, size_t pools_per_pair, uint64_t capacity_bytes) {
  BalanceState state;
  for (size_t index = 0; index < pair_count * pools_per_pair; ++index) {
    if (index % pools_per_pair == 0)
      state.pairs.push_back({"pair" + std::to_string(state.pairs.size())});
    state.pools.push_back({"pool" + std::to_string(index), index / pools_per_pair, capacity_bytes});
  }
  return state;
}

void add_group(BalanceState& state, size_t pool_index, uint64_t size_bytes, double load) {
  state.groups.push_back({{std::to_string(state.groups.size())}, pool_index, size_bytes, load});
  state.pools[pool_index].taken_bytes += size_bytes;
  state.pairs[state.pools[pool_index].pair_index].survivor_load += load;
}

TEST(BalancePlanTest, MovesTheSmallestGroupThatRelievesAFullPool) {
  BalanceState state = make_fleet(1, 2, 100 * kGiB);
  for (const uint64_t size : {60, 9, 14}) add_group(state, 0, size * kGiB, 0);
  EXPECT_THAT(plan_balance(state).steps, ElementsAre(FieldsAre(1, 0, 1, "pool pool0 is 83% full")));
}

TEST(BalancePlanTest, MovesTheMostLoadPerByteToAnotherPair) {
  BalanceState state = make_fleet(2, 2, kTiB);
  add_group(state, 0, 500 * kGiB, 0.5);
  add_group(state, 0, 10 * kGiB, 0.3);
  add_group(state, 1, 100 * kGiB, 0.25);
  EXPECT_THAT(plan_balance(state).steps,
              ElementsAre(FieldsAre(1, 0, 2, HasSubstr("load of 105%"))));
}

TEST(BalancePlanTest, DoesNotPassOnALoadOrSizeThatNoPairCanTake) {
  for (const auto& [size_bytes, load] : {std::pair(kGiB, 1.2), {90 * kGiB, 0}}) {
    BalanceState state = make_fleet(3, 1, 100 * kGiB);
    add_group(state, 0, size_bytes, load);
    const BalancePlan plan = plan_balance(state);
    EXPECT_THAT(plan.steps, IsEmpty());
    EXPECT_THAT(plan.unresolved, ElementsAre(HasSubstr("no other pool can take")));
  }
}

class BalanceFleetTest : public testing::TestWithParam<uint64_t> {};

// 1% of 10,000 hosts issue 40% of the writes, and the mean survivor load is 65%.
TEST_P(BalanceFleetTest, SkewedFleetConvergesInOnePlanAndStaysUnderNoise) {
  constexpr size_t kPairCount = 40;
  constexpr size_t kHostCount = 10'000;
  constexpr double kTotalLoad = 0.65 * kPairCount;
  std::mt19937_64 random(GetParam());
  BalanceState state = make_fleet(kPairCount, 8, 6 * kTiB);
  for (size_t index = 0; index < kHostCount; ++index) {
    const bool is_busy = index < kHostCount / 100;
    // The busy hosts' volumes are on a quarter of the pairs.
    const size_t pool_index = random() % (state.pools.size() / (is_busy ? 4 : 1));
    add_group(state, pool_index, (10 + (random() % 220)) * kGiB,
              kTotalLoad / kHostCount * (is_busy ? 40 : 0.6 / 0.99));
  }
  const auto get_max_load = [&state] {
    return std::ranges::max(state.pairs, {}, &BalanceState::Pair::survivor_load).survivor_load;
  };
  ASSERT_GT(get_max_load(), 1.5);
  const BalancePlan plan = plan_balance(state);
  EXPECT_THAT(plan.unresolved, IsEmpty());
  EXPECT_LE(get_max_load(), kBalanceLoadTrigger);
  EXPECT_LT(plan.steps.size(), kHostCount / 20);

  for (BalanceState::Group& group : state.groups) {
    const double change = group.load * std::uniform_real_distribution(-0.1, 0.1)(random);
    group.load += change;
    state.pairs[state.pools[group.pool_index].pair_index].survivor_load += change;
  }
  EXPECT_THAT(plan_balance(state).steps, IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Seeds, BalanceFleetTest, testing::Range<uint64_t>(1, 6));

}  // namespace
}  // namespace pairstore
