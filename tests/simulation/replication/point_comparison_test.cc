// A replica's recovery point is written after its creation, unlike other snapshots.
#include <gmock/gmock.h>

#include "simulation/protection/protection_commands.h"
#include "simulation/replication/two_sites.h"

namespace pairstore::simulation {
namespace {

using namespace std::chrono_literals;

class PointComparisonTest : public testing::Test, public TwoSites {
 protected:
  void limit_checkpoints(uint64_t bytes_per_second) {
    for (SimulatedShelf& shelf : west.get_pair().shelves) {
      shelf.set_data_write_limit(bytes_per_second);
    }
  }
};

TEST_F(PointComparisonTest, FormerPointIsComparedWithItsJournaledWrites) {
  constexpr uint32_t kSectorCount = 256 * kKiB / kSectorSize;
  ASSERT_TRUE(create_replication(/*interval_seconds=*/20, /*max_bytes_per_second=*/64 * kKiB));
  ASSERT_TRUE(wait_for_update(west));
  ASSERT_TRUE(west.execute_command(make_snapshot("data", "base", 3600)));
  for (uint64_t sector = 0; sector < 3 * kSectorCount; sector += kSectorCount) {
    ASSERT_TRUE(world.run_task(
        write_sectors(east.get_client(), {east.find_volume_id("data"), sector, kSectorCount}, 1)));
  }
  const std::string base_point = make_point_snapshot_name(get_newest_point(west.describe_points()));
  ASSERT_TRUE(poll_until([this] { return west.describe_points().has_update(); }));
  world.run_for(5s);  // The staging volume and its first writes are checkpointed.
  limit_checkpoints(1);
  std::string point;
  ASSERT_TRUE(poll_until([&] {
    point = make_point_snapshot_name(get_newest_point(west.describe_points()));
    return point != base_point;
  }));
  set_sites_cut(true);
  ASSERT_TRUE(west.execute_command(make_lock("data", point, 3600)));
  proto::ReplicationCommand command;
  command.mutable_dissolve();
  ASSERT_TRUE(west.change_replication(command));

  proto::MoveQuery query;
  query.mutable_find_snapshot_changes()->set_item_id(west.find_volume_id("data@" + point));
  query.mutable_find_snapshot_changes()->set_base_id(west.find_volume_id("data@base"));
  auto comparison = west.get_client().query_move(query);
  world.run_for(1s);
  limit_checkpoints(0);
  const auto result = world.run_task(std::move(comparison));
  ASSERT_TRUE(result) << result.error().message;
  EXPECT_THAT(result->changes(0).written_ranges(),
              testing::ElementsAre(0, 3 * kSectorCount * kSectorSize));
}

}  // namespace
}  // namespace pairstore::simulation
