#include <gmock/gmock.h>

#include "base/test_hooks.h"
#include "protocol/host_rules.h"
#include "protocol/principal.h"
#include "replication/update_transfer.h"
#include "simulation/protection/protection_commands.h"
#include "simulation/replication/replication_fixture.h"

namespace pairstore::simulation {
namespace {

using namespace std::chrono_literals;
using proto::ReplicationMembership;
using proto::ReplicationReport;
using testing::Contains;
using testing::HasSubstr;

class CompressedReplicationTest : public ReplicationTest {
 protected:
  CompressedReplicationTest() : ReplicationTest(1, 32 * kMiB, /*is_compressed=*/true) {}
};

TEST_F(CompressedReplicationTest, ReplicaIsCompressed) {
  start_replication();
  write_randomly(east, 300);
  expect_equal_replica(west);
  world.run_for(3s);
  const proto::VolumeInfo replica =
      world.run_task(west.get_client().query_volumes(kReplicatedNames[0])).value().volumes(0);
  EXPECT_TRUE(replica.is_compressed());
  EXPECT_GT(replica.saved_bytes(), 0);
}

TEST_F(ReplicationTest, SendsOnlyChangesAndKeepsFewPoints) {
  start_replication();
  const uint64_t first_bytes = get_sent_bytes(east);
  EXPECT_GT(first_bytes, kMiB / 2);
  write_randomly(east, 5);
  expect_equal_replica(west);
  EXPECT_LT(get_sent_bytes(east) - first_bytes, 128 * kKiB);
  world.run_for(20s);
  EXPECT_LE(east.describe_points().points_size(), 4);
  EXPECT_EQ(west.describe_points().points_size(), 1);
  EXPECT_LT(east.summarize_replication().lag_milliseconds(), 2000);
  EXPECT_EQ(get_identity(east, "data").uuid(), get_identity(west, "data").uuid());
}

TEST_F(ReplicationTest, UpdatesNeedNoComparisonOfTheBlockMapsEvenAfterATakeover) {
  start_replication();
  const uint64_t& comparison_count =
      get_test_hooks().probe_counts["replication.snapshots_compared"] = 0;
  write_randomly(east, 10000);
  east.get_pair().get_owner().kill();
  write_randomly(east, 100);
  expect_equal_replica(west);
  EXPECT_EQ(comparison_count, 0);

  for (const char* name : kReplicatedNames) {
    const VolumeId volume_id = east.find_volume_id(name);
    ASSERT_TRUE(world.run_task(write_sectors(east.get_client(), {volume_id, 0, 512}, 1)));
    ASSERT_TRUE(world.run_task(zero_volume(east.get_client(), volume_id, 0, kMiB)));
  }
  ASSERT_TRUE(wait_for_update(west));
  EXPECT_TRUE(poll_until(
      [this] { return west.get_pair().get_owner().get_status().used_bytes() <= 2 * kBlockSize; }));
}

TEST_F(ReplicationTest, FirstCopyOfACloneHasItsParentsData) {
  write_randomly(east, 200);
  for (const std::string name : kReplicatedNames) {
    proto::Command command;
    command.mutable_clone_volume()->set_name(name + "-parent");
    command.mutable_clone_volume()->set_source_name(name);
    ASSERT_TRUE(east.execute_command(command));
    ASSERT_TRUE(east.execute_command(make_deletion(name, /*is_retained=*/false)));
    command.mutable_clone_volume()->set_name(name);
    command.mutable_clone_volume()->set_source_name(name + "-parent");
    ASSERT_TRUE(east.execute_command(command));
  }
  ASSERT_TRUE(create_replication());
  expect_equal_replica(west);
}

TEST_F(ReplicationTest, FollowsARestoreAndAResize) {
  start_replication();
  const GroupContents contents = history.get_contents();
  proto::Command command = make_snapshot("data", "before");
  command.mutable_create_snapshot()->add_volume_names("log");
  ASSERT_TRUE(east.execute_command(command));
  write_randomly(east, 100);
  expect_equal_replica(west);
  *command.mutable_restore_snapshot() = proto::Command::SnapshotSet(command.create_snapshot());
  ASSERT_TRUE(east.execute_command(command));
  history.reset_contents(contents);
  command.mutable_resize_volume()->set_name("data");
  command.mutable_resize_volume()->set_size_bytes(4 * kMiB);
  ASSERT_TRUE(east.execute_command(command));
  const uint64_t last_sector = (4 * kMiB / kSectorSize) - 1;
  ASSERT_TRUE(world.run_task(
      write_sectors(east.get_client(), {east.find_volume_id("data"), last_sector, 1}, 77)));
  expect_equal_replica(west);
  ASSERT_TRUE(west.promote_replica());
  EXPECT_EQ(world.run_task(
                read_sectors(west.get_client(), {west.find_volume_id("data"), last_sector, 1})),
            SectorValues{77});
}

TEST_F(ReplicationTest, InterruptedFirstCopyResumesAndIsInvisible) {
  write_randomly(east, 300);
  proto::Command command;
  command.mutable_resize_volume()->set_name("log");
  command.mutable_resize_volume()->set_size_bytes(16 * kMiB);
  ASSERT_TRUE(east.execute_command(command));
  const uint32_t sector_count = 12 * kMiB / kSectorSize;
  ASSERT_TRUE(world.run_task(
      write_sectors(east.get_client(), {east.find_volume_id("log"), 4096, sector_count}, 5)));
  ASSERT_TRUE(create_replication(/*interval_seconds=*/1, /*max_bytes_per_second=*/kMiB));
  world.run_for(11s);
  EXPECT_EQ(west.list_names(), std::vector<std::string>());
  EXPECT_THAT(west.promote_replica().error().message, HasSubstr("first copy is unfinished"));
  east.get_pair().get_owner().kill();
  west.get_pair().get_owner().kill();
  expect_equal_replica(west);
  EXPECT_LT(get_sent_bytes(east), 8 * kMiB);
}

TEST_F(ReplicationTest, ReplicaRefusesHostsAndChanges) {
  start_replication();
  const VolumeId volume_id = west.find_volume_id("data");
  EXPECT_EQ(get_error_code(write_block(west, "data")), ErrorCode::kReadOnly);
  EXPECT_FALSE(world.run_task(read_volume(west.get_client(), volume_id, 0, kBlockSize)));
  EXPECT_FALSE(world.run_task(west.get_client().attach_volume(volume_id, /*is_forced=*/true)));
  set_sites_cut(true);
  for (SimulatedSite* site : {&east, &west}) {
    const std::string point = make_point_snapshot_name(get_newest_point(site->describe_points()));
    for (const std::string& name : {std::string("data"), "data@" + point}) {
      EXPECT_EQ(get_error_code(site->execute_command(make_deletion(name))),
                ErrorCode::kFailedPrecondition);
    }
  }
}

TEST_F(ReplicationTest, UpdatesSpareTheDestinationsLockedSnapshots) {
  start_replication();
  const GroupContents contents = history.get_contents();
  set_sites_cut(true);
  world.run_for(1s);
  const std::string point = make_point_snapshot_name(get_newest_point(west.describe_points()));
  for (const char* name : kReplicatedNames) {
    ASSERT_TRUE(west.execute_command(make_lock(name, point, 3600)));
    ASSERT_TRUE(west.execute_command(make_snapshot(name, "own", 3600)));
  }
  set_sites_cut(false);
  write_randomly(east, 200);
  expect_equal_replica(west);
  proto::ReplicationCommand command;
  command.mutable_dissolve();
  ASSERT_TRUE(east.change_replication(command));
  EXPECT_THAT(east.list_names(), testing::ElementsAre("data", "log"));
  ASSERT_TRUE(create_replication());
  expect_equal_replica(west);
  EXPECT_TRUE(west.read_snapshots(point) == contents);
  EXPECT_TRUE(west.read_snapshots("own") == contents);
}

TEST_F(ReplicationTest, SourceWithoutTheBaseLeavesTheReplicasLastPoint) {
  start_replication();
  proto::ReplicationCommand command;
  command.mutable_dissolve();
  ASSERT_TRUE(east.change_replication(command));
  world.run_for(1s);
  const GroupContents contents = history.get_contents();
  const std::string point = make_point_snapshot_name(get_newest_point(west.describe_points()));
  write_randomly(east, 100);
  ASSERT_TRUE(create_replication());
  expect_equal_replica(west);
  expect_equal_replica(west);
  EXPECT_TRUE(west.read_snapshots(point) == contents);
}

TEST_F(ReplicationTest, QuotaCountsVolumesAndAbandonedPointsButNoUpdates) {
  constexpr uint64_t kGroupBytes = kReplicatedNames.size() * kReplicatedSectorCount * kSectorSize;
  const auto set_quota = [this](uint64_t quota_bytes) {
    proto::Command command;
    proto::HostRecord& host = *command.mutable_access()->mutable_put_host() =
        world.run_task(west.get_client().query_volumes(kHostRecordSelector)).value().hosts(0);
    host.set_version(host.version() + 1);
    host.set_quota_bytes(quota_bytes);
    ASSERT_TRUE(west.execute_command(command));
  };
  const auto recreate_replication = [this] {
    proto::ReplicationCommand command;
    command.mutable_dissolve();
    ASSERT_TRUE(east.change_replication(command));
    world.run_for(1s);
    ASSERT_TRUE(create_replication());
  };
  set_quota(kGroupBytes - kSectorSize);
  ASSERT_TRUE(create_replication());
  ASSERT_TRUE(wait_for_obstacle(east, "quota"));
  EXPECT_FALSE(west.describe_points().has_update());

  set_quota(kGroupBytes);
  for (int count = 0; count < 3; ++count) {
    write_randomly(east, 100);
    expect_equal_replica(west);
  }

  // Each full copy leaves the previous point as a snapshot.
  recreate_replication();
  ASSERT_TRUE(wait_for_obstacle(east, "quota"));
  set_quota(2 * kGroupBytes);
  expect_equal_replica(west);
  recreate_replication();
  ASSERT_TRUE(wait_for_obstacle(east, "quota"));
}

TEST_F(ReplicationTest, CredentialReachesOnlyItsOwnStagingVolumes) {
  start_replication();
  const VolumeId own_id = world.run_task(create_volume(west.get_client(), "own", kMiB)).value();
  set_sites_cut(true);
  world.run_for(1s);
  const proto::ReplicationState replica = west.describe_points();
  const std::string point = make_point_snapshot_name(get_newest_point(replica));
  PoolClient& source = connect_to_west(west.export_remote("east"));
  EXPECT_EQ(world.run_task(source.query_volumes("")).value().volumes_size(), 0);
  for (const VolumeId volume_id :
       {own_id, west.find_volume_id("data"), west.find_volume_id("data@" + point)}) {
    EXPECT_EQ(get_error_code(world.run_task(read_volume(source, volume_id, 0, kBlockSize))),
              ErrorCode::kPermissionDenied);
    EXPECT_EQ(get_error_code(world.run_task(zero_volume(source, volume_id, 0, kBlockSize))),
              ErrorCode::kPermissionDenied);
  }
  EXPECT_EQ(get_error_code(world.run_task(source.execute_command(make_deletion("own")))),
            ErrorCode::kPermissionDenied);
  const auto send_command = [&](PoolClient& client, const proto::ReplicationCommand& command) {
    return get_error_code(
        world.run_task(execute_replication_command(client, kReplicationName, command)));
  };
  proto::ReplicationCommand command;
  command.mutable_dissolve();
  EXPECT_EQ(send_command(source, command), ErrorCode::kPermissionDenied);

  proto::ReplicationCommand::BeginUpdate& update = *command.mutable_begin_update();
  *update.mutable_point() = get_newest_point(replica);
  update.mutable_point()->set_id(7);
  update.mutable_point()->set_number(1000);
  update.set_interval_seconds(1);
  *update.add_volumes() = replica.points(0).images(0).volume();
  update.mutable_volumes(0)->set_name("own");
  EXPECT_EQ(send_command(source, command), ErrorCode::kAlreadyExists);
  update.mutable_volumes(0)->set_name("data");
  PoolClient& other_remote = connect_to_west(west.export_remote("north"));
  PoolClient& host = connect_to_west(west.export_remote("host", /*is_remote=*/false));
  EXPECT_EQ(send_command(other_remote, command), ErrorCode::kPermissionDenied);
  EXPECT_EQ(send_command(host, command), ErrorCode::kPermissionDenied);
  EXPECT_EQ(send_command(source, command), ErrorCode::kOk);
  const VolumeId staging_id = west.describe_points().update().images(0).id();
  EXPECT_TRUE(world.run_task(zero_volume(source, staging_id, 0, kBlockSize)));
  EXPECT_FALSE(world.run_task(read_volume(source, staging_id, 0, kBlockSize)));
  EXPECT_FALSE(world.run_task(zero_volume(other_remote, staging_id, 0, kBlockSize)));
  command.mutable_commit_update()->add_staging_ids(staging_id);
  command.mutable_commit_update()->add_copied_offsets(kBlockSize);
  EXPECT_EQ(send_command(source, command), ErrorCode::kInvalidArgument);
  EXPECT_TRUE(west.read_volumes() == history.get_contents());
}

TEST_F(ReplicationTest, RotatedCredentialInterruptsUntilItIsAdded) {
  start_replication();
  const Principal principal = west.export_remote("east");
  ASSERT_TRUE(wait_for_obstacle(east, "refuses the credential"));
  write_randomly(east, 20);
  east.add_remote(west, principal);
  expect_equal_replica(west);
}

TEST_F(ReplicationTest, VolumeOfTheDestinationIsNotReplaced) {
  ASSERT_TRUE(world.run_task(create_volume(west.get_client(), "log", kMiB)));
  ASSERT_TRUE(create_replication());
  ASSERT_TRUE(wait_for_obstacle(east, "has a volume named 'log'"));
  EXPECT_THAT(west.list_names(), testing::ElementsAre("log"));
}

TEST_F(ReplicationTest, VolumesJoinThroughTheirGroupAndLeave) {
  ASSERT_TRUE(east.execute_command(make_group("records", {"data", "log"})));
  start_replication();
  ASSERT_TRUE(world.run_task(create_volume(east.get_client(), "index", kMiB)));
  ASSERT_TRUE(write_block(east, "index", 9));
  proto::Command command;
  *command.mutable_protection()->mutable_add_to_group() =
      make_group("records", {"index"}).protection().create_group();
  ASSERT_TRUE(east.execute_command(command));
  expect_equal_replica(west);
  EXPECT_EQ(west.summarize_replication().volume_names_size(), 3);
  proto::ReplicationCommand removal;
  removal.mutable_remove_volumes()->add_volume_names("index");
  ASSERT_TRUE(east.change_replication(removal));
  expect_equal_replica(west);
  EXPECT_EQ(world.run_task(read_sectors(west.get_client(), {west.find_volume_id("index"), 0, 1})),
            SectorValues{9});
  EXPECT_TRUE(east.execute_command(make_deletion("index")));
}

TEST_F(ReplicationTest, VolumeThatIsReplacedBetweenTwoUpdatesIsReplacedInTheReplica) {
  start_replication();
  set_sites_cut(true);
  world.run_for(1s);
  GroupContents contents = history.get_contents();
  const std::string point = make_point_snapshot_name(get_newest_point(west.describe_points()));
  proto::ReplicationCommand command;
  command.mutable_remove_volumes()->add_volume_names("log");
  ASSERT_TRUE(east.change_replication(command));
  ASSERT_TRUE(east.execute_command(make_deletion("log")));
  ASSERT_TRUE(world.run_task(
      create_volume(east.get_client(), "log", kReplicatedSectorCount * kSectorSize)));
  command.mutable_add_volumes()->add_volume_names("log");
  ASSERT_TRUE(east.change_replication(command));
  const SectorValues former_log = std::exchange(contents[1], SectorValues(kReplicatedSectorCount));
  history.reset_contents(contents);
  write_randomly(east, 20);
  set_sites_cut(false);
  expect_equal_replica(west);
  EXPECT_EQ(get_identity(east, "log").uuid(), get_identity(west, "log").uuid());
  const SectorRange range{west.find_volume_id("log@" + point), 0, kReplicatedSectorCount};
  EXPECT_TRUE(world.run_task(read_sectors(west.get_client(), range)) == former_log);
}

TEST_F(ReplicationTest, NeitherOfTwoUnrelatedSourcesIsCalledOutdated) {
  start_replication();
  set_sites_cut(true);
  proto::ReplicationCommand command;
  command.mutable_dissolve();
  ASSERT_TRUE(west.change_replication(command));
  command.mutable_create()->set_remote_name("east");
  command.mutable_create()->set_interval_seconds(1);
  for (const char* name : kReplicatedNames) command.mutable_create()->add_volume_names(name);
  ASSERT_TRUE(west.change_replication(command));
  set_sites_cut(false);
  EXPECT_TRUE(wait_for_obstacle(east, "neither is known to be newer"));
  EXPECT_TRUE(wait_for_obstacle(west, "neither is known to be newer"));
}

TEST_F(ReplicationTest, FailbackIsIncrementalAndKeepsDivergedWrites) {
  start_replication();
  set_sites_cut(true);
  world.run_for(1s);
  const GroupContents common = history.get_contents();
  write_randomly(east, 10);
  const GroupContents diverged = history.get_contents();
  ASSERT_TRUE(west.promote_replica());
  history.reset_contents(common);
  write_randomly(west, 5);
  set_sites_cut(false);
  ASSERT_TRUE(wait_for_obstacle(east, "has promoted its replica"));
  ASSERT_TRUE(wait_for_obstacle(west, "is still a source"));
  EXPECT_TRUE(west.read_volumes() == history.get_contents());
  EXPECT_TRUE(east.read_volumes() == diverged);

  ASSERT_TRUE(east.demote_volumes());
  ASSERT_TRUE(wait_for_role(east, ReplicationMembership::REPLICA));
  expect_equal_replica(east);
  EXPECT_LT(get_sent_bytes(west), 256 * kKiB);
  const ReplicationMembership membership = east.summarize_replication().membership();
  EXPECT_GT(membership.diverged_bytes(), 0);
  EXPECT_TRUE(east.read_snapshots(membership.diverged_snapshot_name()) == diverged);
}

TEST_F(ReplicationTest, PlannedSwitchLosesNothingAndReportsNoDivergence) {
  write_randomly(east, 100);
  ASSERT_TRUE(create_replication(/*interval_seconds=*/3600));
  ASSERT_TRUE(wait_for_update(west));
  for (auto [source, replica] : {std::pair(&east, &west), {&west, &east}, {&east, &west}}) {
    write_randomly(*source, 50);
    ASSERT_TRUE(source->demote_volumes());
    EXPECT_EQ(get_error_code(write_block(*source, "data")), ErrorCode::kReadOnly);
    ASSERT_TRUE(wait_for_role(*source, ReplicationMembership::REPLICA));
    ASSERT_TRUE(replica->promote_replica());
    EXPECT_TRUE(replica->read_volumes() == history.get_contents());
    EXPECT_EQ(source->summarize_replication().membership().diverged_snapshot_name(), "");
    world.run_for(5s);
    EXPECT_EQ(replica->summarize_replication().report().remote_state(),
              ReplicationReport::ACCEPTING);
  }
}

TEST_F(ReplicationTest, PromotedSiteYieldsOnlyOnRequest) {
  start_replication();
  const GroupContents contents = history.get_contents();
  ASSERT_TRUE(west.promote_replica());
  write_randomly(west, 20);
  const GroupContents promoted = history.get_contents();
  ASSERT_TRUE(west.demote_volumes());
  ASSERT_TRUE(wait_for_obstacle(west, "is still a source"));
  ASSERT_TRUE(west.promote_replica());
  EXPECT_TRUE(west.read_volumes() == promoted);
  ASSERT_TRUE(west.demote_volumes(/*undoes_promotion=*/true));
  ASSERT_TRUE(wait_for_role(west, ReplicationMembership::REPLICA));
  history.reset_contents(contents);
  write_randomly(east, 20);
  expect_equal_replica(west);
  const ReplicationMembership membership = west.summarize_replication().membership();
  EXPECT_TRUE(west.read_snapshots(membership.diverged_snapshot_name()) == promoted);
}

TEST_F(ReplicationTest, PromotedSiteCopiesEverythingToAnEmptyOne) {
  start_replication();
  ASSERT_TRUE(west.promote_replica());
  set_sites_cut(true);
  proto::ReplicationCommand command;
  command.mutable_dissolve();
  ASSERT_TRUE(east.change_replication(command));
  for (const char* name : kReplicatedNames) ASSERT_TRUE(east.execute_command(make_deletion(name)));
  write_randomly(west, 20);
  set_sites_cut(false);
  expect_equal_replica(east);
  EXPECT_EQ(get_error_code(east.execute_command(
                make_undeletion(get_identity(east, "data").uuid(), "old-data"))),
            ErrorCode::kAlreadyExists);
}

TEST_F(FullPoolReplicationTest, SourceGivesUpItsPointsInsteadOfRefusingWrites) {
  start_replication();
  set_sites_cut(true);
  const VolumeId filler_id =
      world.run_task(create_volume(east.get_client(), "filler", 8 * kMiB)).value();
  ASSERT_TRUE(world.run_task(
      write_sectors(east.get_client(), {filler_id, 0, 11 * kMiB / 2 / kSectorSize}, 3)));
  const uint64_t& release_count = get_test_hooks().probe_counts["replication.space_released"] = 0;
  write_randomly(east, 600);
  EXPECT_EQ(release_count, 1);
  ASSERT_TRUE(east.execute_command(make_deletion("filler", /*is_retained=*/false)));
  set_sites_cut(false);
  expect_equal_replica(west);
}

TEST_F(FullPoolReplicationTest, DestinationGivesUpAnUpdateInsteadOfRefusingItsOwnWrites) {
  const VolumeId own_id = world.run_task(create_volume(west.get_client(), "own", 8 * kMiB)).value();
  const auto fill_own_volume = [&](uint64_t size_bytes) {
    const SectorRange range{own_id, 0, static_cast<uint32_t>(size_bytes / kSectorSize)};
    return world.run_task(write_sectors(west.get_client(), range, 3));
  };
  ASSERT_TRUE(fill_own_volume(7 * kMiB));
  write_randomly(east, 600);
  ASSERT_TRUE(create_replication());
  ASSERT_TRUE(wait_for_obstacle(east, "is full"));
  EXPECT_TRUE(fill_own_volume(15 * kMiB / 2));
  ASSERT_TRUE(west.execute_command(make_deletion("own", /*is_retained=*/false)));
  expect_equal_replica(west);
}

TEST_F(MovedReplicationTest, NameOfAnUnfinishedCopyInAnotherPoolIsRefused) {
  write_randomly(east, 300);
  ASSERT_TRUE(create_replication(/*interval_seconds=*/1, /*max_bytes_per_second=*/64 * kKiB));
  ASSERT_TRUE(poll_until([this] { return west.describe_points().has_update(); }));

  // Another remote begins the same name in the other pool, as if it had not seen the first.
  SimulatedPair& other = west.pairs[&west.get_pair() == &west.pairs[0] ? 1 : 0];
  const Principal principal = west.export_remote("north");
  ClusterConfig& config = world.retain_value(other.config);
  config.principal = principal;
  config.secret = derive_handshake_key(config.secret, principal);
  Process& process = world.add_process("north");
  PoolClient& client = process.adopt_object(create_pool_client(process, {.cluster = &config}));
  proto::ReplicationCommand command;
  auto& update = *command.mutable_begin_update();
  update.set_interval_seconds(1);
  *update.mutable_point() = west.describe_points().update().point();
  *update.add_volumes() = west.describe_points().update().images(0).volume();
  ASSERT_TRUE(world.run_task(execute_replication_command(client, "rival", command)));

  ASSERT_TRUE(wait_for_obstacle(east, "'rival', which is copying a volume named 'data'"));
  EXPECT_THAT(west.list_names(), testing::IsEmpty());
  command.mutable_dissolve();
  ASSERT_TRUE(world.run_task(execute_replication_command(*other.administrator, "rival", command)));
  expect_equal_replica(west);
}

TEST_F(MovedReplicationTest, ContinuesIncrementallyAfterMovesAtBothSites) {
  start_replication();
  EXPECT_THAT(begin_move_in(west, {"data"}).error().message, HasSubstr("replication 'records'"));
  start_load(east);
  for (SimulatedSite* site : {&west, &east, &west}) {
    const SimulatedPair* source = &site->get_pair();
    ASSERT_NO_FATAL_FAILURE(complete_move(begin_move_in(*site, {"data", "log"}).value()));
    EXPECT_NE(&site->get_pair(), source);
    ASSERT_TRUE(wait_for_update(west));
    check_replica(west, &east);
  }
  stop_load();
  expect_equal_replica(west);
  // A full copy would have left the last point as an ordinary snapshot.
  EXPECT_EQ(west.list_names().size(), 4);
  EXPECT_THAT(west.list_names(), Contains("data"));
}

}  // namespace
}  // namespace pairstore::simulation
