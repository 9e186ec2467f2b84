// The mechanisms that stop writers, under the workload of the access host.
#include "unit/simulator/scenario.h"

namespace pairstore::simulation {
namespace {

Profile make_access_profile(FaultMode fault_mode) {
  Profile profile = make_profile(0);
  profile.has_access_host = true;
  profile.fault_mode = fault_mode;
  return profile;
}

// Returns false if the probe has not been reached expected_count times after 200 bursts.
bool run_until_probe_count(Scenario& scenario, std::string_view probe, uint64_t expected_count) {
  const uint64_t& count = get_test_hooks().probe_counts[probe];
  for (int burst_count = 0; burst_count < 200 && count < expected_count; ++burst_count) {
    scenario.run_burst(50ms);
  }
  return count >= expected_count;
}

std::string run_access_workload(Mutation mutation) {
  // FaultMode::kSingle omits boot replacements, each of which takes as long as 200 bursts.
  Scenario scenario(make_access_profile(FaultMode::kSingle), mutation);
  const auto expect_restore_count = [&](uint64_t count) {
    const bool is_reached = run_until_probe_count(scenario, "simulator.writers_fenced", count);
    EXPECT_TRUE(is_reached || mutation != kNoMutation) << "fewer than " << count << " restores";
  };
  expect_restore_count(5);
  scenario.owner.kill();
  expect_restore_count(10);
  return scenario.finish_run().violation.value_or("");
}

TEST(WriterScenarioTest, ANewBootGetsTheVolumeTenSecondsAfterATakeover) {
  Scenario scenario(make_access_profile(FaultMode::kOverlapping), kNoMutation);
  const uint64_t retry_count = get_test_hooks().probe_counts["simulator.new_boot_waits"];
  ASSERT_TRUE(run_until_probe_count(scenario, "simulator.new_boot_waits", retry_count + 1));
  scenario.owner.kill();
  const Duration kill_time = scenario.world.get_elapsed_time();
  scenario.run_until_probe("access.boot_replaced");
  // The new owner restarts the timeout, because the holder may have reached the old one.
  EXPECT_THAT(to_seconds(scenario.world.get_elapsed_time() - kill_time),
              testing::AllOf(testing::Ge(10), testing::Lt(11)));
  EXPECT_EQ(scenario.finish_run().violation, std::nullopt);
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
