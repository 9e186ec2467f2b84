// Moves that stop between the activation and their end, when the source can still revert them.
#include <gmock/gmock.h>

#include <algorithm>

#include "simulation/moves/move_cluster.h"

namespace pairstore::simulation {
namespace {

using namespace std::chrono_literals;

class MoveRevertTest : public testing::Test, public MoveCluster {
 protected:
  Move activate_move() {
    Move move = begin_move(0, 1, {"data"});
    EXPECT_TRUE(world.run_task(run_move(operator_process, move)));
    return move;
  }
  void stop_destination() {
    for (SimulatedController& controller : pairs[1].controllers) controller.kill();
  }
  void start_destination() {
    for (SimulatedController& controller : pairs[1].controllers) controller.start();
    world.run_for(10s);
  }
  void revert_move(const Move& move) {
    ASSERT_TRUE(world.run_task(force_revert(operator_process, move, "test")));
  }
  static proto::HostRecord make_host(uint64_t registration_id) {
    proto::HostRecord host;
    host.set_name("database");
    host.set_version(registration_id);
    host.set_registration_id(registration_id);
    host.set_credential_id(1000 + registration_id);
    host.set_nqn("nqn.2027-01.test:database");
    return host;
  }
  void map_source_volume() {
    proto::Command command;
    command.mutable_access()->set_volume_name("data");
    *command.mutable_access()->mutable_map_volume()->mutable_host() = make_host(1);
    ASSERT_TRUE(execute_command(0, command));
  }
  void recreate_host(size_t pair_index) {
    proto::Command command;
    *command.mutable_access()->mutable_put_host() = make_host(2);
    ASSERT_TRUE(execute_command(pair_index, command));
  }
  proto::VolumeAccess get_access(size_t pair_index) {
    const proto::QueryResult listing = list_volumes(pair_index, "data");
    EXPECT_EQ(listing.volumes_size(), 1);
    return listing.volumes().empty() ? proto::VolumeAccess() : listing.volumes(0).access();
  }

  VolumeId volume_id_ = add_volume("data");
  SectorRange first_sector_{volume_id_, 0, 1};
  PoolClient& host_ = add_host(volume_id_);
};

TEST_F(MoveRevertTest, AbandonedCopyIsNeverServedAndKeepsItsDataUnderAnotherName) {
  map_source_volume();
  ASSERT_TRUE(take_snapshot(0, "data", "old"));
  const Move move = activate_move();
  ASSERT_TRUE(world.run_task(write_sectors(host_, first_sector_, 1)));
  const SectorValues abandoned_contents = read_contents(1, "data");
  stop_destination();
  revert_move(move);
  auto read = read_sectors(host_, first_sector_);
  start_destination();
  pairs[1].get_owner().kill();
  world.run_for(10s);
  EXPECT_TRUE(read.is_running());
  EXPECT_EQ(list_volumes(1).volumes_size(), 0);

  EXPECT_FALSE(complete_move(move));
  EXPECT_FALSE(world.run_task(std::move(read)));
  const proto::QueryResult listing = list_volumes(1);
  ASSERT_EQ(listing.volumes_size(), 2);
  const proto::VolumeInfo& copy = listing.volumes(0);
  EXPECT_THAT(copy.name(), testing::StartsWith("data-abandoned-"));
  EXPECT_EQ(listing.volumes(1).name(), copy.name() + "@old");
  EXPECT_EQ(copy.access().mappings_size(), 0);
  EXPECT_NE(copy.identity().uuid(), list_volumes(0, "data").volumes(0).identity().uuid());
  EXPECT_TRUE(read_contents(1, copy.name()) == abandoned_contents);
}

TEST_F(MoveRevertTest, RestartedDestinationResumesIfTheMoveWasNotReverted) {
  const Move move = activate_move();
  ASSERT_TRUE(world.run_task(write_sectors(host_, first_sector_, 1)));
  stop_destination();
  auto write = write_sectors(host_, first_sector_, 2);
  start_destination();
  EXPECT_TRUE(write.is_running());
  ASSERT_TRUE(world.run_task(run_move(operator_process, move)));
  EXPECT_TRUE(world.run_task(std::move(write)));
  EXPECT_EQ(list_volumes(1, "data").volumes_size(), 1);
}

TEST_F(MoveRevertTest, ResentWritesOfAWaitingVolumeDoNotStallTheOtherVolumesOfTheirSession) {
  proto::Command command;
  command.mutable_create_volume()->set_name("other");
  command.mutable_create_volume()->set_size_bytes(kMiB);
  ASSERT_TRUE(execute_command(1, command));
  const Move move = activate_move();
  const VolumeId moved_id = list_volumes(1, "data").volumes(0).id();
  const VolumeId other_id = list_volumes(1, "other").volumes(0).id();
  Process& process = world.add_process("library");
  PoolClient& client = process.adopt_object(create_pool_client(process, pairs[1].get_pool()));
  ASSERT_TRUE(world.run_task(client.open_session()));

  // Together they exceed RequestWindow::kQueueBudget.
  constexpr uint32_t kWriteSectorCount = kMiB / kSectorSize;
  constexpr size_t kWriteCount = 8;
  stop_destination();
  std::vector<Task<Status>> writes;
  while (writes.size() < kWriteCount) {
    writes.push_back(write_sectors(client, {moved_id, 0, kWriteSectorCount}, 1));
  }
  auto other_write = write_sectors(client, {other_id, 0, kWriteSectorCount}, 2);
  start_destination();
  ASSERT_FALSE(other_write.is_running());
  EXPECT_TRUE(other_write.take_result());
  EXPECT_TRUE(std::ranges::all_of(writes, &Task<Status>::is_running));

  ASSERT_TRUE(world.run_task(run_move(operator_process, move)));
  for (Task<Status>& write : writes) EXPECT_TRUE(world.run_task(std::move(write)));
}

TEST_F(MoveRevertTest, TakeoverInTheDestinationNeedsNoMover) {
  activate_move();
  pairs[1].get_owner().kill();
  EXPECT_TRUE(world.run_task(write_sectors(host_, first_sector_, 1)));
}

TEST_F(MoveRevertTest, RevertedMappingNeedsARemap) {
  map_source_volume();
  revert_move(activate_move());
  const proto::VolumeAccess access = get_access(0);
  ASSERT_EQ(access.mappings_size(), 1);
  EXPECT_TRUE(access.mappings(0).needs_remap());
}

TEST_F(MoveRevertTest, RecreatedHostDoesNotInheritARetainedMapping) {
  map_source_volume();
  const Move move = activate_move();
  recreate_host(0);
  revert_move(move);
  EXPECT_EQ(get_access(0).mappings_size(), 0);
}

TEST_F(MoveRevertTest, MappingMovesToAPoolThatLacksTheHost) {
  map_source_volume();
  activate_move();
  EXPECT_EQ(get_access(1).mappings_size(), 1);
}

TEST_F(MoveRevertTest, HostThatOnlyTheDestinationHasRecreatedGetsNoMapping) {
  map_source_volume();
  recreate_host(1);
  activate_move();
  EXPECT_EQ(get_access(1).mappings_size(), 0);
}

TEST_F(MoveRevertTest, VolumeMovesOnOnlyAfterItsPreviousMoveHasEnded) {
  const Move first_move = activate_move();
  const Move second_move = begin_move(1, 2, {"data"});
  EXPECT_THAT(second_move.warning, testing::HasSubstr("waits until the previous one"));
  const auto attempt = world.run_task(run_move(operator_process, second_move));
  ASSERT_FALSE(attempt);
  EXPECT_TRUE(attempt.error().is_retryable());
  ASSERT_TRUE(complete_move(first_move));
  ASSERT_TRUE(complete_move(second_move));
  EXPECT_EQ(list_volumes(2, "data").volumes_size(), 1);
}

}  // namespace
}  // namespace pairstore::simulation
