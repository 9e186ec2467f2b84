// Scenarios in which a takeover would not help: the partner lacks data, or would hang too.
#include "protocol/endpoints.h"
#include "shelf/server/shelf_connections.h"
#include "simulation/simulator/stored_records.h"
#include "unit/simulator/scenario.h"

namespace pairstore::simulation {
namespace {

void block_path(Scenario& scenario, SimulatedController& controller, size_t shelf_index) {
  scenario.network.set_two_way_cut(controller.get_machine(),
                                   scenario.cluster.get_shelf(shelf_index).get_machine(), true);
}

// Until a replaced disk of shelf 0 is rebuilt, the other two shelves are both needed.
void hide_data_from_partner(Scenario& scenario) {
  // The write limit below admits the rebuild's first write, which must not restore all data.
  scenario.run_burst(3s);
  scenario.simulation.get_workload().stop_hosts();
  scenario.world.run_for(3s);
  ASSERT_TRUE(scenario.damage.try_damage_data_disk(0, 0));
  SimulatedShelf& shelf = scenario.cluster.get_shelf(0);
  shelf.kill();
  shelf.get_storage().remove_file(shelf.get_disk_path("data0"));
  shelf.start();
  shelf.set_data_write_limit(kKiB);
  scenario.world.run_for(3s);
  ASSERT_EQ(scenario.owner.get_status().redundancy().required_shelf_mask(), 0b110);
  block_path(scenario, scenario.partner, 1);
}

bool can_former_owner_serve_again(Scenario& scenario) {
  scenario.owner.start();
  return scenario.cluster.poll_until([&] { return scenario.cluster.find_owner() == 0; }, 15s);
}

void expect_recovery(Scenario& scenario) {
  scenario.set_shelf_conditions({});
  scenario.set_checkpoints_blocked(false);
  EXPECT_EQ(scenario.finish_run().violation, std::nullopt);
}

TEST(MutationTest, APartnerWithoutDataIsReadyWithoutTheRequiredShelves) {
  for (const Mutation mutation : {kNoMutation, Mutation("required-shelves")}) {
    Scenario scenario(0, mutation);
    hide_data_from_partner(scenario);
    scenario.world.run_for(3s);
    EXPECT_EQ(scenario.partner.get_status().takeover_obstacle().contains("cannot reach shelf1"),
              mutation == kNoMutation);
  }
}

// The owner dies before or after the partner has noticed that it lacks the shelf.
TEST(ReadinessTest, APartnerWithoutDataLeavesThePoolToItsOwner) {
  for (const Duration delay : {0s, 3s}) {
    Scenario scenario(0, kNoMutation);
    hide_data_from_partner(scenario);
    scenario.world.run_for(delay);
    scenario.owner.kill();
    scenario.world.run_for(10s);
    EXPECT_EQ(read_stored_record(scenario.cluster.get_shelf(2)).current_owner(), "controller0");
    EXPECT_THAT(scenario.partner.get_status().takeover_obstacle(),
                testing::HasSubstr("cannot reach shelf1"));
    EXPECT_TRUE(can_former_owner_serve_again(scenario));
    expect_recovery(scenario);
  }
}

// Stripes without shelf 0 keep their parity, and the partner reaches the older ones' columns there.
TEST(ReadinessTest, APartnerWithOtherShelvesTakesOverIfItCanReadAllData) {
  Scenario scenario(0, kNoMutation);
  block_path(scenario, scenario.owner, 0);
  block_path(scenario, scenario.partner, 1);
  scenario.run_burst(6s);
  EXPECT_EQ(scenario.partner.get_status().takeover_obstacle(), "");
  scenario.owner.kill();
  EXPECT_TRUE(scenario.cluster.poll_until([&] { return scenario.cluster.find_owner() == 1; }, 5s));
  scenario.simulation.get_workload().stop_hosts();
  scenario.simulation.get_workload().read_back_volumes(/*is_rollback_allowed=*/false);
  expect_recovery(scenario);
}

TEST(ReadinessTest, APlannedTakeoverWithoutDataLeavesTheOwnerServing) {
  for (const Duration delay : {0s, 3s}) {
    Scenario scenario(0, kNoMutation);
    hide_data_from_partner(scenario);
    scenario.world.run_for(delay);
    EXPECT_FALSE(scenario.world.run_task(scenario.cluster.hand_over(0)));
    EXPECT_TRUE(can_former_owner_serve_again(scenario));
    expect_recovery(scenario);
  }
}

void restart_with_failed_data_disks(SimulatedShelf& shelf) {
  shelf.kill();
  shelf.get_storage().get_conditions() = {.read_failure_probability = 1,
                                          .failing_path_substring = "data"};
  shelf.start();
}

// The disks fail together with the owner, so the mailbox cannot say which shelves are required.
TEST(ReadinessTest, ThePartnerCountsFailedDisksItself) {
  Scenario scenario(0, kNoMutation);
  block_path(scenario, scenario.partner, 1);
  scenario.world.run_for(3s);
  scenario.owner.kill();
  restart_with_failed_data_disks(scenario.cluster.get_shelf(0));
  scenario.world.run_for(10s);
  EXPECT_THAT(scenario.partner.get_status().takeover_obstacle(),
              testing::HasSubstr("cannot reach shelf1"));
  EXPECT_TRUE(can_former_owner_serve_again(scenario));
  expect_recovery(scenario);
}

TEST(MutationTest, AFailedTakeoverKeepsThePoolOfflineWithoutTheOwnershipRestore) {
  for (const Mutation mutation : {kNoMutation, Mutation("ownership-restore")}) {
    Scenario scenario(0, mutation);
    scenario.owner.kill();
    for (size_t index = 0; index < kQuorumShelfCount; ++index) {
      restart_with_failed_data_disks(scenario.cluster.get_shelf(index));
    }
    EXPECT_TRUE(scenario.cluster.poll_until(
        [&] { return scenario.partner.get_status().takeover_obstacle().contains("cannot open"); },
        15s));
    scenario.partner.kill();
    scenario.set_shelf_conditions({});
    scenario.cluster.continue_without_stopped_partners();
    EXPECT_EQ(can_former_owner_serve_again(scenario), mutation == kNoMutation);
    expect_recovery(scenario);
  }
}

// Answers as a shelf does at the end of a stall of its mailbox disk, and keeps the connection open.
class StalledShelf final : public ShelfConnections::Handler {
 public:
  StalledShelf(Runtime& runtime, const Endpoint& endpoint)
      : listener_(listen_for_connections(
                      runtime, runtime, endpoint,
                      std::bind_front(&ShelfConnections::add_connection, &connections_))
                      .value()) {
    connections_.start_reading();
  }

  [[nodiscard]] size_t get_reserve_count() const { return reserve_count_; }

 private:
  void handle_request(const ReceivedShelfRequest& request, ByteSpan /*payload*/) override {
    Result<ByteSpan> reply;
    if (request.opcode == ShelfOpcode::kReserve) ++reserve_count_;
    if (request.opcode != ShelfOpcode::kKeepalive) {
      reply = make_error(ErrorCode::kUnavailable, "the mailbox disk has completed no I/O");
    }
    connections_.send_reply(request, /*reserved_epoch=*/0, reply);
  }
  void handle_disconnect(uint64_t /*connection_id*/) override {}

  ShelfConnections connections_{*this};
  std::unique_ptr<Listener> listener_;
  size_t reserve_count_ = 0;
};

TEST(ReadinessTest, TheOwnerRepeatsAReservationThatAStalledShelfHasRefused) {
  Scenario scenario(0, kNoMutation);
  SimulatedShelf& shelf = scenario.cluster.get_shelf(0);
  shelf.kill();
  const StalledShelf& stalled_shelf =
      shelf.get_process().adopt_object(std::make_unique<StalledShelf>(
          shelf.get_process(), get_shelf_endpoint(scenario.cluster.get_pool(), 0)));
  scenario.world.run_for(1s);
  EXPECT_GT(stalled_shelf.get_reserve_count(), 2);
  shelf.kill();
  shelf.start();
  expect_recovery(scenario);
}

TEST(ReadinessTest, StatusNamesMissingLogDisks) {
  Profile profile = make_profile(0);
  profile.cluster.config.settings.journal.sync = true;
  Scenario scenario(profile, kNoMutation);
  for (const size_t index : {0, 1}) {
    SimulatedShelf& shelf = scenario.cluster.get_shelf(index);
    shelf.get_storage().get_conditions() = {.read_failure_probability = 1,
                                            .write_failure_probability = 1,
                                            .failing_path_substring = "log"};
    shelf.kill();
    shelf.start();
  }
  scenario.run_burst(2s);
  EXPECT_THAT(scenario.partner.get_status().takeover_obstacle(), testing::HasSubstr("log disks"));
  EXPECT_THAT(scenario.owner.get_status().checkpoint_obstacle(), testing::HasSubstr("log disks"));
  expect_recovery(scenario);
}

// Returns how often the pool moves in the second half of 20 hangs of whichever controller serves
// it.
size_t count_late_moves(Duration hang_duration, Mutation mutation) {
  Profile profile = make_profile(0);
  profile.cluster.config.settings.journal.sync = true;
  Scenario scenario(profile, mutation);
  size_t move_count = 0;
  for (int hang_index = 0; hang_index < 20; ++hang_index) {
    const std::optional<size_t> owner_index = scenario.cluster.find_owner();
    Process& process = scenario.cluster.get_controller(owner_index.value_or(0)).get_process();
    process.freeze();
    scenario.world.run_for(hang_duration);
    process.resume();
    scenario.world.run_for(1s);
    if (hang_index >= 10 && scenario.cluster.find_owner() != owner_index) ++move_count;
  }
  EXPECT_EQ(scenario.finish_run().violation, std::nullopt);
  return move_count;
}

TEST(MutationTest, RepeatedHangsMoveThePoolForEverWithoutTheHangBackoff) {
  EXPECT_EQ(count_late_moves(700ms, kNoMutation), 0);
  EXPECT_EQ(count_late_moves(6s, kNoMutation), 0);
  EXPECT_EQ(count_late_moves(700ms, "hang-backoff"), 10);
}

}  // namespace
}  // namespace pairstore::simulation
