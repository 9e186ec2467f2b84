// Scenarios in which both controllers have a reason to take the pool.
#include "unit/simulator/scenario.h"

namespace pairstore::simulation {
namespace {

void set_shelf_path_delay(Scenario& scenario, SimulatedController& controller, Duration delay) {
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    const Machine& shelf = scenario.cluster.get_shelf(index).get_machine();
    scenario.network.get_conditions(controller.get_machine(), shelf).delay = {delay, delay};
    scenario.network.get_conditions(shelf, controller.get_machine()).delay = {delay, delay};
  }
}

// The fenced owner is healthy, and the record names it until step 5 of the partner's takeover.
bool can_distant_partner_take_pool(uint64_t seed, Mutation mutation) {
  Scenario scenario(seed, mutation);
  scenario.cluster.set_pair_link_cut(true);
  scenario.world.run_for(3s);
  set_shelf_path_delay(scenario, scenario.partner, 150ms);
  const Status status = scenario.world.run_task(scenario.cluster.take_over_from_disk_log(1));
  const bool has_taken_pool = status && scenario.cluster.find_owner() == 1;
  scenario.network.set_all_conditions({});
  EXPECT_EQ(scenario.finish_run().violation, std::nullopt);
  return has_taken_pool;
}

TEST(MutationTest, AFencedOwnerPreemptsEverySlowTakeoverWithoutTheDeferral) {
  for (uint64_t seed = 0; seed < kVariantCount; ++seed) {
    EXPECT_TRUE(can_distant_partner_take_pool(seed, kNoMutation)) << "seed " << seed;
  }
  EXPECT_FALSE(can_distant_partner_take_pool(0, "takeover-deferral"));
}

// Both journals are lost, so each of the owner's own attempts finds a gap.
TEST(TakeoverContentionTest, AnOwnerWithAGapDoesNotPreemptTheAcceptanceOfDataLoss) {
  for (uint64_t seed = 0; seed < kVariantCount; ++seed) {
    Scenario scenario(seed, kNoMutation);
    scenario.set_checkpoints_blocked(true);
    scenario.run_burst(200ms);
    scenario.cluster.set_pair_link_cut(true);
    scenario.world.run_for(2s);
    scenario.simulation.get_workload().stop_hosts();
    for (SimulatedController* controller : {&scenario.owner, &scenario.partner}) {
      controller->power_off();
      controller->get_machine().get_storage().remove_all_files();
    }
    scenario.set_checkpoints_blocked(false);
    scenario.cluster.set_pair_link_cut(seed % 2 == 1);
    set_shelf_path_delay(scenario, scenario.partner, 200ms);
    scenario.owner.power_on();
    scenario.partner.power_on();
    scenario.run_until_probe("takeover.gap");
    scenario.world.run_for(2s);
    get_test_hooks().probe_counts.clear();
    const Status status = scenario.world.run_task(scenario.cluster.accept_data_loss(1));
    EXPECT_TRUE(status) << "seed " << seed << ": " << status.error().message;
    EXPECT_GT(get_test_hooks().probe_counts["standby.waits_for_partner_takeover"], 0);
  }
}

TEST(TakeoverContentionTest, OperatorRequestsOnBothControllersFinishAfterFewAttempts) {
  for (uint64_t seed = 0; seed < kVariantCount; ++seed) {
    Scenario scenario(seed, kNoMutation);
    set_shelf_path_delay(scenario, scenario.owner, 20ms);
    set_shelf_path_delay(scenario, scenario.partner, 20ms);
    get_test_hooks().probe_counts.clear();
    const Task<Status> partner_request = scenario.cluster.take_over_from_disk_log(1);
    scenario.run_until_probe("owner.reservation_conflict");
    const Status status = scenario.world.run_task(scenario.cluster.take_over_from_disk_log(0));
    EXPECT_TRUE(status) << "seed " << seed << ": " << status.error().message;
    scenario.world.run_for(3s);
    EXPECT_NE(scenario.cluster.find_owner(), std::nullopt) << "seed " << seed;
    EXPECT_LE(get_test_hooks().probe_counts["takeover.started"], 8) << "seed " << seed;
    scenario.network.set_all_conditions({});
    EXPECT_EQ(scenario.finish_run().violation, std::nullopt) << "seed " << seed;
  }
}

TEST(TakeoverContentionTest, AFencedOwnerReplacesADeadPartnerPromptly) {
  for (const bool is_power_loss : {false, true}) {
    Scenario scenario(0, kNoMutation);
    scenario.cluster.set_pair_link_cut(true);
    scenario.world.run_for(3s);
    set_shelf_path_delay(scenario, scenario.partner, 150ms);
    const Task<Status> takeover = scenario.cluster.take_over_from_disk_log(1);
    scenario.run_until_probe("takeover.reserved");
    ASSERT_EQ(scenario.cluster.find_owner(), std::nullopt);
    if (is_power_loss) {
      scenario.partner.power_off();
    } else {
      scenario.partner.kill();
    }
    EXPECT_TRUE(scenario.cluster.poll_until([&] { return scenario.cluster.find_owner() == 0; },
                                            is_power_loss ? 1600ms : 300ms));
  }
}

}  // namespace
}  // namespace pairstore::simulation
