// The log threads, which send the journal to the mirror, the log disks and the local log.
#include "base/test_hooks.h"
#include "config/thread_plan.h"
#include "ha/ownership_record.h"
#include "journal/journal_region.h"
#include "shelf/server/shelf_disk.h"
#include "simulation/simulator/stored_records.h"
#include "unit/simulator/scenario.h"

namespace pairstore::simulation {
namespace {

constexpr uint32_t kLogThreadCoreCount = 8;
constexpr uint32_t kSecondaryMirrorCoreCount = 12;
constexpr size_t kThreadedWriteSize = 64 * kKiB;

enum class LogThreadRole : uint8_t { kLogs, kMirror, kSecondaryMirror };

// The log threads start after the store's worker, the front ends, the acceptor and the encoders.
void stall_log_thread(SimulatedCluster& cluster, size_t controller_index, LogThreadRole role,
                      Duration duration, uint32_t core_count = kLogThreadCoreCount) {
  const ThreadPlan plan = plan_threads(cluster.get_pool(), core_count);
  ASSERT_EQ(plan.log_count, core_count == kLogThreadCoreCount ? 2 : 3);
  cluster.get_controller(controller_index)
      .get_process()
      .stall_worker(2 + plan.reader_count + plan.encoder_count + std::to_underlying(role),
                    duration);
}

class ThreadedLogPair {
 public:
  explicit ThreadedLogPair(LogLocation location, uint64_t journal_size_bytes = 0,
                           uint32_t core_count = kLogThreadCoreCount)
      : cluster(make_options(location, journal_size_bytes, core_count)) {
    EXPECT_TRUE(cluster.poll_until([&] {
      return cluster.check_health() &&
             has_local_logs(read_newest_record(cluster)) == (location == LogLocation::kControllers);
    }));
    volume_id_ = world.run_task(create_volume(client_, "volume", kMiB)).value();
    world.run_for(1s);
    world.get_thread_conditions().preemption_probability = 0;
    get_test_hooks().probe_counts.clear();
  }

  // A journal_size_bytes of 0 selects the simulator's default.
  static ClusterOptions make_options(LogLocation location, uint64_t journal_size_bytes,
                                     uint32_t core_count) {
    ClusterOptions options{.core_count = core_count};
    if (journal_size_bytes != 0) options.config.pairs[0].journal_size_bytes = journal_size_bytes;
    options.config.settings.checkpoint.interval = std::chrono::hours(1);
    options.config.settings.giveback.automatic = false;
    options.config.settings.journal.sync = true;
    options.config.settings.journal.log = location;
    return options;
  }

  // Appends to the earlier writes.
  Task<Status> start_write(size_t size = kThreadedWriteSize) {
    Bytes bytes(size);
    for (std::byte& value : bytes)
      value = static_cast<std::byte>(world.get_random().draw_below(256));
    append_bytes(data, bytes);
    return write_volume(client_, volume_id_, data.size() - size, std::move(bytes));
  }
  bool write_data(size_t size = kThreadedWriteSize) {
    return world.run_task(start_write(size)).has_value();
  }

  bool is_data_correct() {
    return world.run_task(read_volume(client_, volume_id_, 0, data.size())) == data;
  }

  Bytes read_ring(size_t controller_index) {
    SimulatedFile& file = cluster.get_controller(controller_index)
                              .get_machine()
                              .get_storage()
                              .get_file(get_journal_path(cluster.get_pool(), controller_index));
    return file.read_bytes(kBlockSize, file.get_size() - kBlockSize);
  }

  // Returns the offset of the last write's last sector in the owner's ring.
  uint64_t find_last_sector() {
    const Bytes ring = read_ring(0);
    const auto match = std::ranges::search(ring, ByteSpan(data).last(kSectorSize));
    EXPECT_FALSE(match.empty());
    return match.begin() - ring.begin();
  }

  // The mapped journals lose every page.
  void cut_site_power() {
    for (size_t index = 0; index < kControllerCount; ++index) {
      SimulatedController& controller = cluster.get_controller(index);
      controller.power_off();
      controller.get_machine().get_storage().remove_file(
          get_journal_path(cluster.get_pool(), index));
    }
    for (size_t index = 0; index < kQuorumShelfCount; ++index) cluster.get_shelf(index).power_off();
  }

  void restore_site_power() {
    for (size_t index = 0; index < kQuorumShelfCount; ++index) cluster.get_shelf(index).power_on();
    for (size_t index = 0; index < kControllerCount; ++index)
      cluster.get_controller(index).power_on();
  }

  static uint64_t count_probe(std::string_view name) { return get_test_hooks().probe_counts[name]; }

  SimulatedCluster cluster;
  World& world = cluster.get_world();
  Bytes data;

 private:
  PoolClient& client_ = cluster.add_client("host");
  VolumeId volume_id_ = 0;
};

class LogThreadTest : public testing::TestWithParam<LogLocation>, public ThreadedLogPair {
 public:
  LogThreadTest() : ThreadedLogPair(GetParam()) {}

  static uint64_t count_threaded_log_writes() {
    return count_probe(GetParam() == LogLocation::kControllers ? "log_thread.wrote_local_log"
                                                               : "log_thread.sent_to_shelves");
  }
};

INSTANTIATE_TEST_SUITE_P(Logs, LogThreadTest,
                         testing::Values(LogLocation::kShelves, LogLocation::kControllers),
                         [](const auto& info) {
                           return info.param == LogLocation::kShelves ? "Shelves" : "Controllers";
                         });

TEST_P(LogThreadTest, OnlyABacklogMovesTheWorkToTheThreads) {
  for (size_t index = 0; index < 10; ++index) ASSERT_TRUE(write_data(2 * kBlockSize));
  EXPECT_EQ(count_threaded_log_writes(), 0);
  EXPECT_EQ(count_probe("log_thread.mirror_moved_to_thread"), 0);

  ASSERT_TRUE(write_data());
  EXPECT_GT(count_threaded_log_writes(), 0);
  EXPECT_EQ(count_probe("log_thread.mirror_moved_to_thread"), 1);

  world.run_for(1s);
  EXPECT_EQ(count_probe("log_thread.mirror_moved_to_loop"), 1);
  const uint64_t threaded_count = count_threaded_log_writes();
  ASSERT_TRUE(write_data(2 * kBlockSize));
  EXPECT_EQ(count_threaded_log_writes(), threaded_count);
  EXPECT_EQ(count_probe("mirror.lost"), 0);
  EXPECT_TRUE(is_data_correct());
}

TEST_P(LogThreadTest, ACommitWaitsForEachStalledThread) {
  for (const LogThreadRole role : {LogThreadRole::kLogs, LogThreadRole::kMirror}) {
    ASSERT_TRUE(write_data());
    stall_log_thread(cluster, 0, role, 30ms);
    Task<Status> write = start_write();
    world.run_for(25ms);
    EXPECT_TRUE(write.is_running());
    EXPECT_TRUE(world.run_task(std::move(write)));
  }
  EXPECT_EQ(count_probe("mirror.lost"), 0);
  // The mirror has received no padding before its parity was stored.
  EXPECT_TRUE(read_ring(0) == read_ring(1));
}

TEST_P(LogThreadTest, WritesOfTheThreadsSurviveAPowerLoss) {
  for (size_t index = 0; index < 5; ++index) ASSERT_TRUE(write_data());
  ASSERT_TRUE(write_data(kSectorSize));
  EXPECT_GE(count_threaded_log_writes(), 6);
  cut_site_power();
  restore_site_power();
  EXPECT_TRUE(is_data_correct());
}

TEST_P(LogThreadTest, ARecordThatIsDamagedBeforeTheThreadReadsItIsNotLogged) {
  ASSERT_TRUE(write_data());
  stall_log_thread(cluster, 0, LogThreadRole::kLogs, 10ms);
  Task<Status> write = start_write();
  world.run_for(5ms);
  flip_journal_bit(cluster, 0, find_last_sector(), 0);
  EXPECT_TRUE(world.run_task(std::move(write)));
  EXPECT_GT(count_probe("disk_log.meets_damage") + count_probe("local_log.meets_damage"), 0);
  cut_site_power();
  restore_site_power();
  EXPECT_TRUE(is_data_correct());
}

TEST_P(LogThreadTest, ThePartnerTakesOverFromAnOwnerWithQueuedWork) {
  ASSERT_TRUE(write_data());
  for (const LogThreadRole role : {LogThreadRole::kLogs, LogThreadRole::kMirror}) {
    stall_log_thread(cluster, 0, role, std::chrono::hours(1));
  }
  Task<Status> write = start_write();
  world.run_for(5ms);
  cluster.get_controller(0).kill();
  EXPECT_TRUE(world.run_task(std::move(write)));
  EXPECT_TRUE(write_data());
  EXPECT_TRUE(is_data_correct());
}

TEST_P(LogThreadTest, CheckpointsFreeNothingThatAStalledMirrorThreadStillSends) {
  ASSERT_TRUE(write_data());
  stall_log_thread(cluster, 0, LogThreadRole::kMirror, std::chrono::hours(1));
  ASSERT_TRUE(write_data());
  EXPECT_EQ(count_probe("mirror.lost"), 1);
  EXPECT_TRUE(cluster.poll_until([] { return count_probe("checkpoint.committed") > 0; }));
  stall_log_thread(cluster, 0, LogThreadRole::kMirror, 0s);
  EXPECT_TRUE(is_data_correct());
}

class ReceivingThreadTest : public testing::Test, public ThreadedLogPair {
 public:
  ReceivingThreadTest() : ThreadedLogPair(LogLocation::kControllers) {
    // The owner's connection moves at the first write.
    while (count_probe("log_thread.mirror_moved_to_thread") < kControllerCount &&
           data.size() < kMiB - kThreadedWriteSize) {
      EXPECT_TRUE(write_data(data.empty() ? kThreadedWriteSize : 3 * kBlockSize));
    }
    EXPECT_EQ(count_probe("log_thread.mirror_moved_to_thread"), kControllerCount);
  }
};

TEST_F(ReceivingThreadTest, ACommitWaitsForThePartnersThreadUntilTheLoadHasEnded) {
  stall_log_thread(cluster, 1, LogThreadRole::kMirror, 30ms);
  Task<Status> write = start_write(kSectorSize);
  world.run_for(25ms);
  EXPECT_TRUE(write.is_running());
  EXPECT_TRUE(world.run_task(std::move(write)));

  world.run_for(1s);
  stall_log_thread(cluster, 1, LogThreadRole::kMirror, std::chrono::hours(1));
  EXPECT_TRUE(write_data(kSectorSize));
  EXPECT_EQ(count_probe("mirror.lost"), 0);
  EXPECT_TRUE(read_ring(0) == read_ring(1));
}

TEST_F(ReceivingThreadTest, FramesThatTheThreadReceivesAfterATakeoverAreDropped) {
  stall_log_thread(cluster, 1, LogThreadRole::kMirror, 100ms);
  Task<Status> write = start_write(kSectorSize);
  world.run_for(5ms);
  cluster.get_controller(0).kill();
  EXPECT_TRUE(world.run_task(std::move(write)));
  world.run_for(1s);
  EXPECT_TRUE(is_data_correct());
}

TEST_F(ReceivingThreadTest, TheThreadStoresLargeAppendsInTheRing) {
  ASSERT_TRUE(write_data());
  EXPECT_GT(count_probe("log_thread.stored_append"), 0);
  EXPECT_TRUE(read_ring(0) == read_ring(1));
  cluster.get_controller(0).power_off();
  EXPECT_TRUE(is_data_correct());
}

class SecondaryMirrorTest : public testing::Test, public ThreadedLogPair {
 public:
  SecondaryMirrorTest() : ThreadedLogPair(LogLocation::kControllers, 0, kSecondaryMirrorCoreCount) {
    // The first backlog opens the connection.
    for (size_t round = 0; round < 2; ++round) {
      start_backlog();
      finish_writes();
    }
    EXPECT_GT(count_probe("mirror.sent_on_secondary"), 0);
    data.clear();
  }

  // Of the owner.
  void stall_thread(LogThreadRole role, Duration duration) {
    stall_log_thread(cluster, 0, role, duration, kSecondaryMirrorCoreCount);
  }

  // The owner's mirror thread is stalled for 10 ms more after the return.
  void start_backlog() {
    EXPECT_TRUE(write_data());
    stall_thread(LogThreadRole::kMirror, 20ms);
    for (size_t index = 0; index < 5; ++index) {
      writes.push_back(start_write());
      world.run_for(2ms);
    }
  }

  void finish_writes() {
    for (Task<Status>& write : std::exchange(writes, {})) {
      EXPECT_TRUE(world.run_task(std::move(write)));
    }
  }

  std::vector<Task<Status>> writes;
};

TEST_F(SecondaryMirrorTest, ACommitWaitsForItsStalledThread) {
  stall_thread(LogThreadRole::kSecondaryMirror, 60ms);
  start_backlog();
  world.run_for(30ms);
  EXPECT_FALSE(writes.front().is_running());
  EXPECT_TRUE(writes.back().is_running());
  finish_writes();
  EXPECT_EQ(count_probe("mirror.lost"), 0);
  EXPECT_TRUE(read_ring(0) == read_ring(1));
  cluster.get_controller(0).power_off();
  EXPECT_TRUE(is_data_correct());
}

TEST_F(SecondaryMirrorTest, AHungThreadCostsOnlyTheMirror) {
  stall_thread(LogThreadRole::kSecondaryMirror, std::chrono::hours(1));
  start_backlog();
  finish_writes();
  EXPECT_EQ(count_probe("mirror.lost"), 1);
  stall_thread(LogThreadRole::kSecondaryMirror, 0s);
  ASSERT_TRUE(cluster.poll_until([this] { return cluster.check_health().has_value(); }));
  cluster.get_controller(0).power_off();
  EXPECT_TRUE(is_data_correct());
}

TEST_F(SecondaryMirrorTest, ATakeoverDiscardsAppendsThatHaveOvertakenLostOnes) {
  start_backlog();
  cluster.get_controller(0).kill();
  finish_writes();
  EXPECT_EQ(count_probe("mirror.stored_appends_discarded"), 1);
  EXPECT_TRUE(is_data_correct());
  cut_site_power();
  restore_site_power();
  EXPECT_TRUE(is_data_correct());
}

// Without journal.sync, only the two journals have the records from before the mirror's loss.
TEST(ThreadedResyncTest, NoThreadStoresAmongTheCommittedRecords) {
  constexpr uint64_t kWriteSize = 128 * kKiB;
  const Bytes data(kWriteSize, std::byte{7});
  ClusterOptions options =
      ThreadedLogPair::make_options(LogLocation::kShelves, 64 * kMiB, kSecondaryMirrorCoreCount);
  options.config.settings.journal.sync = false;
  SimulatedCluster cluster(options);
  World& world = cluster.get_world();
  ASSERT_TRUE(cluster.poll_until([&] { return cluster.check_health().has_value(); }));
  PoolClient& client = cluster.add_client("host");
  const VolumeId volume_id = world.run_task(create_volume(client, "volume", kWriteSize)).value();
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    cluster.get_shelf(index).set_data_write_limit(1);
  }
  for (int count = 0; count < 160; ++count) {
    ASSERT_TRUE(world.run_task(write_volume(client, volume_id, 0, data)));
  }
  cluster.set_pair_link_cut(true);
  ASSERT_TRUE(cluster.poll_until([&] { return !is_in_sync(read_newest_record(cluster)); }));
  get_test_hooks().probe_counts.clear();
  cluster.set_pair_link_cut(false);

  // The end of a resync erases the header at the head if a thread has stored anything beyond it.
  ASSERT_TRUE(cluster.poll_until([&] { return is_in_sync(read_newest_record(cluster)); }));
  EXPECT_EQ(ThreadedLogPair::count_probe("log_thread.stored_append"), 0);
}

TEST(OverlappingGroupTest, SmallGroupsMoveToTheLogThreadWhileMostOfThemOverlap) {
  ThreadedLogPair pair(LogLocation::kShelves, 32 * kMiB);
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    pair.cluster.get_shelf(index).get_storage().get_conditions().latency = {1ms, 1ms};
  }
  std::vector<Task<Status>> writes;
  for (size_t index = 0; index < 40; ++index) {
    writes.push_back(pair.start_write(kSectorSize));
    pair.world.run_for(std::chrono::microseconds(600));
  }
  for (Task<Status>& write : writes) EXPECT_TRUE(pair.world.run_task(std::move(write)));
  EXPECT_GT(ThreadedLogPair::count_probe("log_thread.sent_to_shelves"), 0);
  EXPECT_TRUE(pair.is_data_correct());
}

class PipelinedGroupTest : public testing::Test, public ThreadedLogPair {
 public:
  PipelinedGroupTest() : ThreadedLogPair(LogLocation::kShelves) {}

  void set_shelves_stalled(bool is_stalled) {
    for (size_t index = 0; index < kQuorumShelfCount; ++index) {
      cluster.get_shelf(index).get_storage().set_stalled(is_stalled);
    }
  }

  // Each write is a group, and none is durable when the last one ends. Returns an offset in the
  // first.
  uint64_t write_concurrent_groups() {
    constexpr size_t kGroupCount = 6;
    set_shelves_stalled(true);
    std::vector<Task<Status>> writes;
    uint64_t first_offset = 0;
    for (size_t index = 0; index < kGroupCount; ++index) {
      writes.push_back(start_write());
      world.run_for(1ms);
      if (index == 0) first_offset = find_last_sector();
    }
    EXPECT_EQ(count_probe("forwarding.write_sent"), kGroupCount);
    set_shelves_stalled(false);
    for (Task<Status>& write : writes) EXPECT_TRUE(world.run_task(std::move(write)));
    return first_offset;
  }

  // As if the blocks before offset had not been written when the power failed.
  void tear_log_disks(uint64_t offset) {
    for (size_t index = 0; index < kQuorumShelfCount; ++index) {
      SimulatedShelf& shelf = cluster.get_shelf(index);
      shelf.get_storage()
          .get_file(shelf.get_disk_path("log"))
          .overwrite_bytes(kDiskLabelSize + align_down(offset, kBlockSize) - (4 * kBlockSize),
                           Bytes(4 * kBlockSize, std::byte{0}));
    }
  }

  bool wait_for_owner() {
    return cluster.poll_until([this] { return cluster.find_owner().has_value(); }, 5s);
  }
};

TEST_F(PipelinedGroupTest, ATornGroupIsNoDamageHoweverManyWereOutstandingWithIt) {
  const uint64_t offset = write_concurrent_groups();
  cut_site_power();
  tear_log_disks(offset);
  restore_site_power();
  EXPECT_TRUE(wait_for_owner());
  EXPECT_GT(count_probe("recovery.torn_tail"), 0);
}

TEST_F(PipelinedGroupTest, ALaterGroupShowsThatAllOfThemWereDurable) {
  const uint64_t offset = write_concurrent_groups();
  ASSERT_TRUE(write_data());
  cut_site_power();
  tear_log_disks(offset);
  restore_site_power();
  EXPECT_FALSE(wait_for_owner());
  EXPECT_GT(count_probe("recovery.log_damaged"), 0);
}

// In a ring of this size, one large write is no backlog, so the loop sends the next small one.
class OvertakenGroupTest : public testing::Test, public ThreadedLogPair {
 public:
  explicit OvertakenGroupTest(LogLocation location = LogLocation::kShelves)
      : ThreadedLogPair(location, 32 * kMiB) {}

  void wait_for_stale_mirror() {
    ASSERT_TRUE(cluster.poll_until([this] {
      return read_newest_record(cluster).mirror_state() == proto::MIRROR_STATE_STALE;
    }));
  }

  void start_unanswered_write(size_t size) {
    writes_.push_back(start_write(size));
    world.run_for(2ms);
  }

  // Both log disks get the second of two groups, and never the first.
  void start_reordered_writes() {
    wait_for_stale_mirror();
    ASSERT_TRUE(write_data());
    stall_log_thread(cluster, 0, LogThreadRole::kLogs, std::chrono::hours(1));
    start_unanswered_write(kThreadedWriteSize);
    start_unanswered_write(kBlockSize);
  }

  void expect_takeover() {
    ASSERT_TRUE(cluster.poll_until([this] { return cluster.find_owner() == 1; }, 10s));
    EXPECT_EQ(count_probe("recovery.waits_for_partner_journal"), 0);
    EXPECT_GT(count_probe("recovery.overtaken_group"), 0);
    for (Task<Status>& write : writes_) EXPECT_TRUE(world.run_task(std::move(write)));
    EXPECT_TRUE(is_data_correct());
  }

 private:
  std::vector<Task<Status>> writes_;
};

TEST_F(OvertakenGroupTest, AStaleMirrorNeedsNoJournalOfADeadOwner) {
  cluster.set_pair_link_cut(true);
  start_reordered_writes();
  cluster.get_controller(0).power_off();
  expect_takeover();
}

TEST_F(OvertakenGroupTest, AStaleMirrorReadsNothingOverASlowLink) {
  SimulatedNetwork& network = world.get_network();
  const Machine& owner = cluster.get_controller(0).get_machine();
  const Machine& partner = cluster.get_controller(1).get_machine();
  // Heartbeats pass, but a read of the journal times out.
  network.get_conditions(owner, partner, NetworkPlane::kPairLink) = {.delay = {50ms, 50ms},
                                                                     .window_size = 512};
  network.get_conditions(partner, owner, NetworkPlane::kPairLink).delay = {50ms, 50ms};
  start_reordered_writes();
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    network.set_two_way_cut(owner, cluster.get_shelf(index).get_machine(), true);
  }
  ASSERT_TRUE(world.run_until([] { return count_probe("takeover.reserved") > 0; }, 15s));
  stall_log_thread(cluster, 0, LogThreadRole::kLogs, 0s);
  expect_takeover();
}

class OvertakenFirstGroupTest : public OvertakenGroupTest {
 public:
  OvertakenFirstGroupTest() : OvertakenGroupTest(LogLocation::kControllers) {}
};

// The mirrored records have no padding, so the disk log starts inside a block.
TEST_F(OvertakenFirstGroupTest, AStaleMirrorNeedsNoJournalOfADeadOwner) {
  ASSERT_TRUE(write_data(kSectorSize));
  stall_log_thread(cluster, 0, LogThreadRole::kLogs, std::chrono::hours(1));
  cluster.set_pair_link_cut(true);
  start_unanswered_write(kThreadedWriteSize);
  wait_for_stale_mirror();
  start_unanswered_write(kBlockSize);
  cluster.get_controller(0).power_off();
  expect_takeover();
}

// Large writes under the simulator's checks, while threads stall and nodes fail.
TEST(LogThreadScenarioTest, StallsAndFailuresUnderLargeWritesLoseNothing) {
  uint64_t move_count = 0;
  for (uint64_t seed = 0; seed < kVariantCount; ++seed) {
    Profile profile = make_profile(seed);
    profile.large_request_probability = 0.4;
    profile.cluster.core_count = kLogThreadCoreCount;
    profile.cluster.config.settings.journal.sync = true;
    profile.cluster.config.settings.journal.log =
        seed % 2 == 0 ? LogLocation::kShelves : LogLocation::kControllers;
    Scenario scenario(std::move(profile), kNoMutation);
    const auto run_with_stalls = [&] {
      Random& random = scenario.world.get_random();
      for (size_t index = 0; index < 4; ++index) {
        stall_log_thread(scenario.cluster, scenario.cluster.find_owner().value_or(0),
                         random.choose_value({LogThreadRole::kLogs, LogThreadRole::kMirror}),
                         random.draw_duration({1ms, 60ms}));
        scenario.run_burst(40ms);
      }
    };
    run_with_stalls();
    scenario.cluster.get_shelf(seed % kQuorumShelfCount).power_off();
    run_with_stalls();
    scenario.cluster.get_shelf(seed % kQuorumShelfCount).power_on();
    run_with_stalls();
    scenario.owner.kill();
    scenario.world.run_for(1s);
    run_with_stalls();
    scenario.partner.power_off();
    RunResult result = scenario.finish_run();
    EXPECT_EQ(result.violation, std::nullopt) << "seed " << seed;
    move_count += result.probe_counts["log_thread.mirror_moved_to_thread"];
  }
  EXPECT_GT(move_count, 0);
}

}  // namespace
}  // namespace pairstore::simulation
