// The destination's cluster decides which of its pools get a replica.
#include <gmock/gmock.h>

#include "protocol/host_rules.h"
#include "protocol/manager_record_rules.h"
#include "replication/update_transfer.h"
#include "simulation/replication/replication_fixture.h"

namespace pairstore::simulation {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

class ReplicaPlacementTest : public MovedReplicationTest {
 protected:
  ReplicaPlacementTest() {
    west.pairs[0].config.pairs[0].name = "first";
    west.pairs[1].config.pairs[0].name = "second";
    store_membership(R"({"first": "active", "second": "active"})", {0, 1});
  }

  // As a manager does.
  void store_membership(const std::string& value, std::initializer_list<size_t> pair_indexes) {
    proto::Command command;
    command.mutable_put_manager_record()->set_name(kMembershipRecordName);
    command.mutable_put_manager_record()->set_version(++membership_version_);
    command.mutable_put_manager_record()->set_value(value);
    for (const size_t index : pair_indexes) {
      EXPECT_TRUE(world.run_task(west.pairs[index].administrator->execute_command(command)));
    }
  }
  // Leaves the first pair with the most free space.
  void fill_second_pair() {
    PoolClient& client = *west.pairs[1].administrator;
    const VolumeId volume_id = world.run_task(create_volume(client, "own", kMiB)).value();
    ASSERT_TRUE(world.run_task(write_sectors(client, {volume_id, 0, kMiB / kSectorSize}, 3)));
    world.run_for(6s);
  }
  // Sends the command to the first pair, whatever that has answered to describe.
  Status begin_first_copy(const Principal& principal) {
    proto::ReplicationCommand command;
    proto::ReplicationCommand::BeginUpdate& update = *command.mutable_begin_update();
    update.set_interval_seconds(1);
    update.mutable_point()->set_id(1);
    update.mutable_point()->set_number(1);
    update.mutable_point()->set_unix_milliseconds(1);
    update.add_volumes()->set_name("other");
    update.mutable_volumes(0)->set_uuid(std::string(16, 'x'));
    update.mutable_volumes(0)->set_size_bytes(kMiB);
    return world.run_task(
        execute_replication_command(connect_to_west(principal), "other", command));
  }
  bool has_first_pair_replica() {
    const auto result = world.run_task(
        west.pairs[0].administrator->query_move(make_describe_query(kReplicationName)));
    return !result.value().replication().replications().empty();
  }

 private:
  uint64_t membership_version_ = 0;
};

TEST_F(ReplicaPlacementTest, DrainingPairTakesNoNewReplica) {
  fill_second_pair();
  store_membership(R"({"first": "draining", "second": "active"})", {0, 1});
  start_replication();
  EXPECT_FALSE(has_first_pair_replica());
  const Status status = begin_first_copy(west.export_remote("north"));
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message, HasSubstr("is draining or was removed"));
}

TEST_F(ReplicaPlacementTest, PairThatHasMissedItsRemovalGetsNoReplica) {
  fill_second_pair();
  store_membership(R"({"second": "active"})", {1});
  start_replication();
  EXPECT_FALSE(has_first_pair_replica());
}

TEST_F(ReplicaPlacementTest, CredentialIsRestrictedToItsPairs) {
  const Principal principal = west.export_remote("east");
  proto::Command command;
  proto::HostRecord& host = *command.mutable_access()->mutable_put_host() =
      world.run_task(west.get_client().query_volumes(kHostRecordSelector)).value().hosts(0);
  host.set_version(host.version() + 1);
  host.add_replica_pair_names("second");
  ASSERT_TRUE(west.execute_command(command));
  ASSERT_TRUE(world.run_task(create_volume(west.get_client(), "private", kMiB)));
  const Status status = begin_first_copy(principal);
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message, HasSubstr("--pair"));
  proto::MoveQuery query = make_describe_query("other");
  query.mutable_replication()->mutable_describe()->add_volume_names("private");
  const auto result = world.run_task(connect_to_west(principal).query_move(query));
  EXPECT_EQ(result.value().replication().conflict(), "");
}

TEST_F(ReplicaPlacementTest, ReplicaThatMovesBeyondTheCredentialIsNotCreatedAgain) {
  const Principal principal = west.export_remote("east");
  east.add_remote(west, principal, /*pair_count=*/1);
  write_randomly(east, 100);
  ASSERT_TRUE(create_replication(/*interval_seconds=*/3600));
  expect_equal_replica(west);
  ASSERT_NO_FATAL_FAILURE(complete_move(begin_move_in(west, {"data", "log"}).value()));
  ASSERT_TRUE(wait_for_obstacle(east, "which the credential lacks"));
  east.get_pair().get_owner().kill();
  world.run_for(20s);
  ASSERT_TRUE(wait_for_obstacle(east, "which the credential lacks"));
  EXPECT_FALSE(has_first_pair_replica());

  east.add_remote(west, principal);
  write_randomly(east, 20);
  ASSERT_TRUE(east.demote_volumes());
  ASSERT_TRUE(wait_for_role(east, proto::ReplicationMembership::REPLICA));
  EXPECT_TRUE(west.read_volumes() == history.get_contents());
  EXPECT_FALSE(has_first_pair_replica());
}

// The pool then tells nothing of the replica, as after later moves have displaced its move.
TEST_F(ReplicaPlacementTest, MissingReplicaIsCreatedAgainOnlyIfEveryPairLacksIt) {
  const Principal principal = west.export_remote("east");
  east.add_remote(west, principal, /*pair_count=*/1);
  start_replication();
  cut_sites();
  ASSERT_TRUE(dissolve_replication(west));
  for (const char* name : kReplicatedNames) {
    proto::Command command;
    command.mutable_delete_volume()->set_name(name);
    ASSERT_TRUE(west.execute_command(command));
  }
  set_sites_cut(false);
  ASSERT_TRUE(wait_for_obstacle(east, "may have moved the replica"));
  east.add_remote(west, principal);
  expect_equal_replica(west);
}

}  // namespace
}  // namespace pairstore::simulation
