// Scenarios of ownership, mirroring and recovery without journal.sync.
#include "unit/simulator/scenario.h"

#include "manager/admin/disk_operations.h"
#include "manager/admin/pool_check.h"
#include "simulation/simulator/stored_records.h"

namespace pairstore::simulation {
namespace {

TEST(MutationTest, DelayedWritesLandWithoutTheShelfEpochCheck) {
  expect_violation_only_with("shelf-epoch-check", "^fencing", [](Scenario& scenario) {
    for (size_t index = 0; index < kQuorumShelfCount; ++index)
      scenario.cut_path_to_shelf(scenario.owner, index);
    scenario.run_burst(300ms);
    scenario.owner.get_process().freeze();
    scenario.run_until_probe("takeover.serving");
    scenario.network.restore_all_links();
    scenario.world.run_for(100ms);
    scenario.owner.get_process().resume();
  });
}

TEST(MutationTest, WritesAreLostWithoutTheMirrorWait) {
  expect_violation_only_with("mirror-wait", kLostWritePattern, [](Scenario& scenario) {
    scenario.cluster.set_pair_link_cut(true);
    scenario.run_burst(2ms);
    scenario.owner.kill();
    scenario.world.run_for(1s);
  });
}

TEST(MutationTest, ResentRequestsApplyTwiceWithoutTheDuplicateTable) {
  expect_violation_only_with("duplicate-table", "^applied twice", [](Scenario& scenario) {
    scenario.network.set_one_way_cut(scenario.partner.get_machine(), scenario.owner.get_machine(),
                                     true, NetworkPlane::kPairLink);
    scenario.run_burst(2ms);
    scenario.owner.kill();
    scenario.run_until_probe("takeover.serving");
  });
}

TEST(MutationTest, AStalePartnerTakesOverWithoutTheStaleMailboxWrite) {
  expect_violation_only_with("stale-mailbox-write", kLostWritePattern, [](Scenario& scenario) {
    scenario.cluster.set_pair_link_cut(true);
    scenario.set_checkpoints_blocked(true);  // A newer record would expose the stale journal.
    scenario.run_until_probe("mirror.stale_is_durable");
    scenario.run_burst(20ms);
    scenario.owner.kill();
    scenario.set_checkpoints_blocked(false);
    scenario.world.run_for(1s);
  });
}

// in_sync reaches shelf 0 only. The owner restarts without that shelf, and must supersede the
// record before it acknowledges writes that the partner lacks.
TEST(MutationTest, AMinorityRecordPrevailsWithoutTheMailboxWriteBack) {
  expect_violation_only_with("mailbox-write-back", kLostWritePattern, [](Scenario& scenario) {
    scenario.partner.kill();
    scenario.world.run_for(500ms);
    scenario.partner.start();
    scenario.run_until_probe("resync.caught_up");
    for (const size_t index : {1, 2}) scenario.cut_path_to_shelf(scenario.owner, index);
    scenario.world.run_for(10ms);
    EXPECT_EQ(read_stored_record(scenario.cluster.get_shelf(0)).mirror_state(),
              proto::MIRROR_STATE_IN_SYNC);

    scenario.partner.kill();
    scenario.owner.kill();
    for (const size_t index : {1, 2}) {
      SimulatedShelf& shelf = scenario.cluster.get_shelf(index);
      scenario.network.reset_connections(scenario.owner.get_machine(), shelf.get_machine());
    }
    scenario.set_checkpoints_blocked(true);  // A checkpoint would write the record too.
    scenario.network.restore_all_links();
    scenario.cut_path_to_shelf(scenario.owner, 0);
    scenario.owner.start();
    scenario.run_until_probe("takeover.serving");
    scenario.run_burst(20ms);

    scenario.owner.kill();
    scenario.set_checkpoints_blocked(false);
    scenario.cut_path_to_shelf(scenario.partner, 2);
    scenario.cluster.continue_without_stopped_partners();
    scenario.partner.start();
    scenario.world.run_for(3s);
  });
}

TEST(MutationTest, AFormerOwnerAnswersReadsWithoutTheOwnershipCheck) {
  expect_violation_only_with("read-ownership-check", "^wrong read", [](Scenario& scenario) {
    const std::vector<Host*>& hosts = scenario.simulation.get_workload().get_hosts();
    for (Host* host : hosts) host->get_process().freeze();
    // An uncommitted record on the former owner could delay the reader for ever.
    scenario.world.run_for(100ms);
    Host& reader = *hosts.front();
    for (Host* writer : std::span(hosts).subspan(1)) {
      scenario.network.set_two_way_cut(writer->get_process().get_machine(),
                                       scenario.owner.get_machine(), true);
      writer->get_process().resume();
    }
    scenario.network.set_two_way_cut(reader.get_process().get_machine(),
                                     scenario.partner.get_machine(), true);
    scenario.cluster.set_pair_link_cut(true);
    for (size_t index = 0; index < kQuorumShelfCount; ++index)
      scenario.cut_path_to_shelf(scenario.owner, index);
    scenario.run_until_probe("takeover.serving");
    scenario.run_burst(500ms);
    reader.get_process().resume();
    scenario.run_burst(500ms);
  });
}

TEST(ScenarioTest, DisksReturnAfterTransientErrorsDuringAReservation) {
  expect_pass_with_probe("shelf.failed_disk_recovered", [](Scenario& scenario) {
    for (const size_t index : {0, 1}) {
      scenario.cluster.get_shelf(index).get_storage().get_conditions() = {
          .sync_failure_probability = 1, .failing_path_substring = "data"};
    }
    scenario.world.run_for(3s);
    for (const size_t index : {0, 1}) {
      scenario.cluster.get_shelf(index).get_storage().get_conditions() = {};
    }
  });
}

TEST(ScenarioTest, AScrubRepairsADiskThatReconnectsMeanwhile) {
  expect_pass_with_probe("stripes.scrub_step_repeated", [](Scenario& scenario) {
    SimulatedCluster& cluster = scenario.cluster;
    SimulatedShelf& shelf = cluster.get_shelf(2);
    shelf.get_storage().get_conditions() = {.lost_write_probability = 1};
    scenario.world.run_for(2s);
    shelf.get_storage().get_conditions() = {};
    scenario.simulation.get_workload().stop_hosts();
    scenario.world.run_for(2s);
    shelf.kill();
    ASSERT_TRUE(
        scenario.world.run_task(start_scrub(cluster.get_operator_process(), cluster.get_pool())));
    scenario.world.run_for(500ms);
    shelf.start();
  });
}

TEST(ScenarioTest, ADiskReplacementOutlastsTheReconnectionOfAnotherShelf) {
  Scenario scenario(0, kNoMutation);
  SimulatedCluster& cluster = scenario.cluster;
  scenario.run_burst(12s);
  const DiskLocator disk{cluster.get_pool(), {.shelf_index = 0, .slot_index = 0}};
  ASSERT_TRUE(scenario.world.run_task(fail_disk(cluster.get_operator_process(), disk)));
  cluster.get_shelf(1).kill();
  scenario.world.run_for(200ms);
  auto replacement =
      replace_disk(cluster.get_operator_process(), disk, /*accepts_data_loss=*/false);
  scenario.world.run_for(500ms);
  cluster.get_shelf(1).start();
  const Status status = scenario.world.run_task(std::move(replacement));
  EXPECT_TRUE(status) << status.error().message;
  EXPECT_EQ(scenario.finish_run().violation, std::nullopt);
}

TEST(ScenarioTest, TheReplacementOfADiskInServiceIsRefusedAtOnce) {
  Scenario scenario(0, kNoMutation);
  const DiskLocator disk{scenario.cluster.get_pool(), {.shelf_index = 0, .slot_index = 0}};
  auto replacement =
      replace_disk(scenario.cluster.get_operator_process(), disk, /*accepts_data_loss=*/true);
  scenario.world.run_for(500ms);
  scenario.cluster.get_shelf(0).kill();
  const Status status = scenario.world.run_task(std::move(replacement));
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message, testing::HasSubstr("is in service"));
}

TEST(ScenarioTest, ThePartnerReplacesAnIdleOwnerThatCanSendButNotReceive) {
  expect_pass_with_probe("mirror.timeout", [](Scenario& scenario) {
    scenario.simulation.get_workload().stop_hosts();
    scenario.world.run_for(3s);
    const Machine& owner_machine = scenario.owner.get_machine();
    for (const Machine& machine : scenario.world.get_machines()) {
      scenario.network.set_one_way_cut(machine, owner_machine, true);
      scenario.network.set_one_way_cut(machine, owner_machine, true, NetworkPlane::kPairLink);
    }
    EXPECT_TRUE(
        scenario.cluster.poll_until([&] { return scenario.cluster.find_owner() == 1; }, 15s));
  });
}

TEST(ScenarioTest, CompetingSlowTakeoversDoNotLivelock) {
  expect_pass_with_probe("owner.reservation_conflict", [](Scenario& scenario) {
    scenario.cluster.set_pair_link_cut(true);
    scenario.run_until_probe("mirror.stale_is_durable");
    for (Machine& machine : scenario.world.get_machines()) {
      machine.get_storage().get_conditions().latency = {50ms, 60ms};
    }
    scenario.world.run_for(1s);
    scenario.owner.kill();
    scenario.owner.start();
    scenario.run_until_probe("takeover.started");
    const Task<Status> request = scenario.cluster.take_over_from_disk_log(1);
    EXPECT_TRUE(
        scenario.cluster.poll_until([&] { return scenario.cluster.find_owner().has_value(); }, 5s));
  });
}

void lose_owner_journal_with_stale_mirror(Scenario& scenario) {
  // The burst follows the last checkpoint and precedes the disk log, so only the partner keeps it.
  scenario.set_checkpoints_blocked(true);
  scenario.run_burst(20ms);
  scenario.cluster.set_pair_link_cut(true);
  scenario.world.run_for(3s);
  scenario.erase_journal(0);
  scenario.set_checkpoints_blocked(false);
  scenario.world.run_for(5s);
  EXPECT_EQ(scenario.cluster.find_owner(), std::nullopt);
}

TEST(ScenarioTest, AStaleMirrorStaysOfflineAndTheDiskLogRecoversEveryWrite) {
  expect_pass_with_probe("recovery.adopted_disk_log", [](Scenario& scenario) {
    lose_owner_journal_with_stale_mirror(scenario);
    EXPECT_TRUE(scenario.world.run_task(scenario.cluster.take_over_from_disk_log(1)));
  });
}

TEST(ScenarioTest, AnOwnerWithoutItsJournalRecoversFromTheStaleMirrorAndTheDiskLog) {
  expect_pass_with_probe("recovery.merged_copies", [](Scenario& scenario) {
    lose_owner_journal_with_stale_mirror(scenario);
    scenario.network.restore_all_links();
    scenario.owner.power_on();
    EXPECT_TRUE(
        scenario.cluster.poll_until([&] { return scenario.cluster.find_owner() == 0; }, 15s));
  });
}

TEST(ScenarioTest, PowerLossOfBothControllersNeedsAcceptDataLoss) {
  expect_pass_with_probe("simulator.accepted_data_loss", [](Scenario& scenario) {
    const Profile profile{.fault_mode = FaultMode::kDisaster};
    scenario.damage = DamageBudget(profile);
    for (size_t index = 0; index < kControllerCount; ++index) {
      ASSERT_TRUE(scenario.damage.try_damage_journal(index));
      scenario.cluster.get_controller(index).power_off();
    }
  });
}

TEST(ScenarioTest, ASessionExpiresBeforeTheReplyToAVolumeCreationArrives) {
  Profile profile{.may_expire_sessions = true};
  profile.cluster.config.settings.session.expiry = 2s;
  Simulation simulation(profile);
  SimulatedCluster& cluster = simulation.get_context().cluster;
  World& world = cluster.get_world();
  Process& host = simulation.get_workload().get_hosts().back()->get_process();
  SimulatedController& owner = cluster.get_controller(0);
  for (Host* other : simulation.get_workload().get_hosts()) other->get_process().freeze();
  host.resume();
  const uint64_t sector_count = owner.get_status().provisioned_sector_count();
  ASSERT_TRUE(world.run_until(
      [&] { return owner.get_status().provisioned_sector_count() > sector_count; }));
  host.freeze();
  world.get_network().reset_connections(host.get_machine(), owner.get_machine());
  world.run_for(3s);
  for (Host* other : simulation.get_workload().get_hosts()) other->get_process().resume();
  world.run_for(3s);
  RunResult result = simulation.finish_run();
  EXPECT_EQ(result.violation, std::nullopt);
  EXPECT_EQ(result.probe_counts["simulator.creation_of_unknown_outcome_succeeded"], 1);
}

// The partner reads the disk log so slowly that the owner preempts each of its takeovers.
// The creation of the pool counts as one.
uint64_t count_takeovers_during_a_false_alert(Mutation mutation) {
  Profile profile = make_profile(0);
  profile.cluster.config.settings.takeover.on_stale_mirror = StaleMirrorPolicy::kRecover;
  Simulation simulation(std::move(profile), mutation);
  SimulatedCluster& cluster = simulation.get_context().cluster;
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    LinkConditions& conditions = cluster.get_world().get_network().get_conditions(
        cluster.get_shelf(index).get_machine(), cluster.get_controller(1).get_machine());
    conditions.delay = {20ms, 20ms};
  }
  cluster.set_pair_link_cut(true);
  cluster.get_world().run_for(2s);
  cluster.set_pair_link_cut(false);
  cluster.get_controller(0).set_false_observation(FalseObservation::kExited);
  cluster.get_world().run_for(19s);
  cluster.get_controller(0).set_false_observation(FalseObservation::kNone);
  RunResult result = simulation.finish_run();
  EXPECT_EQ(result.violation, std::nullopt);
  return result.probe_counts["takeover.started"];
}

TEST(ScenarioTest, OwnerYieldsDuringALastingFalseAlert) {
  EXPECT_EQ(count_takeovers_during_a_false_alert(kNoMutation), 2);
}

// An owner of release f8caeae does not defer to its partner's takeover.
TEST(ScenarioTest, PartnerBacksOffDuringALastingFalseAlert) {
  EXPECT_THAT(count_takeovers_during_a_false_alert("takeover-deferral"),
              testing::AllOf(testing::Gt(2), testing::Lt(50)));
}

TEST(ScenarioTest, PoolCheckSucceedsAfterATakeoverThatReservedOnlyTheSlowestShelf) {
  Scenario scenario(0, kNoMutation);
  scenario.owner.kill();
  scenario.run_until_probe("takeover.started");
  scenario.cut_path_to_shelf(scenario.partner, 0);
  scenario.cut_path_to_shelf(scenario.partner, 1);
  scenario.world.run_for(100ms);
  scenario.partner.kill();
  Process& process = scenario.cluster.get_operator_process();
  const Machine& shelf_machine = scenario.cluster.get_shelf(2).get_machine();
  scenario.network.get_conditions(shelf_machine, process.get_machine()).delay = {1ms, 1ms};
  const auto defects = scenario.world.run_task(
      check_pool(process, scenario.cluster.get_pool(), [](uint64_t /*read_bytes*/) {}));
  ASSERT_TRUE(defects) << defects.error().message;
  EXPECT_THAT(*defects, testing::IsEmpty());
}

// The owner restarts with unacknowledged records that the partner lacks, and is killed before they
// reach the disk log.
void kill_owner_after_restarts(Scenario& scenario, Duration link_outage, int restart_count = 1) {
  scenario.cluster.continue_without_stopped_partners();
  scenario.cluster.set_pair_link_cut(true);
  scenario.run_burst(link_outage);
  for (size_t index = 0; index < kQuorumShelfCount; ++index)
    scenario.cut_path_to_shelf(scenario.owner, index);
  scenario.run_burst(50ms);
  scenario.owner.kill();
  scenario.partner.kill();
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    scenario.network.reset_connections(scenario.owner.get_machine(),
                                       scenario.cluster.get_shelf(index).get_machine());
  }
  scenario.network.restore_all_links();
  for (int count = 0; count < restart_count; ++count) {
    scenario.owner.start();
    scenario.run_until_probe("takeover.record_written");
    scenario.owner.kill();
  }
}

void lose_journal_after_restarts(Scenario& scenario, Duration link_outage, int restart_count = 1) {
  kill_owner_after_restarts(scenario, link_outage, restart_count);
  scenario.erase_journal(0);
}

TEST(ScenarioTest, UnacknowledgedRecordsOfAReturningOwnerAreNoMissingCommit) {
  expect_variants_pass_with_probe("takeover.uses_fallback", [](Scenario& scenario) {
    kill_owner_after_restarts(scenario, /*link_outage=*/20ms, /*restart_count=*/0);
    scenario.owner.start();
    scenario.run_until_probe("takeover.serving");
    for (size_t index = 0; index < kQuorumShelfCount; ++index)
      scenario.cut_path_to_shelf(scenario.owner, index);
    scenario.world.run_for(1s);
    scenario.owner.power_off();
    scenario.partner.start();
    scenario.world.run_for(5s);
    ASSERT_TRUE(scenario.world.run_task(scenario.cluster.take_over_from_disk_log(1)));
    scenario.world.run_for(1s);
  });
}

TEST(ScenarioTest, UnacknowledgedRecordsOfARestartedOwnerAreNoGap) {
  expect_variants_pass_with_probe("takeover.uses_fallback", [](Scenario& scenario) {
    lose_journal_after_restarts(scenario, /*link_outage=*/700ms, /*restart_count=*/2);
  });
}

TEST(ScenarioTest, UnacknowledgedRecordsOfARestartedOwnerAreNoGapWithAStaleMirror) {
  const auto inject_faults = [](Scenario& scenario) {
    lose_journal_after_restarts(scenario, /*link_outage=*/3s);
  };
  expect_variants_pass_with_probe("takeover.uses_fallback", inject_faults);
}

// The owner restarts and loses its journal soon after a takeover that left unacknowledged records
// in the partner's journal. The fallback names the partner's journal, because the link is cut
// before a mirrored record is committed.
TEST(ScenarioTest, AbandonedRecordsOfTheFormerOwnerAreNoGap) {
  const auto inject_faults = [](Scenario& scenario) {
    ASSERT_TRUE(scenario.world.run_task(scenario.cluster.hand_over(0)));
    scenario.set_checkpoints_blocked(true);
    scenario.world.run_for(3s);
    const uint64_t used_bytes = scenario.owner.get_status().journal_used_bytes();
    ASSERT_TRUE(scenario.world.run_until(
        [&] { return scenario.owner.get_status().journal_used_bytes() > used_bytes; }));
    scenario.cluster.set_pair_link_cut(true);
    scenario.run_burst(500ms);
    scenario.partner.kill();
    lose_journal_after_restarts(scenario, /*link_outage=*/20ms);
    scenario.set_checkpoints_blocked(false);
  };
  expect_variants_pass_with_probe("takeover.uses_fallback", inject_faults);
}

TEST(MutationTest, UnacknowledgedRecordsAreAGapWithoutTheRetainedJournalId) {
  expect_violation_only_with("retained-journal-id", "^liveness", [](Scenario& scenario) {
    scenario.cluster.set_pair_link_cut(true);
    scenario.run_burst(900ms);
    scenario.owner.kill();
    scenario.partner.kill();
    scenario.cluster.set_pair_link_cut(false);
    scenario.set_shelf_conditions(
        {.write_failure_probability = 1, .failing_path_substring = "log"});
    scenario.cluster.continue_without_stopped_partners();
    scenario.owner.start();
    scenario.run_until_probe("takeover.serving");
    scenario.network.set_all_conditions({.window_size = 4 * kKiB});  // Slows the resync.
    scenario.partner.start();
    scenario.run_until_probe("mirror.resync_accepted");
    scenario.partner.kill();
    scenario.erase_journal(0);
    scenario.set_shelf_conditions({});
    scenario.network.set_all_conditions({});
  });
}

TEST(ScenarioTest, OnlyTheFormerMirrorShowsThatRecordsWereUnacknowledged) {
  expect_pass_with_probe("simulator.accepted_data_loss", [](Scenario& scenario) {
    scenario.damage = DamageBudget({.fault_mode = FaultMode::kDisaster});
    lose_journal_after_restarts(scenario, /*link_outage=*/700ms);
    ASSERT_TRUE(scenario.damage.try_damage_journal(1));
    scenario.partner.power_off();
  });
}

}  // namespace
}  // namespace pairstore::simulation
