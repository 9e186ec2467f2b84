// A node returns with a commit that the served history lacks.
#include <gmock/gmock.h>

#include "base/test_hooks.h"
#include "simulation/simulator/stored_records.h"

namespace pairstore::simulation {
namespace {

using std::chrono_literals::operator""s;

// The parameter is journal.sync. The backup has a block of 1s.
class MissingCommitTest : public testing::TestWithParam<bool> {
 public:
  MissingCommitTest() {
    EXPECT_TRUE(cluster.wait_until_healthy());
    volume_id = world.run_task(create_volume(client, "volume", kMiB)).value();
    write_value(1);
    world.run_for(1s);
    for (size_t index = 0; index < kControllerCount; ++index) {
      journal_backups.push_back(get_journal_storage(index).take_snapshot());
    }
    for (size_t index = 0; index < kQuorumShelfCount; ++index) {
      shelf_backups.push_back(cluster.get_shelf(index).get_storage().take_snapshot());
    }
  }

  static ClusterOptions make_options() {
    ClusterOptions options;
    options.config.settings.checkpoint.interval = std::chrono::hours(1);
    options.config.settings.giveback.automatic = false;
    options.config.settings.journal.sync = GetParam();
    return options;
  }

  Storage& get_journal_storage(size_t index) {
    return cluster.get_controller(index).get_machine().get_storage();
  }

  void write_value(uint8_t value) {
    EXPECT_TRUE(
        world.run_task(write_volume(client, volume_id, 0, Bytes(kBlockSize, std::byte{value}))));
  }

  void kill_controllers() {
    for (size_t index = 0; index < kControllerCount; ++index) cluster.get_controller(index).kill();
  }

  void restore_journal(size_t index) {
    get_journal_storage(index).restore_snapshot(journal_backups[index]);
  }

  void restore_shelf(size_t index) {
    cluster.get_shelf(index).kill();
    cluster.get_shelf(index).get_storage().restore_snapshot(shelf_backups[index]);
    cluster.get_shelf(index).start();
  }

  void restart_owner(size_t index) {
    cluster.get_controller(index).kill();
    cluster.get_controller(index).start();
    EXPECT_TRUE(cluster.poll_until([&] { return cluster.find_owner() == index; }));
  }

  void expect_offline_pool(size_t owner_index, const std::string& node_name) {
    const uint64_t& resync_count = get_test_hooks().probe_counts["mirror.resync_accepted"] = 0;
    world.run_for(10s);
    EXPECT_EQ(cluster.find_owner(), std::nullopt);
    EXPECT_THAT(cluster.get_controller(owner_index).get_status().takeover_obstacle(),
                testing::HasSubstr("the pool lacks a committed write: " + node_name));
    EXPECT_EQ(resync_count, 0);
  }

  void expect_recovery_by_command(size_t owner_index) {
    EXPECT_TRUE(world.run_task(cluster.accept_data_loss(owner_index)));
    cluster.get_controller(1 - owner_index).start();
    EXPECT_TRUE(cluster.wait_until_healthy());
    EXPECT_TRUE(world.run_task(cluster.hand_over(owner_index)));
    EXPECT_TRUE(cluster.wait_until_healthy());
    EXPECT_EQ(read_newest_record(cluster).data_generation(), 1);
  }

  SimulatedCluster cluster{make_options()};
  World& world = cluster.get_world();
  PoolClient& client = cluster.add_client("host");
  VolumeId volume_id = 0;
  std::vector<StorageSnapshot> journal_backups;
  std::vector<StorageSnapshot> shelf_backups;
};

class RestoredJournalTest : public MissingCommitTest {
 public:
  void check_restored_journal(size_t index) {
    SimulatedController& other = cluster.get_controller(1 - index);
    write_value(2);
    kill_controllers();
    restore_journal(index);
    ASSERT_TRUE(cluster.start_without_partner(index));
    ASSERT_EQ(cluster.find_owner(), index);
    restart_owner(index);
    other.start();
    expect_offline_pool(index, other.get_name());
    // The evidence outlasts both processes.
    kill_controllers();
    cluster.get_controller(index).start();
    EXPECT_FALSE(world.run_task(cluster.take_over_from_disk_log(index)));
    expect_offline_pool(index, other.get_name());
    expect_recovery_by_command(index);
  }
};

TEST_P(RestoredJournalTest, TheMirrorStopsARestoredOwner) { check_restored_journal(0); }
TEST_P(RestoredJournalTest, TheFormerOwnerStopsARestoredMirror) { check_restored_journal(1); }

// No shelf takes part in the commit, so only the host knows that the backup is old.
TEST_P(RestoredJournalTest, OnlyTheWriterNoticesThatBothJournalsLackItsLastWrite) {
  write_value(2);
  kill_controllers();
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    SimulatedShelf& shelf = cluster.get_shelf(index);
    for (const std::string_view role : {"mailbox", "log"}) {
      SimulatedFile backup(shelf_backups[index].at(shelf.get_disk_path(role)));
      SimulatedFile& file = shelf.get_storage().get_file(shelf.get_disk_path(role));
      EXPECT_TRUE(file.read_bytes(0, file.get_size()) == backup.read_bytes(0, backup.get_size()));
    }
  }
  for (size_t index = 0; index < kControllerCount; ++index) {
    restore_journal(index);
    cluster.get_controller(index).start();
  }
  ASSERT_TRUE(cluster.wait_until_healthy());
  const Result<Bytes> bytes = world.run_task(read_volume(client, volume_id, 0, kBlockSize));
  ASSERT_FALSE(bytes);
  EXPECT_EQ(bytes.error().code, ErrorCode::kDataLoss);
}

class RestoredNodesTest : public MissingCommitTest {
 public:
  void write_after_handovers(size_t lost_handover_count) {
    for (size_t index = 0; index < lost_handover_count; ++index) {
      ASSERT_TRUE(world.run_task(cluster.hand_over(index % kControllerCount)));
      ASSERT_TRUE(cluster.wait_until_healthy());
    }
    write_value(2);
    world.run_for(1s);
  }

  void check_returning_shelf(size_t lost_handover_count) {
    write_after_handovers(lost_handover_count);
    serve_backup_until_shelf_returns();
    EXPECT_EQ(read_stored_record(cluster.get_shelf(2)).epoch(), 1 + lost_handover_count);
    expect_recovery_by_command(0);
  }

  void serve_backup_until_shelf_returns() {
    kill_controllers();
    cluster.get_shelf(2).kill();
    for (const size_t index : {0, 1}) {
      restore_journal(index);
      restore_shelf(index);
      cluster.get_controller(index).start();
    }
    ASSERT_TRUE(cluster.poll_until([&] { return cluster.find_owner() == 0; }));
    world.run_for(5s);
    cluster.get_shelf(2).start();
    expect_offline_pool(0, cluster.get_shelf(2).get_name());
  }

  void check_restored_nodes(size_t lost_handover_count, size_t restart_count) {
    write_after_handovers(lost_handover_count);
    kill_controllers();
    restore_journal(0);
    for (size_t index = 0; index < kQuorumShelfCount; ++index) restore_shelf(index);
    ASSERT_TRUE(cluster.start_without_partner(0));
    for (size_t index = 0; index < restart_count; ++index) {
      const std::string name = fmt::format("later{}", index);
      ASSERT_TRUE(world.run_task(create_volume(cluster.add_client(name), name, kMiB)));
      restart_owner(0);
    }
    ASSERT_EQ(cluster.find_owner(), 0);
    cluster.get_controller(1).start();
    expect_offline_pool(0, cluster.get_controller(1).get_name());
    expect_recovery_by_command(0);
  }
};

TEST_P(RestoredNodesTest, ThePartnerHasALaterRecordOfAnEndedEpoch) { check_restored_nodes(0, 2); }
TEST_P(RestoredNodesTest, ThePartnerHasAHigherEpoch) { check_restored_nodes(6, 0); }
TEST_P(RestoredNodesTest, BothHistoriesHaveTheEpoch) { check_restored_nodes(2, 4); }

TEST_P(RestoredNodesTest, ThePartnerReturnsAfterManyTakeovers) { check_restored_nodes(0, 40); }
TEST_P(RestoredNodesTest, ThePartnerReturnsWithAForgottenEpoch) { check_restored_nodes(4, 40); }

TEST_P(RestoredNodesTest, NodesThatReturnAfterManyTakeoversStopNothing) {
  const auto restart_repeatedly = [this](size_t count) {
    for (size_t index = 0; index < count; ++index) restart_owner(0);
  };
  cluster.get_shelf(2).kill();
  cluster.get_controller(1).kill();
  world.run_for(5s);
  restart_repeatedly(3);
  cluster.get_controller(1).start();
  world.run_for(5s);
  write_value(2);
  world.run_for(1s);
  cluster.get_controller(1).kill();
  world.run_for(5s);
  restart_repeatedly(40);
  EXPECT_LE(read_newest_record(cluster).served_epochs_size(), 34);
  const Epoch epoch = read_newest_record(cluster).epoch();
  cluster.get_shelf(2).start();
  cluster.get_controller(1).start();
  EXPECT_TRUE(cluster.wait_until_healthy());
  EXPECT_EQ(read_newest_record(cluster).epoch(), epoch);
}

TEST_P(RestoredNodesTest, APowerLossHasErasedThePartnersReceipt) {
  Storage& storage = get_journal_storage(1);
  const std::string path = cluster.get_pool().get_pair().controllers[1].directory + "/journal";
  const Bytes old_header = storage.get_file(path).read_bytes(0, kBlockSize);
  write_value(2);
  write_value(3);
  const StorageSnapshot files = storage.take_snapshot();
  cluster.get_controller(0).kill();
  cluster.get_controller(1).power_off();
  storage.restore_snapshot(files);
  storage.get_file(path).overwrite_bytes(0, old_header);
  restore_journal(0);
  for (size_t index = 0; index < kQuorumShelfCount; ++index) restore_shelf(index);
  ASSERT_TRUE(cluster.start_without_partner(0));
  restart_owner(0);
  cluster.get_controller(1).power_on();
  expect_offline_pool(0, cluster.get_controller(1).get_name());
  expect_recovery_by_command(0);
}

TEST_P(RestoredNodesTest, OnlyAShelfHasTheCommit) { check_returning_shelf(0); }
TEST_P(RestoredNodesTest, OnlyAShelfHasAHigherEpoch) { check_returning_shelf(6); }

TEST_P(RestoredNodesTest, TwoShelvesOfDifferentHistoriesElectNoRecord) {
  // Shelf 0 misses the lost history, whose record therefore does not show it to be rolled back.
  cluster.get_shelf(0).kill();
  for (size_t index = 0; index < 6; ++index) {
    world.run_for(5s);
    ASSERT_TRUE(world.run_task(cluster.hand_over(index % kControllerCount)));
  }
  write_value(2);
  world.run_for(1s);
  serve_backup_until_shelf_returns();
  const std::string served_record = read_stored_record(cluster.get_shelf(0)).SerializeAsString();
  cluster.get_shelf(1).kill();
  EXPECT_FALSE(world.run_task(cluster.accept_data_loss(0)));
  EXPECT_TRUE(read_stored_record(cluster.get_shelf(0)).SerializeAsString() == served_record);
  cluster.get_shelf(1).start();
  world.run_for(5s);
  expect_recovery_by_command(0);
}

TEST_P(RestoredNodesTest, OneOldNodeStopsNothing) {
  ASSERT_TRUE(world.run_task(cluster.hand_over(0)));
  write_value(2);
  const Epoch epoch = read_newest_record(cluster).epoch();
  cluster.get_controller(0).kill();
  restore_journal(0);
  cluster.get_controller(0).start();
  world.run_for(5s);
  restore_shelf(1);
  world.run_for(5s);
  EXPECT_TRUE(cluster.wait_until_healthy());
  EXPECT_EQ(read_newest_record(cluster).epoch(), epoch);
}

INSTANTIATE_TEST_SUITE_P(Sync, RestoredJournalTest, testing::Values(false));
INSTANTIATE_TEST_SUITE_P(Sync, RestoredNodesTest, testing::Bool());

}  // namespace
}  // namespace pairstore::simulation
