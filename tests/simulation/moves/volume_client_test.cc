// The volume clients of one process, across moves and changes of the catalog.
#include <gtest/gtest.h>

#include "host/client/cluster_client.h"
#include "simulation/moves/move_cluster.h"

namespace pairstore::simulation {
namespace {

using namespace std::chrono_literals;

class VolumeClientTest : public testing::Test, public MoveCluster {
 protected:
  VolumeDescription describe_volume(size_t pair_index, const std::string& name) {
    const proto::VolumeInfo info = list_volumes(pair_index, name).volumes(0);
    return {
        pairs[pair_index].get_pool(), info.id(), name, info.size_bytes(), false, info.identity()};
  }

  proto::VolumeAccess describe_access(size_t pair_index) {
    return list_volumes(pair_index, "data").volumes(0).access();
  }

  PoolClient& open_volume(const VolumeDescription& volume) {
    EXPECT_TRUE(world.run_task(client_.claim_volume(volume, AttachMode::kDefault)));
    return client_.get_volume_client(volume);
  }

  Move activate_move() {
    Move move = begin_move(0, 1, {"data"});
    EXPECT_TRUE(world.run_task(run_move(operator_process, move)));
    return move;
  }

  void lose_destination(const Move& move) {
    for (SimulatedController& controller : pairs[1].controllers) controller.kill();
    ASSERT_TRUE(world.run_task(force_revert(operator_process, move, "test")));
  }

  VolumeId volume_id_ = add_volume("data");
  SectorRange first_sector_{volume_id_, 0, 1};
  Process& host_ = world.add_process("library");
  ClusterClient& client_ =
      host_.adopt_object(std::make_unique<ClusterClient>(host_, pairs[0].config));
};

TEST_F(VolumeClientTest, VolumesOfOneUuidHaveTheirOwnClients) {
  add_volume("other");
  const VolumeDescription first = describe_volume(0, "data");
  VolumeDescription second = describe_volume(0, "other");
  second.identity = first.identity;
  const SectorValues zeroes = read_contents(0, "data");
  open_volume(first);
  ASSERT_TRUE(world.run_task(write_sectors(open_volume(second), {second.id, 0, 1}, 7)));
  EXPECT_TRUE(read_contents(0, "data") == zeroes);
  EXPECT_EQ(read_contents(0, "other").front(), 7);
}

TEST_F(VolumeClientTest, ReopensAVolumeInTheSourceOfARevertedMove) {
  PoolClient& earlier = open_volume(describe_volume(0, "data"));
  const Move move = activate_move();
  ASSERT_TRUE(world.run_task(write_sectors(earlier, first_sector_, 1)));
  lose_destination(move);
  EXPECT_TRUE(
      world.run_task(write_sectors(open_volume(describe_volume(0, "data")), first_sector_, 2)));
}

TEST_F(VolumeClientTest, FollowsTheMoveOfARenamedVolume) {
  const VolumeDescription volume = describe_volume(0, "data");
  PoolClient& reader = add_host(volume_id_, {}, 0, {"former-name", volume.identity});
  ASSERT_TRUE(complete_move(begin_move(0, 1, {"data"})));
  EXPECT_TRUE(world.run_task(read_sectors(reader, first_sector_)));
}

TEST_F(VolumeClientTest, ClientThatHasNotFollowedARevertedMoveFailsWithItsSibling) {
  const ExpectedVolume expected{"data", describe_volume(0, "data").identity,
                                std::make_shared<MoveHistory>()};
  PoolClient& active = add_host(volume_id_, {}, 0, expected);
  const Move move = activate_move();
  ASSERT_TRUE(world.run_task(write_sectors(active, first_sector_, 1)));
  lose_destination(move);
  PoolClient& idle = add_host(volume_id_, {}, 0, expected);
  EXPECT_EQ(world.run_task(read_sectors(idle, first_sector_)).error().code, ErrorCode::kDataLoss);
  EXPECT_EQ(world.run_task(write_sectors(idle, first_sector_, 2)).error().code,
            ErrorCode::kDataLoss);
}

TEST_F(VolumeClientTest, MovedFenceExemptsNoSessionOfTheDestination) {
  for (const uint64_t machine_id : {7, 8}) {
    const WriterIdentity identity{
        .machine_name = "host", .machine_id = machine_id, .boot_id = machine_id};
    PoolClient& writer = add_host(volume_id_, {.identity = identity});
    ASSERT_TRUE(world.run_task(writer.attach_volume(volume_id_, /*is_forced=*/true)));
  }
  const proto::VolumeAccess source = describe_access(0);
  ASSERT_EQ(source.fences_size(), 1);
  ASSERT_NE(source.fences(0).exempt_client_id(), 0);
  ASSERT_TRUE(complete_move(begin_move(0, 1, {"data"})));
  const proto::VolumeAccess destination = describe_access(1);
  ASSERT_EQ(destination.fences_size(), 1);
  EXPECT_EQ(destination.fences(0).exempt_client_id(), 0);
}

TEST_F(VolumeClientTest, ClosureWaitsForAWriteThatFollowsAMove) {
  PoolClient& volume = open_volume(describe_volume(0, "data"));
  host_.freeze();
  activate_move();
  host_.resume();
  auto write = write_sectors(volume, first_sector_, 7);
  EXPECT_TRUE(world.run_task(client_.close_sessions()));
  ASSERT_FALSE(write.is_running());
  EXPECT_TRUE(write.take_result());
}

TEST_F(VolumeClientTest, ClosureCancelsAWriteThatCannotFollowAMove) {
  PoolClient& volume = open_volume(describe_volume(0, "data"));
  host_.freeze();
  activate_move();
  for (SimulatedController& controller : pairs[1].controllers) controller.kill();
  host_.resume();
  auto write = write_sectors(volume, first_sector_, 7);
  std::ignore = world.run_task(client_.close_sessions());
  ASSERT_FALSE(write.is_running());
  EXPECT_EQ(write.take_result().error().code, ErrorCode::kCancelled);
}

TEST_F(VolumeClientTest, RequestTimeoutCoversAllPartsOfAWrite) {
  constexpr uint32_t kLargeSectorCount = 24 * kMiB / kSectorSize;
  const VolumeId large_id = add_volume("large", 24 * kMiB);
  proto::Command command;
  command.mutable_set_volume_limits()->set_name("large");
  command.mutable_set_volume_limits()->mutable_limits()->set_bytes_per_second(4 * kMiB);
  ASSERT_TRUE(execute_command(0, command));
  PoolClient& volume = add_host(large_id, {.request_timeout = 2s});
  const Duration start_time = world.get_elapsed_time();
  const Status status = world.run_task(write_sectors(volume, {large_id, 0, kLargeSectorCount}, 1));
  ASSERT_FALSE(status);
  EXPECT_EQ(status.error().code, ErrorCode::kTimeout);
  EXPECT_LT(world.get_elapsed_time() - start_time, 2100ms);
}

}  // namespace
}  // namespace pairstore::simulation
