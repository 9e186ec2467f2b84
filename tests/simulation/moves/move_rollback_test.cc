// Rolls back each pool at each step of a move, and shows that each mechanism is needed.
#include <gmock/gmock.h>

#include "simulation/simulator/move_simulation.h"

namespace pairstore::simulation {
namespace {

using Pool = MovingVolume::Pool;

std::optional<std::string> run_rollback(Pool pool, std::string_view step, uint64_t seed,
                                        Mutation mutation = kNoMutation) {
  MoveSimulation simulation(seed, mutation);
  simulation.run_move({{.pool = pool, .step = step}});
  return simulation.get_result().violation;
}

class MoveRollbackTest : public testing::TestWithParam<Pool> {};

TEST_P(MoveRollbackTest, VolumesAndSnapshotsSurviveAtEveryStep) {
  uint64_t seed = 0;
  for (const std::string_view step : kMoveSteps) {
    EXPECT_EQ(run_rollback(GetParam(), step, ++seed), std::nullopt) << step;
  }
}

INSTANTIATE_TEST_SUITE_P(Pools, MoveRollbackTest,
                         testing::Values(Pool::kSource, Pool::kDestination));

struct MoveMutationScenario {
  Mutation mutation;
  Pool pool;
  std::string_view step;
  const char* violation_pattern;
};

class MoveMutationTest : public testing::TestWithParam<MoveMutationScenario> {};

TEST_P(MoveMutationTest, FailsOnlyWithoutTheMechanism) {
  // What a rollback loses depends on the time of the last checkpoint.
  constexpr uint64_t kMaxSeedCount = 40;
  const auto& [mutation, pool, step, violation_pattern] = GetParam();
  for (uint64_t seed = 0; seed < kMaxSeedCount; ++seed) {
    const std::optional<std::string> violation = run_rollback(pool, step, seed, mutation);
    if (!violation) continue;
    EXPECT_THAT(*violation, testing::ContainsRegex(violation_pattern));
    EXPECT_EQ(run_rollback(pool, step, seed), std::nullopt);
    return;
  }
  FAIL() << "no seed fails without " << mutation;
}

constexpr const char* kVolumesLost = "no pool has|unexpected error";
constexpr const char* kVolumesDuplicated = "both pools have";
// The source cancels an activated move, so the mover may rename the copy that hosts use.
constexpr const char* kActivationCancelled = "both pools have|volume ID [0-9]+ does not exist";

constexpr auto kMoveMutationScenarios = std::to_array<MoveMutationScenario>({
    {"move-source-retention", Pool::kDestination, "move.finish_started", kVolumesLost},
    {"move-destination-checkpoint", Pool::kDestination, "move.finished", kVolumesLost},
    {"move-import-abort", Pool::kDestination, "move.finish_started", "wrong read"},
    {"move-doubt", Pool::kSource, "move.finish_started", kActivationCancelled},
    {"move-prepare-checkpoint", Pool::kSource, "move.finish_started", kActivationCancelled},
    {"move-end-checkpoint", Pool::kSource, "move.import_discarded", kVolumesDuplicated},
});

INSTANTIATE_TEST_SUITE_P(Mutations, MoveMutationTest, testing::ValuesIn(kMoveMutationScenarios),
                         [](const auto& test) {
                           std::string name(test.param.mutation);
                           std::ranges::replace(name, '-', '_');
                           return name;
                         });

}  // namespace
}  // namespace pairstore::simulation
