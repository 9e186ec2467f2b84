// By default, the local logs replace the disk log while the mirror is in sync.
#include "journal/local_log.h"

#include "base/test_hooks.h"
#include "ha/ownership_record.h"
#include "journal/journal_region.h"
#include "manager/admin/pool_creation.h"
#include "shelf/server/shelf_disk.h"
#include "simulation/simulator/stored_records.h"
#include "unit/simulator/scenario.h"

namespace pairstore::simulation {
namespace {

class LocalLogPair {
 public:
  explicit LocalLogPair(Mutation mutation = kNoMutation, uint64_t seed = 1)
      : cluster(make_options(seed)) {
    get_test_hooks().probe_counts.clear();
    get_test_hooks().mutation = mutation;
    EXPECT_TRUE(wait_for_local_logs());
    volume_id_ = world.run_task(create_volume(client_, "volume", kMiB)).value();
    world.run_for(1s);
  }
  LocalLogPair(const LocalLogPair&) = delete;
  LocalLogPair& operator=(const LocalLogPair&) = delete;
  ~LocalLogPair() { get_test_hooks().mutation = kNoMutation; }

  static ClusterOptions make_options(uint64_t seed) {
    ClusterOptions options{.seed = seed};
    options.config.settings.checkpoint.interval = std::chrono::hours(1);
    options.config.settings.giveback.automatic = false;
    options.config.settings.journal = {};
    return options;
  }

  bool uses_local_logs() {
    const proto::MailboxRecord record = read_newest_record(cluster);
    return is_in_sync(record) && has_local_logs(record);
  }

  bool wait_for_local_logs() {
    return cluster.poll_until([this] { return cluster.check_health() && uses_local_logs(); });
  }

  // Returns the longest latency.
  Duration write_blocks(size_t block_count) {
    Duration max_latency{};
    for (; block_count > 0; --block_count) {
      const Bytes block(kBlockSize, static_cast<std::byte>(1 + (data_.size() / kBlockSize % 255)));
      const Duration start_time = world.get_elapsed_time();
      EXPECT_TRUE(world.run_task(write_volume(client_, volume_id_, data_.size(), block)));
      append_bytes(data_, block);
      max_latency = std::max(max_latency, world.get_elapsed_time() - start_time);
    }
    return max_latency;
  }

  // Returns directly after a mailbox write, so that the next one does not follow soon.
  void wait_for_mailbox_write() {
    write_blocks(1);
    const uint64_t version = read_newest_record(cluster).version();
    EXPECT_TRUE(
        cluster.poll_until([&] { return read_newest_record(cluster).version() > version; }));
    world.run_for(5ms);
  }

  // A new owner starts a checkpoint. Returns directly after a shelf has stored its record.
  void checkpoint_whole_journal() {
    const uint64_t previous_lsn = read_newest_record(cluster).checkpoint().lsn();
    EXPECT_TRUE(world.run_task(cluster.hand_over(cluster.find_owner().value())));
    EXPECT_TRUE(world.run_until(
        [&] {
          const proto::MailboxRecord record = read_newest_record(cluster);
          return record.checkpoint().lsn() > previous_lsn &&
                 record.checkpoint().lsn() == record.committed().lsn();
        },
        10s));
    EXPECT_TRUE(uses_local_logs());
  }

  Storage& get_storage(size_t index) {
    return cluster.get_controller(index).get_machine().get_storage();
  }

  // The mapped journal loses every page.
  void cut_power(size_t index) {
    cluster.get_controller(index).power_off();
    get_storage(index).remove_file(get_journal_path(cluster.get_pool(), index));
  }

  void cut_site_power() {
    for (size_t index = 0; index < kControllerCount; ++index) cut_power(index);
    for (size_t index = 0; index < kQuorumShelfCount; ++index) {
      cluster.get_shelf(index).power_off();
      cluster.get_shelf(index).power_on();
    }
  }

  void start_controllers() {
    owner.power_on();
    partner.power_on();
  }

  void set_checkpoints_blocked(bool are_blocked) {
    for (size_t index = 0; index < kQuorumShelfCount; ++index) {
      cluster.get_shelf(index).set_data_write_limit(are_blocked ? 1 : 0);
    }
  }

  // Destroys a sector of the block that the write with this index has stored.
  void damage_log(size_t controller_index, size_t write_index) {
    damage_file(controller_index, get_local_log_path(cluster.get_pool(), controller_index),
                write_index);
  }

  void damage_file(size_t controller_index, const std::string& path, size_t write_index) {
    SimulatedFile& file = get_storage(controller_index).get_file(path);
    const Bytes bytes = file.read_bytes(0, file.get_size());
    const auto block =
        std::ranges::search(bytes, ByteSpan(data_).subspan(write_index * kBlockSize, kBlockSize));
    ASSERT_FALSE(block.empty());
    file.corrupt_bytes(block.begin() - bytes.begin() + kSectorSize, kSectorSize);
  }

  bool wait_for_owner() {
    return cluster.poll_until([this] { return cluster.find_owner().has_value(); }, 10s);
  }

  // Returns the number of acknowledged writes that the served pool lacks.
  size_t count_lost_writes() {
    if (!wait_for_owner()) {
      ADD_FAILURE() << owner.get_status().takeover_obstacle();
      return 0;
    }
    // The writer would refuse a pool that lacks its writes.
    PoolClient& reader = cluster.add_client("reader");
    const Bytes bytes = world.run_task(read_volume(reader, volume_id_, 0, data_.size())).value();
    return (data_.end() - std::ranges::mismatch(data_, bytes).in1) / kBlockSize;
  }

  SimulatedCluster cluster;
  World& world = cluster.get_world();
  SimulatedController& owner = cluster.get_controller(0);
  SimulatedController& partner = cluster.get_controller(1);

 private:
  PoolClient& client_ = cluster.add_client("host");
  VolumeId volume_id_ = 0;
  Bytes data_;
};

TEST(LocalLogTest, NoShelfLogsWhileTheMirrorIsInSync) {
  LocalLogPair pair;
  size_t write_count = 0;
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    pair.cluster.get_shelf(index).get_storage().set_write_observer(
        [&](const std::string& path, uint64_t offset, ByteSpan /*data*/) {
          if (path.ends_with("-log.disk") && offset >= kDiskLabelSize) ++write_count;
        });
  }
  pair.write_blocks(20);
  ASSERT_TRUE(pair.world.run_task(pair.cluster.hand_over(0)));
  pair.write_blocks(20);
  EXPECT_EQ(write_count, 0);
  pair.owner.kill();
  pair.write_blocks(1);
  EXPECT_GT(write_count, 0);
}

size_t count_writes_lost_with_site_power(Mutation mutation) {
  size_t lost_count = 0;
  for (uint64_t seed = 0; seed < kVariantCount; ++seed) {
    LocalLogPair pair(mutation, seed);
    pair.wait_for_mailbox_write();
    for (size_t index = 0; index < kControllerCount; ++index) {
      pair.get_storage(index).get_conditions().latency = {2ms, 3ms};
    }
    pair.write_blocks(3);
    pair.cut_site_power();
    pair.start_controllers();
    lost_count += pair.wait_for_owner() ? pair.count_lost_writes() : 1;
  }
  return lost_count;
}

TEST(MutationTest, APowerLossLosesWritesWithoutTheSyncOfTheLocalLogs) {
  EXPECT_EQ(count_writes_lost_with_site_power(kNoMutation), 0);
  EXPECT_GT(count_writes_lost_with_site_power("local-log-sync"), 0);
  EXPECT_GT(count_writes_lost_with_site_power("local-log-wait"), 0);
}

TEST(LocalLogTest, EitherLogAloneHasEveryWrite) {
  for (size_t index = 0; index < kControllerCount; ++index) {
    LocalLogPair pair;
    pair.write_blocks(10);
    pair.cut_site_power();
    ASSERT_TRUE(pair.cluster.start_without_partner(index));
    EXPECT_EQ(pair.count_lost_writes(), 0);
  }
}

TEST(LocalLogTest, AnEmptyControllerCannotRuleOutANewerWriteAfterAPowerLoss) {
  for (size_t index = 0; index < kControllerCount; ++index) {
    LocalLogPair pair;
    pair.write_blocks(10);
    pair.cut_site_power();
    pair.get_storage(index).remove_all_files();
    pair.start_controllers();
    EXPECT_FALSE(pair.wait_for_owner());
    EXPECT_THAT(pair.cluster.get_controller(1 - index).get_status().takeover_obstacle(),
                testing::HasSubstr("has lost its local log"));
    EXPECT_TRUE(pair.world.run_task(pair.cluster.take_over_from_disk_log(1 - index)));
    EXPECT_EQ(pair.count_lost_writes(), 0);
  }
}

TEST(LocalLogTest, ARecentCopyBesideAnEmptyControllerStaysOfflineUntilTheLossIsAccepted) {
  for (size_t index = 0; index < kControllerCount; ++index) {
    LocalLogPair pair;
    pair.wait_for_mailbox_write();
    const StorageSnapshot copy = pair.get_storage(index).take_snapshot();
    pair.write_blocks(1);
    pair.cut_site_power();
    pair.get_storage(index).restore_snapshot(copy);
    pair.get_storage(1 - index).remove_all_files();
    pair.start_controllers();
    EXPECT_FALSE(pair.wait_for_owner());
    EXPECT_TRUE(is_waiting_for_absent_node(pair.cluster.get_controller(index)));

    // The copy has no gap, but hosts must learn of the lost write.
    ASSERT_TRUE(pair.world.run_task(pair.cluster.accept_data_loss(index)));
    EXPECT_EQ(pair.count_lost_writes(), 1);
    EXPECT_EQ(read_newest_record(pair.cluster).data_generation(), 1);
  }
}

TEST(LocalLogTest, AcceptingALossThatCannotHaveOccurredKeepsTheHostsAttached) {
  LocalLogPair pair;
  pair.write_blocks(10);
  ASSERT_TRUE(pair.world.run_task(pair.cluster.accept_data_loss(1)));
  EXPECT_EQ(pair.cluster.find_owner(), 1);
  pair.write_blocks(1);
  EXPECT_EQ(read_newest_record(pair.cluster).data_generation(), 0);
}

TEST(LocalLogTest, TwoDestroyedDevicesLeaveThePoolOffline) {
  LocalLogPair pair;
  pair.write_blocks(1);
  pair.cut_site_power();
  for (size_t index = 0; index < kControllerCount; ++index) {
    pair.get_storage(index).remove_all_files();
  }
  pair.start_controllers();
  EXPECT_FALSE(pair.wait_for_owner());
  EXPECT_FALSE(pair.world.run_task(pair.cluster.take_over_from_disk_log(0)));
  EXPECT_THAT(pair.owner.get_status().takeover_obstacle(),
              testing::HasSubstr("--accept-data-loss"));
}

// The writes before the cut are only in the local logs, and those after it only in the disk log.
TEST(LocalLogTest, AStaleMirrorTakesOverByItself) {
  for (const bool has_lost_power : {false, true}) {
    LocalLogPair pair;
    pair.write_blocks(10);
    pair.set_checkpoints_blocked(true);
    pair.cluster.set_pair_link_cut(true);
    pair.write_blocks(10);
    ASSERT_TRUE(has_local_logs(read_newest_record(pair.cluster)));
    pair.owner.power_off();
    if (has_lost_power) {
      pair.cut_power(1);
      pair.partner.power_on();
    }
    pair.set_checkpoints_blocked(false);
    EXPECT_EQ(pair.count_lost_writes(), 0);
  }
}

TEST(LocalLogTest, ASurvivorRecoversAloneFromAPowerLossAtEachStepOfItsTakeover) {
  for (const std::string_view probe :
       {"takeover.reserved", "takeover.record_written", "takeover.serving", "checkpoint.written",
        "local_log.released"}) {
    LocalLogPair pair;
    pair.write_blocks(10);
    const uint64_t& count = get_test_hooks().probe_counts[probe] = 0;
    pair.owner.power_off();
    ASSERT_TRUE(pair.world.run_until([&] { return count > 0; }, 10s)) << probe;
    pair.cut_site_power();
    ASSERT_TRUE(pair.cluster.start_without_partner(1)) << probe;
    EXPECT_EQ(pair.count_lost_writes(), 0) << probe;
  }
}

TEST(LocalLogTest, ASurvivorNeedsNoLocalLogAfterItsFirstCheckpoint) {
  LocalLogPair pair;
  pair.write_blocks(10);
  pair.owner.power_off();
  pair.write_blocks(10);
  ASSERT_TRUE(pair.cluster.poll_until(
      [&] { return read_newest_record(pair.cluster).is_disk_log_complete(); }, 1s));
  pair.write_blocks(10);
  pair.partner.power_off();
  pair.get_storage(1).remove_all_files();
  pair.partner.power_on();
  EXPECT_EQ(pair.count_lost_writes(), 0);
}

TEST(LocalLogTest, LogsWithDifferentDamagedRecordsCompleteEachOther) {
  LocalLogPair pair;
  pair.write_blocks(10);
  pair.world.run_for(1s);
  pair.cut_site_power();
  pair.damage_log(0, 2);
  pair.damage_log(1, 4);
  pair.damage_log(0, 6);
  pair.start_controllers();
  EXPECT_EQ(pair.count_lost_writes(), 0);
}

// The mailbox does not cover the writes yet.
TEST(LocalLogTest, TheHeaderShowsThatADamagedRecordWasCommitted) {
  LocalLogPair pair;
  pair.wait_for_mailbox_write();
  for (size_t count = 0; count < 4; ++count) {
    pair.write_blocks(1);
    pair.world.run_for(11ms);
  }
  pair.cut_site_power();
  for (size_t index = 0; index < kControllerCount; ++index) pair.damage_log(index, 1);
  pair.start_controllers();
  EXPECT_FALSE(pair.wait_for_owner());
  EXPECT_THAT(pair.owner.get_status().takeover_obstacle(), testing::HasSubstr("is damaged at LSN"));
}

// No later request or heartbeat starts the header's write.
TEST(LocalLogTest, TheHeaderHasTheLastCommitOfAQuietPoolAfter10Milliseconds) {
  LocalLogPair pair;
  pair.wait_for_mailbox_write();
  pair.write_blocks(2);
  pair.world.run_for(11ms);
  pair.cut_site_power();
  for (size_t index = 0; index < kControllerCount; ++index) pair.damage_log(index, 2);
  pair.start_controllers();
  EXPECT_FALSE(pair.wait_for_owner());
  EXPECT_THAT(pair.owner.get_status().takeover_obstacle(), testing::HasSubstr("is damaged at LSN"));
}

// The mailbox has no position after the checkpoint that the copies could be seen to lack.
TEST(LocalLogTest, ACopyFromBeforeTheCheckpointDoesNotTakeThePoolAfterABoot) {
  for (const std::vector<size_t>& restored_indexes :
       std::vector<std::vector<size_t>>{{0}, {1}, {0, 1}}) {
    LocalLogPair pair;
    const std::array copies{pair.get_storage(0).take_snapshot(),
                            pair.get_storage(1).take_snapshot()};
    pair.write_blocks(10);
    pair.checkpoint_whole_journal();
    pair.world.run_for(1s);
    pair.write_blocks(1);
    pair.cut_site_power();
    const proto::MailboxRecord record = read_newest_record(pair.cluster);
    ASSERT_EQ(record.committed().lsn(), record.checkpoint().lsn());
    for (const size_t index : restored_indexes) {
      pair.get_storage(index).restore_snapshot(copies.at(index));
    }
    pair.start_controllers();
    if (restored_indexes.size() == 1) {
      EXPECT_EQ(pair.count_lost_writes(), 0);
      continue;
    }
    EXPECT_FALSE(pair.wait_for_owner());
    EXPECT_FALSE(pair.world.run_task(pair.cluster.take_over_from_disk_log(0)));
    EXPECT_THAT(pair.owner.get_status().takeover_obstacle(),
                testing::HasSubstr("before the checkpoint"));
  }
}

TEST(LocalLogTest, ALogWhoseHeaderLagsBehindTheCheckpointIsNoOldCopy) {
  for (size_t index = 0; index < kControllerCount; ++index) {
    LocalLogPair pair;
    const std::string path = get_local_log_path(pair.cluster.get_pool(), index);
    const Bytes header = pair.get_storage(index).get_file(path).read_bytes(0, kBlockSize);
    pair.write_blocks(10);
    pair.checkpoint_whole_journal();
    pair.world.run_for(1s);
    pair.cut_site_power();
    pair.get_storage(index).get_file(path).overwrite_bytes(0, header);
    ASSERT_TRUE(pair.cluster.start_without_partner(index));
    EXPECT_EQ(pair.count_lost_writes(), 0);
  }
}

TEST(LocalLogTest, ARecreatedPoolIgnoresTheCommittedPositionOfItsPredecessor) {
  LocalLogPair pair;
  pair.write_blocks(100);
  pair.world.run_for(1s);
  for (size_t index = 0; index < kControllerCount; ++index) pair.cut_power(index);
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    pair.cluster.get_shelf(index).power_off();
    pair.cluster.get_shelf(index).get_storage().remove_all_files();
    pair.cluster.get_shelf(index).power_on();
  }
  pair.start_controllers();
  pair.world.run_for(5s);
  ASSERT_TRUE(
      pair.world.run_task(create_pool(pair.cluster.get_operator_process(), pair.cluster.get_pool(),
                                      /*is_new_cluster=*/false, 5s)));
  ASSERT_TRUE(pair.wait_for_local_logs());
  pair.cut_site_power();
  pair.start_controllers();
  EXPECT_TRUE(pair.wait_for_owner()) << pair.owner.get_status().takeover_obstacle();
}

TEST(LocalLogTest, ATakeoverKeepsAnAbsentShelfExcluded) {
  LocalLogPair pair;
  pair.cluster.get_shelf(2).power_off();
  pair.world.run_for(5s);
  pair.write_blocks(10);
  pair.world.run_for(1s);
  const uint64_t& count = get_test_hooks().probe_counts["takeover.serving"] = 0;
  pair.cut_power(0);
  ASSERT_TRUE(pair.world.run_until([&] { return count > 0; }, 10s));
  pair.world.run_for(20ms);
  pair.cut_power(1);
  EXPECT_EQ(read_newest_record(pair.cluster).excluded_log_shelf_mask(), 1U << 2U);
  pair.start_controllers();
  EXPECT_EQ(pair.count_lost_writes(), 0);
}

// Returns the writes that are lost if the mirror's files are from before the last one, and the
// owner reaches only one shelf after it has read the mailbox.
size_t count_writes_lost_with_old_mirror(Mutation mutation) {
  LocalLogPair pair(mutation);
  pair.wait_for_mailbox_write();
  const StorageSnapshot files = pair.get_storage(1).take_snapshot();
  pair.write_blocks(1);
  pair.cut_site_power();
  pair.get_storage(1).restore_snapshot(files);
  pair.owner.power_on();
  pair.world.run_for(2s);
  for (const size_t index : {0, 1}) {
    pair.world.get_network().set_two_way_cut(pair.owner.get_machine(),
                                             pair.cluster.get_shelf(index).get_machine(), true);
  }
  pair.world.run_for(5s);
  pair.partner.power_on();
  return pair.count_lost_writes();
}

TEST(MutationTest, AnOldLocalLogLosesWritesWithoutTheComparison) {
  EXPECT_EQ(count_writes_lost_with_old_mirror(kNoMutation), 0);
  EXPECT_EQ(count_writes_lost_with_old_mirror("local-log-comparison"), 1);
}

// The machines do not reboot, so the copies have current journal IDs.
TEST(LocalLogTest, TheLogsCompleteJournalsThatWereRestoredFromACopy) {
  for (const bool has_checkpoint : {false, true}) {
    LocalLogPair pair;
    pair.wait_for_mailbox_write();
    std::array<Bytes, kControllerCount> copies;
    const auto get_journal = [&](size_t index) -> SimulatedFile& {
      return pair.get_storage(index).get_file(get_journal_path(pair.cluster.get_pool(), index));
    };
    for (size_t index = 0; index < kControllerCount; ++index) {
      copies.at(index) = get_journal(index).read_bytes(0, get_journal(index).get_size());
    }
    pair.write_blocks(has_checkpoint ? 200 : 1);
    EXPECT_EQ(read_newest_record(pair.cluster).checkpoint().lsn() > 10, has_checkpoint);
    for (size_t index = 0; index < kControllerCount; ++index) {
      pair.cluster.get_controller(index).kill();
      get_journal(index).overwrite_bytes(0, copies.at(index));
    }
    pair.cluster.get_controller(0).start();
    pair.cluster.get_controller(1).start();
    EXPECT_EQ(pair.count_lost_writes(), 0);
  }
}

TEST(LocalLogTest, ASurvivorRepairsItsJournalFromItsLog) {
  LocalLogPair pair;
  pair.set_checkpoints_blocked(true);
  pair.write_blocks(4);
  pair.damage_file(1, get_journal_path(pair.cluster.get_pool(), 1), /*write_index=*/2);
  pair.cut_power(0);
  EXPECT_EQ(pair.count_lost_writes(), 0);
  EXPECT_EQ(get_test_hooks().probe_counts["journal.damage_repaired"], 1);
}

class FaultyLocalLogTest : public testing::TestWithParam<std::tuple<size_t, std::string_view>> {};

TEST_P(FaultyLocalLogTest, TheShelvesLogUntilItHasRecovered) {
  const auto [index, fault] = GetParam();
  LocalLogPair pair;
  Storage& storage = pair.get_storage(index);
  if (fault == "failing") {
    storage.get_conditions() = {.write_failure_probability = 1, .failing_path_substring = ".log"};
  }
  if (fault == "slow") storage.get_conditions().latency = {20ms, 20ms};
  storage.set_stalled(fault == "stalled");
  EXPECT_LT(pair.write_blocks(100), 600ms);
  for (size_t count = 0; count < 60; ++count) {
    pair.world.run_for(1s);
    EXPECT_LT(pair.write_blocks(1), 5ms);
    EXPECT_FALSE(pair.uses_local_logs());
  }
  EXPECT_TRUE(pair.cluster.check_health());
  EXPECT_THAT(
      pair.owner.get_status().local_log_obstacle(),
      testing::HasSubstr("the local log of " + pair.cluster.get_controller(index).get_name()));

  storage.get_conditions() = {};
  storage.set_stalled(false);
  pair.world.run_for(1s);
  pair.write_blocks(50);
  ASSERT_TRUE(pair.wait_for_local_logs());
  pair.write_blocks(1);
  pair.cut_site_power();
  ASSERT_TRUE(pair.cluster.start_without_partner(index));
  EXPECT_EQ(pair.count_lost_writes(), 0);
}

INSTANTIATE_TEST_SUITE_P(Faults, FaultyLocalLogTest,
                         testing::Combine(testing::Values(0, 1),
                                          testing::Values("failing", "slow", "stalled")));

// For example, one device or hypervisor is behind all nodes.
TEST(LocalLogTest, TheMirrorStaysIfTheShelvesSlowDownToo) {
  LocalLogPair pair;
  const auto set_latency = [&](Duration latency) {
    for (size_t index = 0; index < kControllerCount; ++index) {
      pair.get_storage(index).get_conditions().latency = {latency, latency};
    }
    for (size_t index = 0; index < kQuorumShelfCount; ++index) {
      pair.cluster.get_shelf(index).get_storage().get_conditions().latency = {latency, latency};
    }
  };
  set_latency(20ms);
  pair.write_blocks(150);
  set_latency(500ms);
  pair.write_blocks(5);
  EXPECT_EQ(get_test_hooks().probe_counts["mirror.lost"], 0);
  EXPECT_TRUE(pair.uses_local_logs());
}

TEST(LocalLogTest, APoolKeepsTheLocationWithWhichItWasCreated) {
  ClusterOptions options = LocalLogPair::make_options(1);
  options.config.settings.journal.log = LogLocation::kShelves;
  SimulatedCluster cluster(options);
  ASSERT_TRUE(cluster.wait_until_healthy());
  for (const LogLocation location :
       {LogLocation::kAuto, LogLocation::kControllers, LogLocation::kAuto}) {
    cluster.set_log_location(location);
    for (size_t index = 0; index < kControllerCount; ++index) {
      cluster.get_controller(index).power_off();
      cluster.get_controller(index).power_on();
      ASSERT_TRUE(cluster.wait_until_healthy());
    }
    cluster.get_world().run_for(2s);
    EXPECT_EQ(has_local_logs(read_newest_record(cluster)), location == LogLocation::kControllers);
  }
}

TEST(LocalLogTest, AChangedSettingStillRecoversFromTheLocalLogs) {
  LocalLogPair pair;
  pair.write_blocks(10);
  pair.cut_site_power();
  pair.owner.toggle_log_location();
  pair.partner.toggle_log_location();
  pair.start_controllers();
  EXPECT_EQ(pair.count_lost_writes(), 0);
  ASSERT_TRUE(pair.cluster.wait_until_healthy());
  EXPECT_TRUE(read_newest_record(pair.cluster).is_disk_log_complete());
}

}  // namespace
}  // namespace pairstore::simulation
