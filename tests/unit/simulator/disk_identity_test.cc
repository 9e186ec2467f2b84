// Foreign, exchanged and rolled-back disks.
#include "simulation/simulator/disk_images.h"
#include "unit/simulator/scenario.h"

namespace pairstore::simulation {
namespace {

void insert_foreign_files(Scenario& scenario, std::string_view path_substring, LabelFormat format) {
  SimulatedShelf& shelf = scenario.cluster.get_shelf(0);
  restart_with_substitutes(shelf, make_foreign_images(copy_disk_files(shelf, path_substring),
                                                      format, /*installation_index=*/0));
  scenario.run_burst(2s);
  scenario.owner.kill();
  scenario.run_burst(2s);
  restart_with_substitutes(shelf, {});
}

TEST(MutationTest, AForeignShelfIsWrittenWithoutThePoolCheck) {
  expect_violation_only_with("shelf-pool-check", "^identity", [](Scenario& scenario) {
    insert_foreign_files(scenario, "", LabelFormat::kCurrent);
  });
  expect_violation_only_with("shelf-pool-check", "^identity", [](Scenario& scenario) {
    insert_foreign_files(scenario, "", LabelFormat::kWithoutUuids);
  });
}

TEST(MutationTest, AForeignDiskIsWrittenWithoutThePoolCheck) {
  expect_violation_only_with("disk-pool-check", "^identity", [](Scenario& scenario) {
    insert_foreign_files(scenario, "data0", LabelFormat::kCurrent);
  });
  expect_violation_only_with("disk-pool-check", "^identity", [](Scenario& scenario) {
    insert_foreign_files(scenario, "log", LabelFormat::kWithoutUuids);
  });
}

void restart_with_shelf_order(Scenario& scenario, size_t first_shelf_index) {
  for (SimulatedController* controller : {&scenario.owner, &scenario.partner}) {
    controller->kill();
    controller->set_exchanged_shelves(0, first_shelf_index);
  }
  scenario.owner.start();
  scenario.partner.start();
  scenario.run_burst(3s);
}

TEST(MutationTest, ExchangedShelvesAreWrittenWithoutTheIndexCheck) {
  expect_violation_only_with("shelf-index-check", "^identity", [](Scenario& scenario) {
    const auto read_reserved_epoch = [&scenario] {
      const StorageSnapshot images = copy_disk_files(scenario.cluster.get_shelf(0), "data0");
      return read_stored_label(images.begin()->second).reservation().epoch();
    };
    const Epoch initial_epoch = read_reserved_epoch();
    restart_with_shelf_order(scenario, /*first_shelf_index=*/1);
    if (read_reserved_epoch() != initial_epoch) {
      scenario.simulation.get_context().report_violation(
          "identity: shelf 0 was reserved as shelf 1");
    }
    restart_with_shelf_order(scenario, /*first_shelf_index=*/0);
  });
}

// Shelves 0 and 1 start without the files, whose originals later overwrite the empty ones.
void hide_disk_files(Scenario& scenario, std::string_view path_substring, bool kills_owner) {
  scenario.run_burst(2s);
  std::array<StorageSnapshot, 2> originals;
  for (size_t index = 0; index < originals.size(); ++index) {
    SimulatedShelf& shelf = scenario.cluster.get_shelf(index);
    shelf.kill();
    originals[index] = copy_disk_files(shelf, path_substring);
    for (const auto& [path, image] : originals[index]) shelf.get_storage().remove_file(path);
    shelf.start();
  }
  scenario.run_burst(2s);
  if (kills_owner) scenario.owner.kill();
  scenario.run_burst(3s);
  for (size_t index = 0; index < originals.size(); ++index) {
    restart_with_old_files(scenario.cluster.get_shelf(index), originals[index]);
  }
}

TEST(MutationTest, MissingDataDisksLoseDataWithoutTheWaitForTheOriginals) {
  expect_violation_only_with(
      "original-disk-wait", "stored data is corrupt",
      [](Scenario& scenario) { hide_disk_files(scenario, "data", /*kills_owner=*/false); });
}

// The checkpoint during the outage must not end the two repairs, which would outdate the originals.
TEST(ScenarioTest, OneOfTwoMissingMailboxDisksCanReturnAfterACheckpoint) {
  SimulatedCluster cluster;
  World& world = cluster.get_world();
  ASSERT_TRUE(cluster.wait_until_healthy());
  PoolClient& client = cluster.add_client("host");
  const VolumeId volume_id = world.run_task(create_volume(client, "volume", kMiB)).value();
  world.run_for(2s);
  const StorageSnapshot original = copy_disk_files(cluster.get_shelf(0), "mailbox");
  for (const size_t index : {0, 1}) {
    SimulatedShelf& shelf = cluster.get_shelf(index);
    shelf.kill();
    shelf.get_storage().remove_file(shelf.get_disk_path("mailbox"));
    shelf.start();
  }
  world.run_for(2s);
  ASSERT_TRUE(world.run_task(write_volume(client, volume_id, 0, Bytes(kBlockSize, std::byte{1}))));
  world.run_for(2s);
  restart_with_old_files(cluster.get_shelf(0), original);
  EXPECT_TRUE(cluster.wait_until_healthy());
}

TEST(ScenarioTest, FilesOfTwoShelvesCanReturnAfterAStartWithoutThem) {
  for (const std::string_view path_substring : {"", "data", "data0", "log", "mailbox"}) {
    for (const bool kills_owner : {false, true}) {
      Scenario scenario(/*seed=*/0, kNoMutation);
      hide_disk_files(scenario, path_substring, kills_owner);
      EXPECT_EQ(scenario.finish_run().violation, std::nullopt)
          << "files '*" << path_substring << "*', kills_owner " << kills_owner;
    }
  }
}

// The scenario records no damage, so no scrub precedes the final check of all parity.
TEST(MutationTest, RolledBackDataDisksStayStaleWithoutTheWriteGeneration) {
  expect_violation_only_with("data-disk-generation", "^store check", [](Scenario& scenario) {
    SimulatedShelf& shelf = scenario.cluster.get_shelf(0);
    const StorageSnapshot images = copy_disk_files(shelf, "data");
    scenario.run_burst(3s);
    scenario.simulation.get_workload().stop_hosts();
    scenario.world.run_for(3s);
    scenario.owner.kill();
    scenario.partner.kill();
    restart_with_old_files(shelf, images);
  });
}

// The last writes are on log disks 0 and 1 only, and are newer than the mailbox record. Log disk 0
// loses them, and the controllers return without their journals while shelf 1 is down.
std::optional<std::string> find_log_rollback_violation(Mutation mutation) {
  for (uint64_t seed = 0; seed < kVariantCount; ++seed) {
    Profile profile = make_profile(seed);
    profile.cluster.config.settings.journal.sync = true;
    Scenario scenario(profile, mutation);
    SimulatedShelf& shelf = scenario.cluster.get_shelf(0);
    scenario.cut_path_to_shelf(scenario.owner, 2);
    scenario.world.run_for(3s);
    scenario.set_checkpoints_blocked(true);  // A checkpoint's record would expose the rollback.
    scenario.world.run_for(100ms);
    const StorageSnapshot images = copy_disk_files(shelf, "log");
    scenario.run_burst(20ms);
    scenario.erase_journal(0);
    scenario.erase_journal(1);
    scenario.set_checkpoints_blocked(false);
    scenario.world.run_for(1s);
    scenario.cluster.get_shelf(1).kill();
    restart_with_old_files(shelf, images);
    scenario.network.restore_all_links();
    scenario.cluster.continue_without_stopped_partners();
    scenario.owner.power_on();
    scenario.world.run_for(3s);
    scenario.cluster.get_shelf(1).start();
    if (auto violation = scenario.finish_run().violation) return violation;
  }
  return std::nullopt;
}

TEST(MutationTest, ARolledBackLogDiskLosesWritesWithoutTheWriteGeneration) {
  EXPECT_EQ(find_log_rollback_violation(kNoMutation), std::nullopt);
  EXPECT_THAT(find_log_rollback_violation("log-disk-generation").value_or(""),
              testing::ContainsRegex(kLostWritePattern));
}

TEST(ScenarioTest, TheOwnerLearnsOfDisksThatRecoverDuringTheRepairOfTheirShelf) {
  expect_pass_with_probe("shelf.failed_disk_recovered", [](Scenario& scenario) {
    scenario.set_checkpoints_blocked(true);
    SimulatedShelf& shelf = scenario.cluster.get_shelf(0);
    shelf.kill();
    shelf.get_storage().remove_all_files();
    shelf.get_storage().get_conditions() = {.read_failure_probability = 1,
                                            .failing_path_substring = "data"};
    shelf.start();
    scenario.run_until_probe("mailbox.repair_started");
    shelf.get_storage().get_conditions() = {};
    scenario.run_until_probe("shelf.failed_disk_recovered");
    const uint64_t finished_count = get_test_hooks().probe_counts["mailbox.repair_finished"];
    scenario.run_until_probe("shelf.session_expired");
    EXPECT_EQ(get_test_hooks().probe_counts["mailbox.repair_finished"], finished_count);
    scenario.set_checkpoints_blocked(false);
  });
}

TEST(ScenarioTest, DisksThatAreRolledBackBeyondParityAreLeftUnchanged) {
  expect_pass_with_probe("stripes.disk_generation_outdated", [](Scenario& scenario) {
    std::array<StorageSnapshot, 2> old_images;
    for (size_t index = 0; index < old_images.size(); ++index) {
      old_images[index] = copy_disk_files(scenario.cluster.get_shelf(index), "data");
    }
    scenario.run_burst(3s);
    scenario.simulation.get_workload().stop_hosts();
    std::array<StorageSnapshot, 2> current_images;
    for (size_t index = 0; index < old_images.size(); ++index) {
      scenario.cluster.get_shelf(index).kill();
      current_images[index] = copy_disk_files(scenario.cluster.get_shelf(index), "data");
    }
    for (const auto& images : {old_images, current_images}) {
      for (size_t index = 0; index < images.size(); ++index) {
        restart_with_old_files(scenario.cluster.get_shelf(index), images[index]);
      }
      scenario.world.run_for(3s);
    }
    EXPECT_EQ(get_test_hooks().probe_counts["stripes.disk_reinstalled"], 0);
  });
}

}  // namespace
}  // namespace pairstore::simulation
