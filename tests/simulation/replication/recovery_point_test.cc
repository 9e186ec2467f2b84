// No site states a recovery point for data that the replica lacks, and none takes older data.
#include <gmock/gmock.h>

#include "replication/update_transfer.h"
#include "simulation/protection/protection_commands.h"
#include "simulation/replication/replication_fixture.h"

namespace pairstore::simulation {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

using RecoveryPointTest = ReplicationTest;

TEST_F(RecoveryPointTest, ReversalWithoutACommonPointHasNoneUntilTheFullCopy) {
  write_randomly(east, 300);
  ASSERT_TRUE(create_replication(/*interval_seconds=*/1, /*max_bytes_per_second=*/128 * kKiB));
  expect_equal_replica(west);
  ASSERT_TRUE(west.promote_replica());
  write_randomly(west, 100);
  ASSERT_TRUE(wait_for_obstacle(east, "has promoted its replica"));
  ASSERT_TRUE(release_points(east));
  ASSERT_TRUE(east.demote_volumes());
  ASSERT_TRUE(poll_until([this] { return east.describe_points().has_update(); }));
  world.run_for(2s);
  ASSERT_TRUE(east.describe_points().has_update());
  EXPECT_EQ(east.summarize_replication().recovery_unix_milliseconds(), 0);
  EXPECT_EQ(west.summarize_replication().recovery_unix_milliseconds(), 0);
  const Status promotion = east.promote_replica();
  ASSERT_FALSE(promotion);
  EXPECT_THAT(promotion.error().message, HasSubstr("has no recovery point"));
  expect_equal_replica(east);
  EXPECT_TRUE(east.promote_replica());
}

class ReturningSourceTest : public ReplicationTest, public testing::WithParamInterface<bool> {
 protected:
  // Gives west the state that a planned switch to a third site leaves.
  void hand_over_to_third_site() {
    ASSERT_TRUE(west.demote_volumes());
    proto::RecoveryPoint point = get_newest_point(west.describe_points());
    point.set_id(1);
    point.set_number(point.number() + 1);
    point.set_generation(1);
    point.set_is_final(true);
    proto::Command command = make_snapshot("data", make_point_snapshot_name(point));
    command.mutable_create_snapshot()->add_volume_names("log");
    *command.mutable_create_snapshot()->mutable_recovery_point() = point;
    ASSERT_TRUE(west.execute_command(command));
    proto::ReplicationCommand reversal;
    reversal.mutable_become_replica()->set_final_point_id(1);
    reversal.mutable_become_replica()->set_base_point_id(1);
    reversal.mutable_become_replica()->set_remote_generation(1);
    ASSERT_TRUE(west.change_replication(reversal));
  }
};

TEST_P(ReturningSourceTest, DoesNotOverwriteTheReplicaOfALaterSource) {
  start_replication();
  cut_sites();
  const GroupContents old_contents = history.get_contents();
  if (GetParam()) {
    ASSERT_TRUE(release_points(east));
  }
  ASSERT_TRUE(west.promote_replica());
  write_randomly(west, 50);
  ASSERT_NO_FATAL_FAILURE(hand_over_to_third_site());
  set_sites_cut(false);
  ASSERT_TRUE(wait_for_obstacle(east, "follows another source"));
  world.run_for(20s);
  EXPECT_TRUE(west.read_volumes() == history.get_contents());
  EXPECT_TRUE(has_two_sources(east.summarize_replication().report()));
  EXPECT_EQ(east.summarize_replication().recovery_unix_milliseconds(), 0);

  // A replication that is created again may overwrite it, also after it has released its points.
  ASSERT_TRUE(dissolve_replication(east));
  ASSERT_TRUE(create_replication());
  history.reset_contents(old_contents);
  expect_equal_replica(west);
  ASSERT_TRUE(release_points(east));
  write_randomly(east, 20);
  expect_equal_replica(west);
}

using SourceWithoutPointsTest = ReturningSourceTest;

TEST_F(SourceWithoutPointsTest, DoesNotOverwriteTheReplicaOfALaterSource) {
  start_replication();
  cut_sites();
  ASSERT_TRUE(release_points(east));
  proto::ReplicationCommand command;
  command.mutable_forget_released_points();  // As a move does.
  ASSERT_TRUE(east.change_replication(command));
  ASSERT_TRUE(west.promote_replica());
  write_randomly(west, 50);
  ASSERT_NO_FATAL_FAILURE(hand_over_to_third_site());
  set_sites_cut(false);
  ASSERT_TRUE(wait_for_obstacle(east, "follows another source"));
  world.run_for(20s);
  EXPECT_TRUE(west.read_volumes() == history.get_contents());
}

INSTANTIATE_TEST_SUITE_P(WithReleasedPoints, ReturningSourceTest, testing::Bool());

TEST_F(RecoveryPointTest, ReturningSourceOfRelease020DoesNotOverwriteTheReplica) {
  start_replication();
  for (auto [source, replica] : {std::pair(&east, &west), {&west, &east}}) {
    ASSERT_TRUE(source->demote_volumes());
    ASSERT_TRUE(wait_for_role(*source, proto::ReplicationMembership::REPLICA));
    ASSERT_TRUE(replica->promote_replica());
    expect_equal_replica(*source);
  }
  cut_sites();
  const proto::ReplicationState replica = west.describe_points();
  proto::ReplicationCommand command;
  proto::ReplicationCommand::BeginUpdate& update = *command.mutable_begin_update();
  *update.mutable_point() = get_newest_point(replica);
  update.mutable_point()->set_id(7);
  update.mutable_point()->set_number(1000);
  update.set_interval_seconds(1);
  *update.add_volumes() = replica.points(0).images(0).volume();
  PoolClient& source = connect_to_west(west.export_remote("east"));
  const Status status =
      world.run_task(execute_replication_command(source, kReplicationName, command));
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message, HasSubstr("follows a source of a later release"));
  // The true source may have moved to a pool of that release.
  update.set_base_point_id(get_newest_point(replica).id());
  update.mutable_volumes(0)->set_has_base(true);
  EXPECT_TRUE(world.run_task(execute_replication_command(source, kReplicationName, command)));
}

TEST_F(RecoveryPointTest, UndonePromotionFollowsASourceWithoutACommonPoint) {
  start_replication();
  const GroupContents contents = history.get_contents();
  ASSERT_TRUE(west.promote_replica());
  write_randomly(west, 20);
  ASSERT_TRUE(release_points(east));
  ASSERT_TRUE(west.demote_volumes(/*undoes_promotion=*/true));
  ASSERT_TRUE(wait_for_role(west, proto::ReplicationMembership::REPLICA));
  history.reset_contents(contents);
  expect_equal_replica(west);
}

TEST_F(RecoveryPointTest, CancelledReversalIsNoPromotion) {
  start_replication();
  cut_sites();
  for (int count = 0; count < 2; ++count) {
    ASSERT_TRUE(east.demote_volumes());
    ASSERT_TRUE(east.promote_replica());
  }
  EXPECT_EQ(east.summarize_replication().membership().promoted_unix_milliseconds(), 0);
  ASSERT_TRUE(west.promote_replica());
  set_sites_cut(false);
  EXPECT_TRUE(wait_for_obstacle(west, "is still a source"));
  EXPECT_TRUE(wait_for_obstacle(east, "has promoted its replica"));
}

TEST_F(RecoveryPointTest, ReversalAfterACancelledOneSendsTheWritesBetweenThem) {
  ASSERT_TRUE(create_replication(/*interval_seconds=*/3600));
  ASSERT_TRUE(wait_for_update(west));
  ASSERT_TRUE(east.demote_volumes());
  ASSERT_TRUE(poll_until([this] { return has_final_point(east.describe_points()); }));
  ASSERT_TRUE(east.promote_replica());
  write_randomly(east, 50);
  ASSERT_TRUE(east.demote_volumes());
  ASSERT_TRUE(wait_for_role(east, proto::ReplicationMembership::REPLICA));
  EXPECT_TRUE(west.read_volumes() == history.get_contents());
}

TEST_F(RecoveryPointTest, FailoverSoonAfterASwitchIsTheLaterPromotion) {
  ASSERT_TRUE(create_replication(/*interval_seconds=*/3600));
  ASSERT_TRUE(wait_for_update(west));
  ASSERT_TRUE(east.demote_volumes());
  ASSERT_TRUE(wait_for_role(east, proto::ReplicationMembership::REPLICA));
  ASSERT_TRUE(west.promote_replica());
  world.run_for(20s);
  ASSERT_TRUE(east.promote_replica());
  EXPECT_TRUE(wait_for_obstacle(east, "is still a source"));
}

TEST_F(RecoveryPointTest, AddedVolumeHasNoneUntilItsFirstCopyWhichStartsAtOnce) {
  ASSERT_TRUE(world.run_task(create_volume(east.get_client(), "index", kMiB)));
  ASSERT_TRUE(create_replication(/*interval_seconds=*/3600));
  ASSERT_TRUE(wait_for_update(west));
  world.run_for(1s);
  cut_sites();
  ASSERT_TRUE(remove_volume(east, "log"));
  ASSERT_TRUE(add_volume(east, "index"));
  for (int count = 0; count < 20; ++count) {
    EXPECT_EQ(east.summarize_replication().recovery_unix_milliseconds(), 0);
    world.run_for(1s);
  }
  set_sites_cut(false);
  ASSERT_TRUE(wait_for_update(east));
  EXPECT_THAT(west.summarize_replication().volume_names(), testing::ElementsAre("data", "index"));
}

TEST_F(RecoveryPointTest, ClockThatWasAheadHidesNoInterruption) {
  const auto set_source_offset = [this](Duration offset) {
    for (SimulatedController& controller : east.pairs[0].controllers) {
      controller.get_process().set_wall_clock_offset(offset);
    }
  };
  set_source_offset(1h);
  start_replication();
  world.run_for(10s);
  EXPECT_LT(east.summarize_replication().lag_milliseconds(), 3000);
  EXPECT_LT(get_newest_point(west.describe_points()).number(), 15);
  cut_sites();
  const int64_t cut_time = get_unix_milliseconds();
  set_source_offset(0h);
  world.run_for(20s);
  for (SimulatedSite* site : {&east, &west}) {
    EXPECT_GE(site->summarize_replication().lag_milliseconds(), 20'000);
    EXPECT_LE(site->summarize_replication().recovery_unix_milliseconds(), cut_time);
  }
  set_sites_cut(false);
  expect_equal_replica(west);
}

TEST_F(RecoveryPointTest, StalledCopyIsNoContact) {
  write_randomly(east, 300);
  ASSERT_TRUE(create_replication(/*interval_seconds=*/1, /*max_bytes_per_second=*/64 * kKiB));
  ASSERT_TRUE(
      poll_until([this] { return east.summarize_replication().report().update_bytes() > 0; }));
  set_sites_cut(true);
  ASSERT_TRUE(wait_for_obstacle(east, "has acknowledged no data"));
  EXPECT_EQ(east.summarize_replication().report().remote_state(),
            proto::ReplicationReport::UNKNOWN);
}

}  // namespace
}  // namespace pairstore::simulation
