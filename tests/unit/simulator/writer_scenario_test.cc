// The mechanisms that stop writers, under the workload of the access host.
#include "unit/simulator/scenario.h"

namespace pairstore::simulation {
namespace {

std::string run_access_workload(Mutation mutation) {
  Profile profile = make_profile(0);
  profile.has_access_host = true;
  Scenario scenario(profile, mutation);
  const uint64_t& restore_count = get_test_hooks().probe_counts["simulator.writers_fenced"];
  const auto run_until_restore_count = [&](uint64_t count) {
    for (int burst_count = 0; burst_count < 200 && restore_count < count; ++burst_count) {
      scenario.run_burst(50ms);
    }
  };
  run_until_restore_count(5);
  scenario.owner.kill();
  run_until_restore_count(10);
  EXPECT_TRUE(mutation != kNoMutation || restore_count >= 10);
  return scenario.finish_run().violation.value_or("");
}

TEST(MutationTest, NoStoppedWriterWritesWithEveryMechanism) {
  EXPECT_EQ(run_access_workload(kNoMutation), "");
}

TEST(MutationTest, AFencedHostTakesAFreeClaimWithoutTheHostFence) {
  EXPECT_THAT(run_access_workload("host-fence"), testing::HasSubstr("a fenced host's attach"));
}

TEST(MutationTest, ASharedVolumeIsRestoredUnderItsWritersUnlessTheyCount) {
  EXPECT_THAT(run_access_workload("shared-writers"), testing::HasSubstr("a restore under"));
}

TEST(MutationTest, TwoMachinesWriteOneVolumeWithoutTheirOrigins) {
  EXPECT_THAT(run_access_workload("writer-origin"), testing::HasSubstr("a second writer's attach"));
}

}  // namespace
}  // namespace pairstore::simulation
