// Scenarios with journal.sync, in which no acknowledged write may be lost. An operator only lets a
// controller continue without its stopped partner.
#include "unit/simulator/scenario.h"

namespace pairstore::simulation {
namespace {

Profile make_synced_profile(uint64_t seed) {
  Profile profile = make_profile(seed);
  profile.cluster.config.settings.journal.sync = true;
  return profile;
}

// The shelves return at once, and the controllers stay off with empty journals.
void cut_all_power(Scenario& scenario) {
  for (size_t index = 0; index < kControllerCount; ++index) scenario.erase_journal(index);
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    scenario.cluster.get_shelf(index).power_off();
    scenario.cluster.get_shelf(index).power_on();
  }
}

void expect_service_from(Scenario& scenario, size_t controller_index) {
  EXPECT_TRUE(scenario.cluster.start_without_partner(controller_index));
  EXPECT_TRUE(scenario.cluster.poll_until(
      [&] { return scenario.cluster.find_owner() == controller_index; }, 15s));
}

void expect_no_violation(const std::function<void(Scenario&, size_t)>& inject_faults) {
  for (uint64_t seed = 0; seed < kVariantCount; ++seed) {
    Scenario scenario(make_synced_profile(seed), kNoMutation);
    inject_faults(scenario, /*controller_index=*/seed % kControllerCount);
    EXPECT_EQ(scenario.finish_run().violation, std::nullopt) << "seed " << seed;
  }
}

TEST(MutationTest, PowerLossLosesWritesWithoutTheDiskLogWait) {
  const auto run_power_loss = [](Mutation mutation) {
    Scenario scenario(make_synced_profile(0), mutation);
    scenario.set_checkpoints_blocked(true);  // A checkpoint would save the writes.
    scenario.set_shelf_conditions(
        {.write_failure_probability = 1, .failing_path_substring = "log"});
    scenario.run_burst(20ms);
    scenario.set_shelf_conditions({});
    cut_all_power(scenario);
    scenario.set_checkpoints_blocked(false);
    return scenario.finish_run().violation.value_or("");
  };
  EXPECT_EQ(run_power_loss(kNoMutation), "");
  EXPECT_THAT(run_power_loss("disk-log-wait"),
              testing::ContainsRegex(std::string(kLostWritePattern) + "|^liveness"));
}

// Cuts all power when only shelf 0 has received the newest mailbox record.
void cut_power_during_mailbox_write(Scenario& scenario) {
  scenario.run_until_probe("checkpoint.written");
  scenario.cut_path_to_shelf(scenario.owner, 1);
  scenario.cut_path_to_shelf(scenario.owner, 2);
  scenario.world.run_for(20ms);
  cut_all_power(scenario);
  scenario.network.restore_all_links();
}

void set_disk_latency(Scenario& scenario, size_t shelf_index, Duration latency) {
  scenario.cluster.get_shelf(shelf_index).get_storage().get_conditions().latency = {latency,
                                                                                    latency};
}

TEST(MutationTest, ThePoolStaysOfflineWithoutTheWaitForTheSlowestShelfsRecord) {
  const auto run_power_loss = [](Duration latency, Mutation mutation) {
    Scenario scenario(make_synced_profile(0), mutation);
    cut_power_during_mailbox_write(scenario);
    set_disk_latency(scenario, 0, latency);
    return scenario.finish_run().violation.value_or("");
  };
  for (const Duration latency : {1ms, 8ms, 150ms}) {
    EXPECT_EQ(run_power_loss(latency, kNoMutation), "") << latency.count() << " ns";
  }
  EXPECT_THAT(run_power_loss(1ms, "newer-record-wait"), testing::StartsWith("liveness"));
}

TEST(PowerLossTest, ALateShelfWithTheNewestRecordIsNotReportedAsRolledBack) {
  Scenario scenario(make_synced_profile(0), kNoMutation);
  cut_power_during_mailbox_write(scenario);
  scenario.cluster.get_shelf(0).power_off();
  for (const size_t index : {1, 2}) set_disk_latency(scenario, index, 300ms);
  scenario.cluster.continue_without_stopped_partners();
  scenario.owner.power_on();
  scenario.run_until_probe("takeover.reserved");
  scenario.cluster.get_shelf(0).power_on();
  scenario.run_until_probe("mailbox.late_newer_record");
  scenario.set_shelf_conditions({});
  RunResult result = scenario.finish_run();
  EXPECT_EQ(result.violation, std::nullopt);
  EXPECT_EQ(result.probe_counts["mailbox.repair_started"], 0);
}

TEST(PowerLossTest, EitherControllerAloneRecoversRepeatedly) {
  expect_no_violation([](Scenario& scenario, size_t controller_index) {
    for (size_t round = 0; round < 4; ++round) {
      scenario.run_burst(5ms);
      cut_all_power(scenario);
      expect_service_from(scenario, (controller_index + (round / 2)) % kControllerCount);
    }
  });
}

class PowerLossAtProbeTest : public testing::TestWithParam<std::string_view> {};

TEST_P(PowerLossAtProbeTest, DuringTakeoverAndResync) {
  expect_no_violation([](Scenario& scenario, size_t controller_index) {
    scenario.run_burst(5ms);
    scenario.owner.kill();
    scenario.world.schedule_event(200ms, [&] { scenario.owner.start(); });
    scenario.run_until_probe(GetParam());
    cut_all_power(scenario);
    expect_service_from(scenario, controller_index);
  });
}

INSTANTIATE_TEST_SUITE_P(Steps, PowerLossAtProbeTest,
                         testing::Values("takeover.reserved", "takeover.record_written",
                                         "takeover.serving", "resync.started", "resync.caught_up",
                                         "resync.finished", "checkpoint.written"));

// Each epoch writes to other log disks, so no single disk has the whole chain.
TEST(PowerLossTest, HandoversWithoutCheckpointKeepTheMirrorAndTheLog) {
  for (size_t lost_shelf_index = 0; lost_shelf_index < kQuorumShelfCount; ++lost_shelf_index) {
    Profile profile = make_synced_profile(lost_shelf_index);
    Scenario scenario(profile, kNoMutation);
    scenario.set_checkpoints_blocked(true);
    for (size_t index = 0; index < 3; ++index) {
      scenario.run_burst(100ms);
      ASSERT_TRUE(scenario.world.run_task(scenario.cluster.hand_over(index % kControllerCount)));
      scenario.world.run_for(300ms);
    }
    cut_all_power(scenario);
    SimulatedShelf& shelf = scenario.cluster.get_shelf(lost_shelf_index);
    shelf.power_off();
    expect_service_from(scenario, 0);
    shelf.power_on();
    RunResult result = scenario.finish_run();
    EXPECT_EQ(result.violation, std::nullopt);
    EXPECT_EQ(result.probe_counts["takeover.keeps_mirror"], 3);
    EXPECT_GE(result.probe_counts["recovery.adopted_earlier_disk_log"], 2);
  }
}

TEST(PowerLossTest, OneControllerWaitsForTheOther) {
  expect_no_violation([](Scenario& scenario, size_t controller_index) {
    scenario.run_burst(5ms);
    cut_all_power(scenario);
    SimulatedController& first = scenario.cluster.get_controller(controller_index);
    SimulatedController& second = scenario.cluster.get_controller(1 - controller_index);
    first.power_on();
    scenario.world.run_for(60s);
    EXPECT_EQ(scenario.cluster.find_owner(), std::nullopt);
    EXPECT_THAT(first.get_status().takeover_obstacle(),
                testing::HasSubstr("only " + second.get_name() + " can rule out a newer write"));
    second.power_on();
    EXPECT_TRUE(
        scenario.cluster.poll_until([&] { return scenario.cluster.find_owner().has_value(); }, 5s));
  });
}

TEST(PowerLossTest, AStaleMirrorNeedsNoOperator) {
  expect_no_violation([](Scenario& scenario, size_t /*controller_index*/) {
    scenario.set_checkpoints_blocked(true);
    scenario.cluster.set_pair_link_cut(true);
    scenario.run_until_probe("mirror.stale_is_durable");
    scenario.run_burst(20ms);
    for (size_t index = 0; index < kControllerCount; ++index) scenario.erase_journal(index);
    scenario.partner.power_on();
    EXPECT_TRUE(
        scenario.cluster.poll_until([&] { return scenario.cluster.find_owner() == 1; }, 15s));
    scenario.set_checkpoints_blocked(false);  // The final requests can need journal space.
  });
}

TEST(PowerLossTest, AStaleMirrorRecoversAfterThePowerLossOfEveryMachine) {
  expect_no_violation([](Scenario& scenario, size_t /*controller_index*/) {
    scenario.set_checkpoints_blocked(true);
    scenario.cluster.set_pair_link_cut(true);
    scenario.run_until_probe("mirror.stale_is_durable");
    scenario.run_burst(20ms);
    cut_all_power(scenario);
    expect_service_from(scenario, 1);
  });
}

// The journal keeps its ID and reaches the mailbox's committed position, but lacks later commits.
TEST(PowerLossTest, TheDiskLogCompletesAJournalThatWasRolledBackWithoutReboot) {
  expect_no_violation([](Scenario& scenario, size_t controller_index) {
    scenario.run_until_probe("checkpoint.committed");
    Storage& storage =
        scenario.cluster.get_controller(controller_index).get_machine().get_storage();
    const StorageSnapshot snapshot = storage.take_snapshot();
    scenario.run_burst(10ms);
    scenario.owner.kill();
    scenario.partner.kill();
    storage.restore_snapshot(snapshot);
    scenario.cluster.get_controller(controller_index).power_on();
    EXPECT_TRUE(scenario.cluster.poll_until(
        [&] { return scenario.cluster.find_owner() == controller_index; }, 15s));
  });
}

// The journals of a pool that ran without journal.sync hold records that the disk log lacks.
TEST(PowerLossTest, FirstCommitAfterEnablingSyncCoversEarlierWrites) {
  for (uint64_t seed = 0; seed < kVariantCount; ++seed) {
    Scenario scenario(seed, kNoMutation);
    scenario.set_checkpoints_blocked(true);
    scenario.run_burst(500ms);
    scenario.owner.kill();
    scenario.partner.kill();
    scenario.cluster.set_journal_sync(true);
    scenario.damage = DamageBudget(make_synced_profile(seed));
    scenario.owner.start();
    const auto is_waiting = [&] { return is_waiting_for_absent_node(scenario.owner); };
    ASSERT_TRUE(scenario.cluster.poll_until(is_waiting));
    const Task<Status> command = scenario.cluster.take_over_from_disk_log(0);
    scenario.run_until_probe("disk_log.inherited_records_logged");
    scenario.run_burst(20ms);
    cut_all_power(scenario);
    expect_service_from(scenario, seed % kControllerCount);
    EXPECT_EQ(scenario.finish_run().violation, std::nullopt) << "seed " << seed;
  }
}

// The mailbox, and not the setting, says whether the disk log has every committed record.
TEST(PowerLossTest, EnablingSyncAfterPowerLossHidesNoGap) {
  Scenario scenario(0, kNoMutation);
  scenario.damage = DamageBudget(make_synced_profile(0));
  scenario.run_burst(20ms);
  cut_all_power(scenario);
  scenario.cluster.set_journal_sync(true);
  scenario.owner.power_on();
  scenario.partner.power_on();
  scenario.world.run_for(10s);
  EXPECT_EQ(scenario.cluster.find_owner(), std::nullopt);
}

TEST(PowerLossTest, DisablingSyncAfterPowerLossLosesNothing) {
  expect_no_violation([](Scenario& scenario, size_t controller_index) {
    scenario.run_burst(20ms);
    cut_all_power(scenario);
    scenario.cluster.set_journal_sync(false);
    expect_service_from(scenario, controller_index);
    EXPECT_FALSE(scenario.cluster.get_controller(controller_index)
                     .get_status()
                     .record()
                     .is_disk_log_complete());
  });
}

}  // namespace
}  // namespace pairstore::simulation
