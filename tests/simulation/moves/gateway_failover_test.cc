// Two gateways that write one shared volume.
#include <gtest/gtest.h>

#include "simulation/moves/move_cluster.h"

namespace pairstore::simulation {
namespace {

using namespace std::chrono_literals;

class SharedVolumeGatewayTest : public testing::Test, public MoveCluster {
 protected:
  VolumeId add_shared_volume() {
    proto::Command command;
    command.mutable_create_volume()->set_name("data");
    command.mutable_create_volume()->set_size_bytes(kSectorCount * kSectorSize);
    command.mutable_create_volume()->set_is_shared(true);
    EXPECT_TRUE(execute_command(0, command));
    return list_volumes(0, "data").volumes(0).id();
  }

  PoolClient& start_gateway(Process& process, uint64_t machine_id, std::string socket_path) {
    const WriterIdentity identity{.machine_name = "host",
                                  .machine_id = machine_id,
                                  .boot_id = machine_id + 1,
                                  .socket_path = std::move(socket_path)};
    PoolClient& client = process.adopt_object(
        create_pool_client(process, pairs[0].get_pool(), {.identity = identity}));
    proto::Command command;
    auto& attachment = *command.mutable_access()->mutable_attach_volume();
    attachment.set_volume_id(volume_id_);
    attachment.mutable_gateway_start()->set_allows_duplicate_writes(true);
    EXPECT_TRUE(world.run_task(client.execute_command(command)));
    return client;
  }

  Task<> write_repeatedly(PoolClient& client, int count, uint32_t sector_index = 0) const {
    for (int index = 0; index < count; ++index) {
      const Status status = co_await write_sectors(client, {volume_id_, sector_index, 1}, 1);
      EXPECT_TRUE(status);
    }
  }

  void check_takeover_after_detach(PoolClient& second) {
    const SectorRange sector{volume_id_, 0, 1};
    ASSERT_TRUE(world.run_task(write_sectors(second, sector, 2)));
    proto::Command command;
    command.mutable_access()->mutable_release_claims();
    ASSERT_TRUE(world.run_task(second.execute_command(command)));
    // This write ends the suspension that the second gateway's attach has caused.
    ASSERT_TRUE(world.run_task(write_sectors(first_, {volume_id_, 1, 1}, 1)));
    first_.add_resumption_handler([this] { first_.cancel_requests(volume_id_); });
    pairs[0].get_owner().kill();
    EXPECT_FALSE(world.run_task(write_sectors(first_, sector, 3)));
    EXPECT_EQ(read_contents(0, "data").front(), 2);
  }

  VolumeId volume_id_ = add_shared_volume();
  PoolClient& first_ = start_gateway(world.add_process("first"), /*machine_id=*/7, "/run/first");
};

TEST_F(SharedVolumeGatewayTest, TakeoverDoesNotSuspendTheOnlyGateway) {
  const SectorRange sector{volume_id_, 0, 1};
  ASSERT_TRUE(world.run_task(write_sectors(first_, sector, 1)));
  first_.add_resumption_handler([this] { first_.cancel_requests(volume_id_); });
  pairs[0].get_owner().kill();
  EXPECT_TRUE(world.run_task(write_sectors(first_, sector, 2)));
  EXPECT_EQ(read_contents(0, "data").front(), 2);
}

TEST_F(SharedVolumeGatewayTest, TakeoverSuspendsAGatewayAfterTheDetachOfAnotherSocket) {
  check_takeover_after_detach(
      start_gateway(world.add_process("second"), /*machine_id=*/7, "/run/second"));
}

TEST_F(SharedVolumeGatewayTest, TakeoverSuspendsAGatewayAfterTheDetachOfAnotherMachine) {
  check_takeover_after_detach(
      start_gateway(world.add_process("second"), /*machine_id=*/17, "/run/first"));
}

class GatewayFailoverTest : public SharedVolumeGatewayTest {
 protected:
  bool is_closed_ = false;  // The NBD connection of first_.
  PoolClient& second_ = start_gateway(world.add_process("second"), /*machine_id=*/7, "/run/second");
};

TEST_F(GatewayFailoverTest, WriteOfAClosedConnectionDoesNotFollowAnotherGatewaysWrite) {
  const SectorRange sector{volume_id_, 0, 1};
  first_.add_resumption_handler([this] {
    if (is_closed_) first_.cancel_requests(volume_id_);
  });
  for (const bool has_takeover : {false, true}) {
    ASSERT_TRUE(world.run_task(write_sectors(first_, sector, 1)));
    ASSERT_TRUE(world.run_task(write_sectors(second_, sector, 2)));
    if (has_takeover) pairs[0].get_owner().kill();
    // To the pool, this write is the same as one that the network has delayed.
    auto old_write = write_sectors(first_, sector, 3);
    is_closed_ = true;
    EXPECT_FALSE(world.run_task(std::move(old_write)));
    is_closed_ = false;
    EXPECT_EQ(read_contents(0, "data").front(), 2);
  }
}

TEST_F(GatewayFailoverTest, GatewaysThatWriteOneBlockContinuouslyBothProceed) {
  const Task<> background = write_repeatedly(second_, 1'000'000);
  const Task<> writes = write_repeatedly(first_, 20);
  world.run_for(1s);
  EXPECT_FALSE(writes.is_running());
}

TEST_F(GatewayFailoverTest, SuspendedWritesAreNotChargedToTheVolumeLimit) {
  proto::Command command;
  command.mutable_set_volume_limits()->set_name("data");
  command.mutable_set_volume_limits()->mutable_limits()->set_requests_per_second(10);
  ASSERT_TRUE(execute_command(0, command));
  const Task<> first_writes = write_repeatedly(first_, 50, /*sector_index=*/0);
  const Task<> second_writes = write_repeatedly(second_, 50, /*sector_index=*/1);
  world.run_for(9s);
  EXPECT_TRUE(first_writes.is_running() || second_writes.is_running());
  world.run_for(2s);
  EXPECT_FALSE(first_writes.is_running());
  EXPECT_FALSE(second_writes.is_running());
}

}  // namespace
}  // namespace pairstore::simulation
