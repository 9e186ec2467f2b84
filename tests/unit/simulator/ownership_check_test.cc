// Which nodes confirm that an owner may answer a read.
#include "unit/simulator/scenario.h"

namespace pairstore::simulation {
namespace {

// Returns true if the owner of an in_sync pool answers a read from its journal, although neither
// controller reaches a shelf.
bool is_read_answered_without_shelves(LogLocation location) {
  ClusterOptions options;
  options.config.settings.journal = {};
  options.config.settings.journal.log = location;
  options.config.settings.checkpoint.interval = std::chrono::hours(1);
  SimulatedCluster cluster(options);
  World& world = cluster.get_world();
  EXPECT_TRUE(cluster.wait_until_healthy());
  PoolClient& client = cluster.add_client("host");
  const VolumeId volume_id = world.run_task(create_volume(client, "volume", kMiB)).value();
  const Bytes block(kBlockSize, std::byte{1});
  world.run_for(2s);  // The checkpoints of the pool's creation end.
  EXPECT_TRUE(world.run_task(write_volume(client, volume_id, 0, block)));

  for (size_t controller_index = 0; controller_index < kControllerCount; ++controller_index) {
    for (size_t shelf_index = 0; shelf_index < kQuorumShelfCount; ++shelf_index) {
      world.get_network().set_two_way_cut(cluster.get_controller(controller_index).get_machine(),
                                          cluster.get_shelf(shelf_index).get_machine(), true);
    }
  }
  Task<Result<Bytes>> read = read_volume(client, volume_id, 0, kBlockSize);
  world.run_for(10s);
  const bool is_answered = !read.is_running();
  world.get_network().restore_all_links();
  EXPECT_EQ(world.run_task(std::move(read)).value(), block);
  return is_answered;
}

// Controllers with empty journals can take such a pool on the other side of the partition.
TEST(OwnershipCheckTest, AReadNeedsTheShelvesWhileTheDiskLogRuns) {
  EXPECT_FALSE(is_read_answered_without_shelves(LogLocation::kShelves));
}

TEST(OwnershipCheckTest, TheMirrorConfirmsAReadWithLocalLogs) {
  EXPECT_TRUE(is_read_answered_without_shelves(LogLocation::kControllers));
}

}  // namespace
}  // namespace pairstore::simulation
