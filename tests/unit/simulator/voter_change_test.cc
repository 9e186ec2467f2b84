// A quorum shelf moves to another machine, while its previous machine keeps running and the
// controllers' cluster files disagree. spec/voter_change.pml is the model.
#include <random>
#include <ranges>

#include "unit/simulator/scenario.h"

namespace pairstore::simulation {
namespace {

class VoterChangeTest : public testing::TestWithParam<uint64_t> {
 protected:
  static ClusterOptions make_options() {
    ClusterOptions options{.seed = GetParam(), .config = make_cluster_config(16 * kMiB, 2, 4)};
    // The IDs of its data disks would also reveal the previous machine.
    options.config.pairs[0].shelves[0].has_data_disks = GetParam() % 8 >= 6;
    options.config.settings.journal.sync = GetParam() % 4 < 2;
    options.config.settings.giveback.automatic = false;
    return options;
  }

  const ClusterConfig& make_moved_config() {
    ClusterConfig config = *cluster_.get_pool().cluster;
    config.pairs[0].shelves[0].address.host = "successor";
    return world_.retain_value(std::move(config));
  }

  void SetUp() override {
    successor_.power_on();
    ASSERT_TRUE(cluster_.wait_until_healthy());
    volume_id_ = world_.run_task(create_volume(client_, "volume", kMiB)).value();
    write_next_block();
  }

  void restart_controller(size_t index, bool names_successor) {
    SimulatedController& controller = cluster_.get_controller(index);
    controller.kill();
    controller.set_cluster_config(names_successor ? moved_config_ : *cluster_.get_pool().cluster);
    controller.start();
  }

  void set_path_cut(size_t controller_index, size_t shelf_index, bool is_cut) {
    world_.get_network().set_two_way_cut(cluster_.get_controller(controller_index).get_machine(),
                                         cluster_.get_shelf(shelf_index).get_machine(), is_cut);
  }

  // Each controller reaches its own shelf 0 and a different one of the other voters. Only
  // controller 0 reaches the data shelf, which would otherwise report a conflict to one of them.
  void partition_controllers(size_t first_shelf_index) {
    cluster_.set_pair_link_cut(true);
    world_.get_network().set_two_way_cut(cluster_.get_controller(0).get_machine(),
                                         cluster_.get_controller(1).get_machine(), true);
    set_path_cut(0, 3 - first_shelf_index, true);
    set_path_cut(1, first_shelf_index, true);
    set_path_cut(1, 3, true);
  }

  // A controller without a majority can still report that it serves, but commits nothing.
  void expect_at_most_one_owner() {
    world_.run_for(10s);
    size_t owner_count = 0;
    for (size_t index = 0; index < kControllerCount; ++index) {
      const proto::PoolStatus status = cluster_.get_controller(index).get_status();
      const auto voters = status.shelves() | std::views::take(kQuorumShelfCount);
      if (status.is_serving() &&
          std::ranges::count(voters, proto::PoolStatus::SHELF_STATE_UP) >= 2) {
        ++owner_count;
      }
    }
    EXPECT_LE(owner_count, 1);
  }

  static Bytes make_block(size_t index) {
    return Bytes(kBlockSize, static_cast<std::byte>(index + 1));
  }

  void write_next_block() {
    ASSERT_TRUE(world_.run_task(
        write_volume(client_, volume_id_, block_count_ * kBlockSize, make_block(block_count_))));
    ++block_count_;
  }

  void expect_all_blocks() {
    for (size_t index = 0; index < block_count_; ++index) {
      EXPECT_EQ(
          world_.run_task(read_volume(client_, volume_id_, index * kBlockSize, kBlockSize)).value(),
          make_block(index));
    }
  }

  // Returns at the event that gives shelf 0 of the controller its vote.
  void hand_over_and_wait_for_vote(size_t target_index) {
    ASSERT_TRUE(cluster_.wait_until_healthy());
    const Task<Status> handover = cluster_.hand_over(1 - target_index);
    ASSERT_TRUE(world_.run_until(
        [&] {
          const proto::PoolStatus status = cluster_.get_controller(target_index).get_status();
          return status.is_serving() && status.shelves(0) == proto::PoolStatus::SHELF_STATE_UP;
        },
        30s));
  }

  SimulatedCluster cluster_{make_options()};
  World& world_ = cluster_.get_world();
  const ClusterConfig& moved_config_ = make_moved_config();
  SimulatedShelf successor_{world_, {.cluster = &moved_config_}, 0};
  PoolClient& client_ = cluster_.add_client("host");
  VolumeId volume_id_ = 0;
  size_t block_count_ = 0;
};

TEST_P(VoterChangeTest, PreviousMachineCannotVoteOnceItsSuccessorDoes) {
  restart_controller(1, /*names_successor=*/true);
  hand_over_and_wait_for_vote(1);
  partition_controllers(1 + (GetParam() % 2));
  expect_at_most_one_owner();
  write_next_block();

  world_.get_network().restore_all_links();
  restart_controller(0, /*names_successor=*/true);
  cluster_.get_shelf(0).power_off();
  ASSERT_TRUE(cluster_.wait_until_healthy());
  cluster_.get_shelf(1).kill();
  cluster_.get_controller(1).power_off();
  expect_all_blocks();
}

TEST_P(VoterChangeTest, VoteMovesBackAndForthUnderPartitions) {
  std::mt19937_64 random(GetParam());
  restart_controller(1, /*names_successor=*/true);
  for (int round = 0; round < 6 && !HasFailure(); ++round) {
    SCOPED_TRACE(fmt::format("round {}", round));
    ASSERT_TRUE(cluster_.poll_until([&] {
      const std::optional<size_t> owner = cluster_.find_owner();
      return owner && cluster_.get_controller(*owner).get_status().degraded_bytes() == 0 &&
             cluster_.check_health();
    })) << cluster_.check_health().error().message;
    const Task<Status> handover = cluster_.hand_over(*cluster_.find_owner());
    world_.run_for(std::chrono::microseconds(random() % (random() % 2 == 0 ? 30'000 : 1'500'000)));
    partition_controllers(1 + (random() % 2));
    expect_at_most_one_owner();
    world_.get_network().restore_all_links();
    write_next_block();
    expect_all_blocks();
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, VoterChangeTest, testing::Range<uint64_t>(0, 8));

}  // namespace
}  // namespace pairstore::simulation
