// What a replica takes from its source, what it keeps of its own site, and the space of its points.
#include <gmock/gmock.h>

#include "base/test_hooks.h"
#include "protocol/host_rules.h"
#include "simulation/protection/protection_commands.h"
#include "simulation/replication/replication_fixture.h"

namespace pairstore::simulation {
namespace {

using namespace std::chrono_literals;

using ReplicaAttributesTest = ReplicationTest;

proto::Command make_rename(const proto::VolumeInfo& volume, const std::string& new_name) {
  proto::Command command;
  command.mutable_protection()->mutable_rename_volume()->set_name(volume.name());
  command.mutable_protection()->mutable_rename_volume()->set_uuid(volume.identity().uuid());
  command.mutable_protection()->mutable_rename_volume()->set_new_name(new_name);
  return command;
}

TEST_F(ReplicaAttributesTest, SharedFlagFollowsTheSource) {
  start_replication();
  for (const bool is_shared : {true, false}) {
    proto::Command command;
    command.mutable_access()->set_volume_name("data");
    command.mutable_access()->set_is_shared(is_shared);
    ASSERT_TRUE(east.execute_command(command));
    expect_equal_replica(west);
    EXPECT_EQ(query_volume(west, "data").access().is_shared(), is_shared);
  }
}

TEST_F(ReplicaAttributesTest, ReplacedVolumeKeepsItsGroupSchedulesAndMappings) {
  start_replication();
  ASSERT_TRUE(west.execute_command(make_group("history", {"data", "log"})));
  ASSERT_TRUE(west.execute_command(make_schedule("hourly", "history", 3600, 10)));
  map_volume(west, "log", "standby");
  cut_sites();
  ASSERT_TRUE(remove_volume(east, "log"));
  ASSERT_TRUE(east.execute_command(make_deletion("log")));
  ASSERT_TRUE(world.run_task(create_volume(east.get_client(), "log", kMiB)));
  ASSERT_TRUE(add_volume(east, "log"));
  set_sites_cut(false);
  ASSERT_TRUE(wait_for_update(west));
  const proto::VolumeInfo replica = query_volume(west, "log");
  EXPECT_EQ(replica.identity().uuid(), get_identity(east, "log").uuid());
  EXPECT_EQ(replica.protection().group_name(), "history");
  EXPECT_EQ(replica.protection().schedules_size(), 1);
  EXPECT_EQ(replica.access().mappings_size(), 1);
}

TEST_F(ReplicaAttributesTest, RenamedVolumesAreRenamedInTheReplica) {
  ASSERT_TRUE(world.run_task(create_volume(east.get_client(), "index", kMiB)));
  start_replication();
  ASSERT_TRUE(add_volume(east, "index"));
  expect_equal_replica(west);
  ASSERT_TRUE(west.execute_command(make_group("logs", {"log"})));
  cut_sites();
  for (const char* name : kReplicatedNames) ASSERT_TRUE(remove_volume(east, name));
  ASSERT_TRUE(east.execute_command(make_rename(query_volume(east, "log"), "archive")));
  ASSERT_TRUE(east.execute_command(make_rename(query_volume(east, "data"), "log")));
  for (const char* name : {"archive", "log"}) ASSERT_TRUE(add_volume(east, name));
  set_sites_cut(false);
  ASSERT_TRUE(wait_for_update(west)) << east.summarize_replication().report().obstacle();
  EXPECT_EQ(west.find_volume_id("data"), 0);
  for (const char* name : {"archive", "log"}) {
    EXPECT_EQ(get_identity(west, name).uuid(), get_identity(east, name).uuid());
  }
  EXPECT_EQ(query_volume(west, "archive").protection().group_name(), "logs");
  ASSERT_TRUE(west.promote_replica());
  const SectorRange range{west.find_volume_id("archive"), 0, kReplicatedSectorCount};
  EXPECT_TRUE(world.run_task(read_sectors(west.get_client(), range)) == history.get_contents()[1]);
}

TEST_F(ReplicaAttributesTest, ImageThatReplacesTwoMembersLosesNoAttribute) {
  ASSERT_TRUE(world.run_task(create_volume(east.get_client(), "index", kMiB)));
  start_replication();
  ASSERT_TRUE(add_volume(east, "index"));
  expect_equal_replica(west);
  ASSERT_TRUE(west.execute_command(make_group("history", {"log"})));
  ASSERT_TRUE(west.execute_command(make_schedule("hourly", "history", 3600, 10)));
  map_volume(west, "index", "standby");
  cut_sites();
  for (const char* name : {"log", "index"}) ASSERT_TRUE(remove_volume(east, name));
  ASSERT_TRUE(east.execute_command(make_deletion("log")));
  ASSERT_TRUE(east.execute_command(make_rename(query_volume(east, "index"), "log")));
  ASSERT_TRUE(add_volume(east, "log"));
  set_sites_cut(false);
  ASSERT_TRUE(wait_for_obstacle(east, "replaces both 'log' and 'index'"));

  map_volume(west, "log", "standby");
  ASSERT_TRUE(poll_until([this] { return west.find_volume_id("index") == 0; }));
  const proto::VolumeInfo replica = query_volume(west, "log");
  EXPECT_EQ(replica.identity().uuid(), get_identity(east, "log").uuid());
  EXPECT_EQ(replica.protection().group_name(), "history");
  EXPECT_EQ(replica.protection().schedules_size(), 1);
  EXPECT_EQ(replica.access().mappings_size(), 1);
}

TEST_F(ReplicaAttributesTest, MappingOfATokenRetainsNoPoint) {
  start_replication();
  cut_sites();
  const std::string point = make_point_snapshot_name(get_newest_point(west.describe_points()));
  map_volume(west, "data@" + point, "token.backup");
  set_sites_cut(false);
  expect_equal_replica(west);
  EXPECT_EQ(west.find_volume_id("data@" + point), 0);
}

TEST_F(ReplicaAttributesTest, FullCopyAfterAReleaseLeavesNoSnapshotAndNeedsNoQuota) {
  start_replication();
  proto::Command command;
  proto::HostRecord& host = *command.mutable_access()->mutable_put_host() =
      world.run_task(west.get_client().query_volumes(kHostRecordSelector)).value().hosts(0);
  host.set_version(host.version() + 1);
  host.set_quota_bytes(kReplicatedNames.size() * kReplicatedSectorCount * kSectorSize);
  ASSERT_TRUE(west.execute_command(command));
  for (int count = 0; count < 3; ++count) {
    ASSERT_TRUE(release_points(east));
    write_randomly(east, 50);
    expect_equal_replica(west);
    EXPECT_EQ(west.list_names().size(), 2 * kReplicatedNames.size());
  }
  EXPECT_TRUE(poll_until(
      [this] { return east.describe_points().membership().released_point_ids().empty(); }));
}

TEST_F(FullPoolReplicationTest, PointThatDoesNotFitIsReplacedAfterATrim) {
  const VolumeId own_id = world.run_task(create_volume(west.get_client(), "own", 8 * kMiB)).value();
  ASSERT_TRUE(
      world.run_task(write_sectors(west.get_client(), {own_id, 0, 7 * kMiB / kSectorSize}, 3)));
  write_randomly(east, 600);
  ASSERT_TRUE(create_replication());
  ASSERT_TRUE(wait_for_obstacle(east, "is full"));
  for (const char* name : kReplicatedNames) {
    ASSERT_TRUE(world.run_task(zero_volume(east.get_client(), east.find_volume_id(name), 0,
                                           kReplicatedSectorCount * kSectorSize)));
  }
  history = WriteHistory();
  expect_equal_replica(west);
}

TEST_F(FullPoolReplicationTest, UpdateLeavesSpaceToTheDestinationsOwnVolumes) {
  const VolumeId own_id = world.run_task(create_volume(west.get_client(), "own", 8 * kMiB)).value();
  // Leaves 2.25 MiB, and the replica needs 2 MiB.
  ASSERT_TRUE(world.run_task(
      write_sectors(west.get_client(), {own_id, 0, 23 * kMiB / 4 / kSectorSize}, 3)));
  for (const char* name : kReplicatedNames) {
    ASSERT_TRUE(world.run_task(
        write_sectors(east.get_client(), {east.find_volume_id(name), 0, kMiB / kSectorSize}, 4)));
  }
  ASSERT_TRUE(create_replication());
  EXPECT_TRUE(wait_for_obstacle(east, "is full"));
}

TEST_F(FullPoolReplicationTest, ReplicasMayFillAPoolWithoutOwnVolumes) {
  constexpr uint64_t kSizeBytes = 31 * kMiB / 4;
  proto::Command command;
  command.mutable_resize_volume()->set_name("data");
  command.mutable_resize_volume()->set_size_bytes(kSizeBytes);
  ASSERT_TRUE(east.execute_command(command));
  ASSERT_TRUE(world.run_task(write_sectors(
      east.get_client(), {east.find_volume_id("data"), 0, kSizeBytes / kSectorSize}, 4)));
  ASSERT_TRUE(create_replication());
  EXPECT_TRUE(wait_for_update(west)) << east.summarize_replication().report().obstacle();
}

TEST_F(MovedReplicationTest, MovingSourceReleasesItsPoints) {
  start_replication();
  const Move move = begin_move_in(east, {"data", "log"}).value();
  const uint64_t& pin_count = get_test_hooks().probe_counts["move.snapshot_pinned"] = 0;
  cut_sites();
  Task<Result<proto::MoveProgress>> moving = run_move(operator_process, move);
  for (int count = 0; count < 1000; ++count) {
    const auto listing =
        world.run_task(east.pairs[0].administrator->query_move(make_list_moves_query()));
    if (listing.value().exports(0).round() > 0) break;
  }
  ASSERT_TRUE(release_points(east));
  EXPECT_GT(pin_count, 0);
  const auto progress = world.run_task(std::move(moving));
  ASSERT_TRUE(progress) << progress.error().message;
  ASSERT_TRUE(world.run_task(finish_move(operator_process, move, *progress)));
  EXPECT_THAT(east.list_names(), testing::ElementsAre("data", "log"));
  set_sites_cut(false);
  expect_equal_replica(west);
}

TEST_F(MovedReplicationTest, ReplicaKeepsScsiIdentifiersOfItsOwn) {
  start_replication();
  const auto get_uuid = [this](SimulatedSite& site) {
    const proto::VolumeInfo volume = query_volume(site, "data");
    return get_scsi_uuid(volume.identity().uuid(), volume.target_identity());
  };
  const Uuid source_uuid = get_uuid(east);
  const Uuid replica_uuid = get_uuid(west);
  EXPECT_NE(replica_uuid, source_uuid);
  map_volume(west, "data", "standby");
  proto::Command command;
  command.mutable_access()->set_volume_name("data");
  command.mutable_access()->set_unmap_host_name("standby");
  ASSERT_TRUE(west.execute_command(command));
  ASSERT_NO_FATAL_FAILURE(complete_move(begin_move_in(west, {"data", "log"}).value()));
  ASSERT_TRUE(east.demote_volumes());
  ASSERT_TRUE(wait_for_role(east, proto::ReplicationMembership::REPLICA));
  ASSERT_TRUE(west.promote_replica());
  expect_equal_replica(east);
  world.run_for(10s);  // Until a checkpoint has it.
  west.roll_back_pool();
  EXPECT_EQ(get_uuid(west), replica_uuid);
  EXPECT_EQ(get_uuid(east), source_uuid);
}

TEST_F(MovedReplicationTest, OnlyTheMoverReadsAMovingReplica) {
  east.add_remote(west, west.export_remote("east"), /*pair_count=*/1);
  start_replication();
  PoolClient& host = connect_to_west(map_volume(west, "data", "standby"));
  const Move move = begin_move_in(west, {"data", "log"}).value();
  const VolumeId volume_id = west.find_volume_id("data");
  for (PoolClient* client : {&host, &west.get_client()}) {
    EXPECT_FALSE(world.run_task(read_volume(*client, volume_id, 0, kBlockSize)));
  }
  ASSERT_TRUE(world.run_task(cancel_move(operator_process, move, "the test has ended")));
}

}  // namespace
}  // namespace pairstore::simulation
