// Two gateways that write one shared volume.
#include <gtest/gtest.h>

#include "simulation/moves/move_cluster.h"

namespace pairstore::simulation {
namespace {

using namespace std::chrono_literals;

class GatewayFailoverTest : public testing::Test, public MoveCluster {
 protected:
  VolumeId add_shared_volume() {
    proto::Command command;
    command.mutable_create_volume()->set_name("data");
    command.mutable_create_volume()->set_size_bytes(kSectorCount * kSectorSize);
    command.mutable_create_volume()->set_is_shared(true);
    EXPECT_TRUE(execute_command(0, command));
    return list_volumes(0, "data").volumes(0).id();
  }

  PoolClient& start_gateway(Process& process) {
    const WriterIdentity identity{.machine_name = "host",
                                  .machine_id = 7,
                                  .boot_id = 8,
                                  .socket_path = "/run/" + process.get_name()};
    PoolClient& client = process.adopt_object(
        create_pool_client(process, pairs[0].get_pool(), {.identity = identity}));
    proto::Command command;
    auto& attachment = *command.mutable_access()->mutable_attach_volume();
    attachment.set_volume_id(volume_id_);
    attachment.mutable_gateway_start()->set_allows_duplicate_writes(true);
    EXPECT_TRUE(world.run_task(client.execute_command(command)));
    return client;
  }

  Task<> write_repeatedly(PoolClient& client, int count) const {
    for (int index = 0; index < count; ++index) {
      const Status status = co_await write_sectors(client, {volume_id_, 0, 1}, 1);
      EXPECT_TRUE(status);
    }
  }

  bool is_closed_ = false;  // The NBD connection of first_.
  VolumeId volume_id_ = add_shared_volume();
  PoolClient& first_ = start_gateway(world.add_process("first"));
  PoolClient& second_ = start_gateway(world.add_process("second"));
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

}  // namespace
}  // namespace pairstore::simulation
