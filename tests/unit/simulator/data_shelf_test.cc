// Pairs with shelves that have no vote.
#include "simulation/simulator/disk_images.h"
#include "unit/simulator/scenario.h"

namespace pairstore::simulation {
namespace {

constexpr size_t kWideShelfCount = 5;

class DataShelfTest : public testing::Test, public Scenario {
 protected:
  static Profile make_wide_profile() {
    Profile profile = make_profile(/*seed=*/0);
    profile.cluster.config = make_cluster_config(16 * kMiB, 2, kWideShelfCount);
    profile.cluster.config.settings.giveback.automatic = false;
    return profile;
  }

  DataShelfTest() : Scenario(make_wide_profile(), kNoMutation) { run_burst(2s); }

  void set_paths_cut(SimulatedController& controller, const std::vector<size_t>& shelf_indexes,
                     bool is_cut) {
    for (const size_t index : shelf_indexes) {
      network.set_two_way_cut(controller.get_machine(), cluster.get_shelf(index).get_machine(),
                              is_cut);
    }
  }

  void expect_no_violation() { EXPECT_EQ(finish_run().violation, std::nullopt); }
};

TEST_F(DataShelfTest, NewPoolExcludesAnEarlierRelease) {
  EXPECT_TRUE(supports_feature(owner.get_status().record(), Feature::kDataShelves));
  EXPECT_EQ(owner.get_status().redundancy().data_column_count(), 8);
  expect_no_violation();
}

TEST_F(DataShelfTest, PartnerTakesOverWithoutOneDataShelf) {
  cluster.get_shelf(4).kill();
  owner.power_off();
  EXPECT_TRUE(cluster.poll_until([&] { return cluster.find_owner() == 1; }, 5s));
  run_burst(2s);
  cluster.get_shelf(4).start();
  ASSERT_TRUE(damage.try_damage_journal(0));
  expect_no_violation();
}

TEST_F(DataShelfTest, PartnerThatReachesOnlyTheVotersIsNotReady) {
  set_paths_cut(partner, {3, 4}, true);
  EXPECT_TRUE(cluster.poll_until(
      [&] { return partner.get_status().takeover_obstacle().contains("cannot reach shelf3"); }));
  EXPECT_FALSE(world.run_task(cluster.hand_over(0)));
  EXPECT_EQ(cluster.find_owner(), 0);
  expect_no_violation();
}

TEST_F(DataShelfTest, OwnerThatReachesOnlyTheVotersHandsThePoolOver) {
  set_paths_cut(owner, {3, 4}, true);
  EXPECT_TRUE(cluster.poll_until([&] { return cluster.find_owner() == 1; }, 8s));
  expect_no_violation();
}

TEST_F(DataShelfTest, OwnerKeepsThePoolIfBothControllersLoseTwoDataShelves) {
  const Epoch epoch = owner.get_status().record().epoch();
  set_paths_cut(owner, {3, 4}, true);
  set_paths_cut(partner, {3, 4}, true);
  world.run_for(10s);
  EXPECT_EQ(owner.get_status().record().epoch(), epoch);
  EXPECT_TRUE(owner.get_status().is_serving());
  expect_no_violation();
}

TEST_F(DataShelfTest, RolledBackDataShelfIsRebuilt) {
  SimulatedShelf& shelf = cluster.get_shelf(3);
  const StorageSnapshot images = copy_disk_files(shelf, "");
  run_burst(3s);
  ASSERT_TRUE(damage.try_damage_shelf(3));
  restart_with_old_files(shelf, images);
  run_until_probe("stripes.disk_generation_outdated");
  ASSERT_TRUE(cluster.wait_until_healthy());
  cluster.get_shelf(0).kill();
  run_burst(2s);
  cluster.get_shelf(0).start();
  expect_no_violation();
}

// The old labels accept the former owner's epoch, so only the voters can tell it that it is fenced.
TEST_F(DataShelfTest, FormerOwnerDoesNotUseARolledBackDataShelf) {
  SimulatedShelf& shelf = cluster.get_shelf(3);
  const StorageSnapshot images = copy_disk_files(shelf, "");
  cluster.set_controller_isolated(0, true);
  owner.kill_watchdog();
  ASSERT_TRUE(cluster.poll_until([&] { return cluster.find_owner() == 1; }));
  run_burst(2s);
  const Epoch old_epoch = owner.get_status().record().epoch();
  set_paths_cut(partner, {3}, true);
  ASSERT_TRUE(damage.try_damage_shelf(3));
  restart_with_old_files(shelf, images);
  set_paths_cut(owner, {3}, false);
  const uint64_t reservation_count = get_test_hooks().probe_counts["shelf.reserve_repeated"];
  world.run_for(5s);
  ASSERT_GT(get_test_hooks().probe_counts["shelf.reserve_repeated"], reservation_count);
  ASSERT_EQ(owner.get_status().record().epoch(), old_epoch);
  EXPECT_EQ(owner.get_status().shelves(3), proto::PoolStatus::SHELF_STATE_DOWN);
  expect_no_violation();
}

TEST_F(DataShelfTest, EmptyQuorumShelfIsNotLabelledAsADataShelf) {
  ASSERT_TRUE(damage.try_damage_shelf(0));
  cluster.get_shelf(0).kill();
  cluster.get_shelf(0).get_storage().remove_all_files();
  const auto restart_controllers = [&](size_t exchanged_index) {
    for (SimulatedController* controller : {&owner, &partner}) {
      controller->kill();
      controller->set_exchanged_shelves(0, exchanged_index);
      controller->start();
    }
  };
  restart_controllers(3);
  cluster.get_shelf(0).start();
  EXPECT_TRUE(cluster.poll_until([&] {
    const size_t owner_index = cluster.find_owner().value_or(0);
    return cluster.get_controller(owner_index)
        .get_status()
        .shelf_problems(3)
        .contains("its own cluster file lists it at index 0");
  }));
  restart_controllers(0);
  expect_no_violation();
}

TEST_F(DataShelfTest, DataShelfOfAnotherInstallationIsLeftUntouched) {
  SimulatedShelf& shelf = cluster.get_shelf(4);
  restart_with_substitutes(
      shelf, make_foreign_images(copy_disk_files(shelf, ""), LabelFormat::kCurrent, 4));
  run_burst(3s);
  for (SimulatedController* controller : {&owner, &partner}) {
    EXPECT_THAT(controller->get_status().shelf_problems(4),
                testing::HasSubstr("another installation"));
  }
  restart_with_substitutes(shelf, {});
  expect_no_violation();
}

}  // namespace
}  // namespace pairstore::simulation
