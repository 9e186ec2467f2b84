// The bytes that a failure moves to and from the log disks do not depend on the journal's fill.
#include <gmock/gmock.h>

#include "base/test_hooks.h"
#include "ha/ownership_record.h"
#include "shelf/server/shelf_disk.h"
#include "simulation/simulator/stored_records.h"
#include "unit/simulator/scenario.h"

namespace pairstore::simulation {
namespace {

constexpr uint64_t kTransferJournalSize = 64 * kMiB;
constexpr uint64_t kTransferWriteSize = 64 * kKiB;
// A write, its header and its padding.
constexpr uint64_t kTransferGroupSize = kTransferWriteSize + kBlockSize;
// A recovery searches this much of each log disk for the end of the log.
constexpr uint64_t kTailSearchBytes = kQuorumShelfCount * (4 * kMiB + 256 * kKiB);

// A pair whose checkpoints make no progress, and a host that writes one group at a time.
class FilledPair {
 public:
  explicit FilledPair(bool is_sync_enabled = true, Mutation mutation = kNoMutation)
      : cluster(make_options(is_sync_enabled)) {
    get_test_hooks().probe_counts.clear();
    get_test_hooks().mutation = mutation;
    EXPECT_TRUE(cluster.wait_until_healthy());
    volume_id_ = world.run_task(create_volume(client_, "volume", kTransferJournalSize)).value();
    world.run_for(2s);
    set_checkpoints_blocked(true);
    for (size_t index = 0; index < kQuorumShelfCount; ++index) {
      cluster.get_shelf(index).get_storage().set_write_observer(
          [this, index](const std::string& path, uint64_t /*offset*/, ByteSpan data) {
            if (path == get_log_path(index)) written_bytes[index] += data.size();
          });
    }
  }
  FilledPair(const FilledPair&) = delete;
  FilledPair& operator=(const FilledPair&) = delete;
  ~FilledPair() {
    get_test_hooks().mutation = kNoMutation;
    for (size_t index = 0; index < kQuorumShelfCount; ++index) {
      cluster.get_shelf(index).get_storage().set_write_observer(nullptr);
    }
  }

  void set_checkpoints_blocked(bool are_blocked) {
    for (size_t index = 0; index < kQuorumShelfCount; ++index) {
      cluster.get_shelf(index).set_data_write_limit(are_blocked ? kKiB : 0);
    }
  }

  void set_device_rate(uint64_t bytes_per_second) {
    for (size_t index = 0; index < kQuorumShelfCount; ++index) {
      get_conditions(index).bytes_per_second = bytes_per_second;
    }
  }

  DiskConditions& get_conditions(size_t shelf_index) {
    return cluster.get_shelf(shelf_index).get_storage().get_conditions();
  }

  Task<Status> start_write(uint64_t size = kTransferWriteSize) {
    Bytes bytes(size);
    std::ranges::fill(bytes, static_cast<std::byte>(1 + (data_.size() / size % 251)));
    const uint64_t offset = data_.size();
    data_.insert(data_.end(), bytes.begin(), bytes.end());
    return write_volume(client_, volume_id_, offset, std::move(bytes));
  }

  void write_bytes(uint64_t byte_count, uint64_t write_size = kTransferWriteSize) {
    for (uint64_t written = 0; written < byte_count; written += write_size) {
      ASSERT_TRUE(world.run_task(start_write(write_size)));
    }
  }

  // Returns the last write.
  Task<Status> write_continuously(Duration duration) {
    const Duration end_time = world.get_elapsed_time() + duration;
    Task<Status> write = start_write();
    for (; world.get_elapsed_time() < end_time; world.run_for(5ms)) {
      if (!write.is_running()) write = start_write();
    }
    return write;
  }

  void make_mirror_stale() {
    cluster.set_pair_link_cut(true);
    ASSERT_TRUE(cluster.poll_until([this] {
      return read_newest_record(cluster).mirror_state() == proto::MIRROR_STATE_STALE;
    }));
  }

  // The journals keep their pages, but not their IDs.
  void cut_controller_power() {
    for (SimulatedController* controller : {&owner, &partner}) {
      const StorageSnapshot files = controller->get_machine().get_storage().take_snapshot();
      controller->power_off();
      controller->get_machine().get_storage().restore_snapshot(files);
    }
  }

  void erase_journals() {
    for (SimulatedController* controller : {&owner, &partner}) {
      controller->power_off();
      controller->get_machine().get_storage().remove_all_files();
    }
  }

  void cut_owner_from_shelf(size_t shelf_index) {
    world.get_network().set_two_way_cut(owner.get_machine(),
                                        cluster.get_shelf(shelf_index).get_machine(), true);
  }

  bool wait_for_owner() {
    return cluster.poll_until([this] { return cluster.find_owner().has_value(); }, 30s);
  }

  SimulatedFile& get_journal_file(size_t controller_index) {
    return cluster.get_controller(controller_index)
        .get_machine()
        .get_storage()
        .get_file(cluster.get_pool().get_pair().controllers[controller_index].directory +
                  "/journal");
  }

  void reset_counters() {
    written_bytes = {};
    initial_read_bytes_ += get_read_bytes();
  }

  [[nodiscard]] uint64_t get_written_bytes() const {
    return std::reduce(written_bytes.begin(), written_bytes.end());
  }

  uint64_t get_read_bytes() {
    uint64_t read_bytes = 0;
    for (size_t index = 0; index < kQuorumShelfCount; ++index) {
      read_bytes += cluster.get_shelf(index).get_storage().get_read_bytes(get_log_path(index));
    }
    return read_bytes - initial_read_bytes_;
  }

  // Returns a shelf that has received the log since the last reset_counters().
  [[nodiscard]] size_t find_written_shelf() const {
    return std::ranges::max_element(written_bytes) - written_bytes.begin();
  }

  void expect_all_data() {
    ASSERT_TRUE(wait_for_owner());
    for (uint64_t offset = 0; offset < data_.size(); offset += kMiB) {
      const ByteSpan expected =
          ByteSpan(data_).subspan(offset, std::min(kMiB, data_.size() - offset));
      const Result<Bytes> bytes =
          world.run_task(read_volume(client_, volume_id_, offset, expected.size()));
      ASSERT_TRUE(bytes && std::ranges::equal(*bytes, expected)) << "at offset " << offset;
    }
  }

  SimulatedCluster cluster;
  World& world = cluster.get_world();
  SimulatedController& owner = cluster.get_controller(0);
  SimulatedController& partner = cluster.get_controller(1);
  std::array<uint64_t, kQuorumShelfCount> written_bytes{};  // To each log disk.

 private:
  static ClusterOptions make_options(bool is_sync_enabled) {
    ClusterOptions options{.config = make_cluster_config(2 * kTransferJournalSize)};
    options.config.pairs[0].journal_size_bytes = kTransferJournalSize;
    options.config.settings.giveback.automatic = false;
    options.config.settings.journal.sync = is_sync_enabled;
    return options;
  }

  std::string get_log_path(size_t shelf_index) {
    return cluster.get_shelf(shelf_index).get_disk_path("log");
  }

  PoolClient& client_ = cluster.add_client("host");
  VolumeId volume_id_ = 0;
  Bytes data_;
  uint64_t initial_read_bytes_ = 0;
};

constexpr uint64_t kFilledBytes = 28 * kMiB;

enum class ShelfFault : uint8_t { kKill, kFreeze, kRestart, kLag, kLogWriteFailure };

void inject_shelf_fault(FilledPair& pair, size_t shelf_index, ShelfFault fault) {
  SimulatedShelf& shelf = pair.cluster.get_shelf(shelf_index);
  switch (fault) {
    case ShelfFault::kKill:
      return shelf.kill();
    case ShelfFault::kFreeze:
      return shelf.get_process().freeze();
    case ShelfFault::kRestart:
      shelf.kill();
      shelf.start();
      pair.set_checkpoints_blocked(true);
      return pair.world.run_for(1s);
    case ShelfFault::kLag:
      pair.get_conditions(shelf_index).latency = {200ms, 200ms};
      return;
    case ShelfFault::kLogWriteFailure:
      pair.get_conditions(shelf_index).write_failure_probability = 1;
      pair.get_conditions(shelf_index).failing_path_substring = "log";
      return;
  }
}

class ShelfChangeTest : public testing::TestWithParam<ShelfFault> {};

TEST_P(ShelfChangeTest, NoShelfReceivesADurableGroup) {
  FilledPair pair;
  pair.write_bytes(kFilledBytes);
  const size_t shelf_index = pair.find_written_shelf();
  pair.reset_counters();
  inject_shelf_fault(pair, shelf_index, GetParam());
  pair.write_bytes(kTransferWriteSize);
  pair.world.run_for(1s);
  EXPECT_THAT(pair.written_bytes, testing::Each(testing::Le(2 * kTransferGroupSize)));
}

TEST_P(ShelfChangeTest, AnyTwoShelvesHaveEveryRecordAfterwards) {
  for (size_t absent_index = 0; absent_index < kQuorumShelfCount; ++absent_index) {
    FilledPair pair;
    pair.write_bytes(kMiB);
    const size_t shelf_index = pair.find_written_shelf();
    inject_shelf_fault(pair, shelf_index, GetParam());
    pair.write_bytes(kMiB);
    pair.get_conditions(shelf_index) = {};
    pair.cluster.get_shelf(shelf_index).start();
    pair.set_checkpoints_blocked(true);
    pair.world.run_for(1s);
    pair.write_bytes(kMiB);
    pair.erase_journals();
    pair.cluster.get_shelf(absent_index).power_off();
    pair.cluster.continue_without_stopped_partners();
    pair.owner.power_on();
    pair.expect_all_data();
  }
}

INSTANTIATE_TEST_SUITE_P(Faults, ShelfChangeTest,
                         testing::Values(ShelfFault::kKill, ShelfFault::kRestart, ShelfFault::kLag,
                                         ShelfFault::kLogWriteFailure));

// Returns the longest latency of write_count small writes, which are too sparse to be paced.
Duration measure_longest_write(FilledPair& pair, size_t write_count) {
  Duration longest_latency{};
  for (size_t index = 0; index < write_count; ++index) {
    pair.world.run_for(100ms);
    const Duration start_time = pair.world.get_elapsed_time();
    pair.write_bytes(kBlockSize, kBlockSize);
    longest_latency = std::max(longest_latency, pair.world.get_elapsed_time() - start_time);
  }
  return longest_latency;
}

// If the journal is full, a slow checkpoint runs throughout the measurement.
Duration measure_shelf_loss_pause(ShelfFault fault, bool is_journal_full) {
  FilledPair pair;
  pair.write_bytes(is_journal_full ? 55 * kMiB : kMiB);
  pair.set_device_rate(200 * kMiB);
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    pair.cluster.get_shelf(index).set_data_write_limit(is_journal_full ? 256 * kKiB : 0);
  }
  measure_longest_write(pair, 30);  // The lag timeout adapts to the small writes.
  pair.reset_counters();
  measure_longest_write(pair, 1);
  const proto::PoolStatus status = pair.owner.get_status();
  const uint64_t used_percent = 100 * status.journal_used_bytes() / status.journal_size_bytes();
  EXPECT_EQ(used_percent >= 90, is_journal_full) << used_percent;
  inject_shelf_fault(pair, pair.find_written_shelf(), fault);
  return measure_longest_write(pair, 40);
}

// On much slower devices, any checkpoint delays log writes, even without a fault (journal/0751).
TEST(LogTransferTest, AFullJournalAtMostDoublesThePauseAtAShelfLoss) {
  for (const ShelfFault fault : {ShelfFault::kKill, ShelfFault::kFreeze}) {
    EXPECT_LE(to_seconds(measure_shelf_loss_pause(fault, /*is_journal_full=*/true)),
              2 * to_seconds(measure_shelf_loss_pause(fault, /*is_journal_full=*/false)))
        << (fault == ShelfFault::kKill ? "kill" : "freeze");
  }
}

TEST(MutationTest, AGroupHasOneCopyIfTheSpareSkipsItBeforeItIsDurable) {
  for (const Mutation mutation : {kNoMutation, Mutation("log-group-resend")}) {
    FilledPair pair(/*is_sync_enabled=*/true, mutation);
    pair.write_bytes(kMiB);
    const size_t cut_index = pair.find_written_shelf();
    pair.cut_owner_from_shelf(cut_index);
    pair.reset_counters();
    Task<Status> write = pair.start_write();
    // If the cut shelf was to forward the group, the other one gets it only after a timeout.
    ASSERT_TRUE(pair.world.run_until([&] { return pair.get_written_bytes() > 0; }, 1s));
    const size_t leading_index = pair.find_written_shelf();
    EXPECT_TRUE(pair.world.run_task(std::move(write)));
    pair.erase_journals();
    pair.cluster.get_shelf(leading_index).power_off();
    pair.cluster.continue_without_stopped_partners();
    pair.partner.power_on();
    EXPECT_EQ(pair.wait_for_owner(), mutation == kNoMutation);
    if (mutation == kNoMutation) pair.expect_all_data();
  }
}

TEST(MutationTest, AMirroredRecordIsLostIfATakeoverDoesNotWriteItToTheLog) {
  for (const Mutation mutation : {kNoMutation, Mutation("log-write-back")}) {
    FilledPair pair(/*is_sync_enabled=*/true, mutation);
    pair.write_bytes(kMiB);
    for (size_t index = 0; index < kQuorumShelfCount; ++index) pair.cut_owner_from_shelf(index);
    Task<Status> write = pair.start_write();
    pair.world.run_for(20ms);
    pair.owner.kill();
    EXPECT_TRUE(pair.world.run_task(std::move(write)));
    pair.erase_journals();
    pair.partner.power_on();
    EXPECT_EQ(pair.wait_for_owner(), mutation == kNoMutation);
    if (mutation == kNoMutation) pair.expect_all_data();
  }
}

TEST(LogTransferTest, AStaleMirrorReadsOnlyWhatItLacks) {
  for (const bool is_sync_enabled : {true, false}) {
    FilledPair pair(is_sync_enabled);
    pair.write_bytes(20 * kMiB);
    pair.make_mirror_stale();
    pair.write_bytes(8 * kMiB);
    pair.owner.power_off();
    pair.reset_counters();
    if (!is_sync_enabled) {
      EXPECT_TRUE(pair.world.run_task(pair.cluster.take_over_from_disk_log(1)));
    }
    pair.write_bytes(kTransferWriteSize);
    // The mailbox can lag behind all of the missing records, which then come from each disk.
    EXPECT_LE(pair.get_read_bytes(), (kQuorumShelfCount * 9 * kMiB) + kTailSearchBytes);
    EXPECT_LE(pair.get_written_bytes(), kShelfMajority * 3 * kTransferGroupSize);
    pair.expect_all_data();
  }
}

// Returns the duration of a takeover whose paths to the shelves each get a small share of a link.
Duration measure_stale_takeover_on_congested_network(uint64_t missing_bytes,
                                                     Mutation mutation = kNoMutation) {
  FilledPair pair(/*is_sync_enabled=*/true, mutation);
  pair.make_mirror_stale();
  pair.write_bytes(missing_bytes, 32 * kKiB);
  pair.world.run_for(300ms);
  pair.world.get_network().set_all_conditions(
      {.delay = {200ms, 200ms}, .bytes_per_second = 384 * kKiB});
  pair.owner.kill();
  const Duration start_time = pair.world.get_elapsed_time();
  EXPECT_TRUE(pair.wait_for_owner());
  const Duration duration = pair.world.get_elapsed_time() - start_time;
  pair.world.get_network().set_all_conditions({});
  pair.expect_all_data();
  return duration;
}

// The mutation also stands for shelves of an earlier release.
TEST(MutationTest, ACongestedTakeoverExceedsItsBudgetUnlessTheShelvesSearchTheLog) {
  EXPECT_LT(to_seconds(measure_stale_takeover_on_congested_network(256 * kKiB)), 8);
  EXPECT_GT(to_seconds(measure_stale_takeover_on_congested_network(256 * kKiB, "shelf-log-search")),
            15);
}

// The reads have grown to 2 MiB at the end of the records, and another 4 MiB would double the time.
TEST(LogTransferTest, NoReadAheadFollowsTheMissingRecords) {
  EXPECT_LT(to_seconds(measure_stale_takeover_on_congested_network(2 * kMiB)), 15);
}

// No mailbox record covers the burst, and only its last write remains on the damaged disks.
TEST(LogTransferTest, TheSearchCrossesADestroyedRangeAtTheStartOfABurst) {
  constexpr uint64_t kBurstWriteCount = 56;
  for (const bool is_other_copy_absent : {true, false}) {
    FilledPair pair;
    const uint64_t start_offset = read_newest_record(pair.cluster).committed().offset();
    std::array<FileSnapshot, kQuorumShelfCount> idle_mailboxes;
    const auto get_disk = [&](size_t index, const std::string& role) -> SimulatedFile& {
      SimulatedShelf& shelf = pair.cluster.get_shelf(index);
      return shelf.get_storage().get_file(shelf.get_disk_path(role));
    };
    for (size_t index = 0; index < kQuorumShelfCount; ++index) {
      idle_mailboxes[index] = get_disk(index, "mailbox").take_snapshot();
    }
    pair.write_bytes(kBurstWriteCount * kTransferWriteSize);
    pair.erase_journals();
    const size_t other_index = pair.find_written_shelf();
    for (size_t index = 0; index < kQuorumShelfCount; ++index) {
      SimulatedShelf& shelf = pair.cluster.get_shelf(index);
      shelf.power_off();
      shelf.get_storage().restore_file(shelf.get_disk_path("mailbox"), idle_mailboxes[index]);
      if (is_other_copy_absent && index == other_index) continue;
      get_disk(index, "log")
          .overwrite_bytes(kDiskLabelSize + start_offset,
                           Bytes((kBurstWriteCount - 1) * kTransferGroupSize));
      shelf.power_on();
    }
    pair.cluster.continue_without_stopped_partners();
    pair.owner.power_on();
    EXPECT_FALSE(pair.wait_for_owner());
    EXPECT_THAT(pair.owner.get_status().takeover_obstacle(),
                testing::HasSubstr("the disk log is damaged"));
    if (!is_other_copy_absent) continue;
    pair.cluster.get_shelf(other_index).power_on();
    pair.expect_all_data();
  }
}

TEST(LogTransferTest, RecordsThatTheMailboxCoversAreReadFromOneDiskAndNotWritten) {
  FilledPair pair;
  pair.write_bytes(12 * kMiB);
  pair.make_mirror_stale();
  pair.write_bytes(16 * kMiB);
  pair.world.run_for(300ms);
  pair.owner.power_off();
  pair.reset_counters();
  pair.write_bytes(kTransferWriteSize);
  EXPECT_LE(pair.get_read_bytes(), (18 * kMiB) + kTailSearchBytes);
  EXPECT_LE(pair.get_written_bytes(), kShelfMajority * (kTransferGroupSize + (2 * kBlockSize)));
  pair.expect_all_data();
}

TEST(LogTransferTest, APowerCutReadsOnlyTheHolesOfTheJournal) {
  for (const bool is_mirror_stale : {false, true}) {
    FilledPair pair;
    if (is_mirror_stale) pair.make_mirror_stale();
    pair.write_bytes(kFilledBytes);
    pair.world.run_for(300ms);
    pair.cut_controller_power();
    for (const uint64_t offset : {kMiB, 9 * kMiB, 20 * kMiB}) {
      pair.get_journal_file(0).overwrite_bytes(offset, Bytes(256 * kKiB));
    }
    pair.reset_counters();
    pair.cluster.continue_without_stopped_partners();
    pair.owner.power_on();
    pair.write_bytes(kTransferWriteSize);
    EXPECT_LE(pair.get_read_bytes(), (2 * kMiB) + kTailSearchBytes);
    EXPECT_LE(pair.get_written_bytes(), kShelfMajority * 2 * kTransferGroupSize);
    pair.expect_all_data();
  }
}

TEST(LogTransferTest, ManyTakeoversWithoutACheckpointWriteNothingAgain) {
  FilledPair pair;
  pair.partner.power_off();
  for (size_t round = 0; round < 20; ++round) {
    pair.write_bytes(kMiB);
    pair.owner.kill();
    pair.reset_counters();
    pair.owner.start();
    pair.write_bytes(kTransferWriteSize);
    ASSERT_LE(pair.get_written_bytes(), kShelfMajority * 3 * kTransferGroupSize) << round;
  }
  pair.expect_all_data();
}

// Leaves controller 0 with an abandoned record after kFilledBytes, and lets it take the pool again.
void take_over_with_abandoned_branch(FilledPair& pair) {
  pair.write_bytes(kFilledBytes);
  pair.cluster.set_pair_link_cut(true);
  for (size_t index = 0; index < kQuorumShelfCount; ++index) pair.cut_owner_from_shelf(index);
  Task<Status> write = pair.start_write();
  pair.world.run_for(20ms);
  pair.owner.kill();
  EXPECT_TRUE(pair.world.run_task(std::move(write)));
  pair.write_bytes(kMiB);
  pair.world.run_for(300ms);
  pair.partner.power_off();
  pair.world.get_network().restore_all_links();
  pair.reset_counters();
  pair.owner.start();
}

TEST(LogTransferTest, AnAbandonedBranchIsReplacedWithoutReadingTheRecordsBeforeIt) {
  FilledPair pair;
  take_over_with_abandoned_branch(pair);
  pair.expect_all_data();
  EXPECT_EQ(get_test_hooks().probe_counts["recovery.replaced_abandoned_branch"], 1);
  EXPECT_LE(pair.get_read_bytes(), (kQuorumShelfCount * 2 * kMiB) + kTailSearchBytes);
}

TEST(MutationTest, AnAbandonedBranchIsAGapWithoutTheSearchForItsStart) {
  FilledPair pair(/*is_sync_enabled=*/true, "log-branch-search");
  take_over_with_abandoned_branch(pair);
  pair.world.run_for(10s);
  EXPECT_THAT(pair.owner.get_status().takeover_obstacle(), testing::HasSubstr("has a gap"));
}

// Returns the pause of a host when the owner dies after 25 s of writes that the partner lacks.
Duration measure_stale_takeover_on_slow_shelves(Mutation mutation) {
  FilledPair pair(/*is_sync_enabled=*/true, mutation);
  pair.set_device_rate(kMiB);
  pair.make_mirror_stale();
  Task<Status> write = pair.write_continuously(25s);
  pair.owner.power_off();
  const Duration start_time = pair.world.get_elapsed_time();
  EXPECT_TRUE(pair.world.run_task(std::move(write)));
  pair.write_bytes(kTransferWriteSize);
  const Duration pause = pair.world.get_elapsed_time() - start_time;
  pair.set_device_rate(0);
  pair.expect_all_data();
  return pause;
}

TEST(MutationTest, AStaleTakeoverExceedsItsBudgetWithoutTheBacklogLimit) {
  EXPECT_LT(measure_stale_takeover_on_slow_shelves(kNoMutation), 15s);
  EXPECT_GT(measure_stale_takeover_on_slow_shelves("backlog-limit"), 15s);
}

// The small writes reach only a fraction of the rate at which the log disks can be read.
TEST(BacklogLimitTest, ASurvivorOnFastShelvesIsNotSlowed) {
  FilledPair pair;
  pair.partner.power_off();
  pair.set_device_rate(200 * kMiB);
  for (size_t index = 0; index < kQuorumShelfCount; ++index)
    pair.get_conditions(index).latency = {8ms, 8ms};
  pair.write_bytes(14 * kMiB, kBlockSize);
  EXPECT_GT(get_test_hooks().probe_counts["backlog.read_rate_measured"], 0);
  EXPECT_EQ(get_test_hooks().probe_counts["write.paced"], 0);
  EXPECT_EQ(get_test_hooks().probe_counts["write.journal_full"], 0);
}

// A read of 64 KiB shows only the latency.
TEST(BacklogLimitTest, ASurvivorOnFastShelvesBehindAQueueIsNotSlowed) {
  FilledPair pair;
  pair.partner.power_off();
  pair.set_device_rate(200 * kMiB);
  for (size_t index = 0; index < kQuorumShelfCount; ++index)
    pair.get_conditions(index).latency = {110ms, 110ms};
  pair.write_bytes(6 * kMiB);
  EXPECT_GT(get_test_hooks().probe_counts["backlog.read_rate_measured"], 0);
  EXPECT_EQ(get_test_hooks().probe_counts["write.paced"], 0);
  EXPECT_EQ(get_test_hooks().probe_counts["write.journal_full"], 0);
}

// With local logs, the disk log's write rate is 0.
TEST(BacklogLimitTest, WritesThatWaitForTheMirrorAreNoBacklog) {
  ClusterOptions options{.config = make_cluster_config(2 * kTransferJournalSize)};
  options.config.pairs[0].journal_size_bytes = kTransferJournalSize;
  options.config.settings.journal = {};
  SimulatedCluster cluster(options);
  World& world = cluster.get_world();
  ASSERT_TRUE(cluster.poll_until(
      [&] { return cluster.check_health() && has_local_logs(read_newest_record(cluster)); }));
  PoolClient& client = cluster.add_client("host");
  const VolumeId volume_id = world.run_task(create_volume(client, "volume", kMiB)).value();
  world.get_network()
      .get_conditions(cluster.get_controller(0).get_machine(),
                      cluster.get_controller(1).get_machine(), NetworkPlane::kPairLink)
      .bytes_per_second = 20 * kMiB;
  get_test_hooks().probe_counts.clear();
  const Bytes data(kTransferWriteSize, std::byte{1});
  const auto write_repeatedly = [&]() -> Task<> {
    while (true) {
      const Status status = co_await write_volume(client, volume_id, 0, data);
      EXPECT_TRUE(status);
    }
  };
  std::vector<Task<>> writers;
  while (writers.size() < 16) writers.push_back(write_repeatedly());
  world.run_for(3s);
  EXPECT_TRUE(is_in_sync(read_newest_record(cluster)));
  EXPECT_EQ(get_test_hooks().probe_counts["backlog.read_rate_measured"], 0);
}

TEST(BacklogLimitTest, AMirroredPoolUsesItsWholeJournalOnSlowShelves) {
  FilledPair pair;
  pair.set_device_rate(kMiB);
  pair.write_bytes(kFilledBytes);
  EXPECT_EQ(get_test_hooks().probe_counts["backlog.read_rate_measured"], 0);
  EXPECT_EQ(get_test_hooks().probe_counts["write.paced"], 0);
}

TEST(BacklogLimitTest, TheCheckedWorkloadSurvivesTheLimitAndATakeover) {
  for (uint64_t seed = 0; seed < kVariantCount; ++seed) {
    Profile profile = make_profile(seed);
    profile.cluster.config.settings.journal.sync = true;
    profile.cluster.config.pairs[0].journal_size_bytes = 16 * kMiB;
    profile.fault_mode = FaultMode::kOverlapping;
    profile.large_request_probability = 0.4;
    Scenario scenario(profile, kNoMutation);
    scenario.cluster.set_pair_link_cut(true);
    scenario.run_until_probe("mirror.stale_is_durable");
    scenario.run_until_probe("checkpoint.committed");
    scenario.set_checkpoints_blocked(true);
    scenario.set_shelf_conditions({.bytes_per_second = 200 * kKiB});
    const uint64_t& limit_count = get_test_hooks().probe_counts["backlog.limited"];
    for (size_t count = 0; count < 60 && limit_count < 3; ++count) scenario.run_burst(1s);
    EXPECT_GE(limit_count, 3) << "seed " << seed;
    scenario.owner.power_off();
    EXPECT_TRUE(scenario.cluster.poll_until([&] { return scenario.cluster.find_owner() == 1; }));
    scenario.set_shelf_conditions({});
    scenario.set_checkpoints_blocked(false);
    EXPECT_EQ(scenario.finish_run().violation, std::nullopt) << "seed " << seed;
  }
}

TEST(BacklogLimitTest, WritesResumeWhenTheMirrorReturns) {
  FilledPair pair;
  pair.set_device_rate(kMiB);
  pair.make_mirror_stale();
  Task<Status> write = pair.write_continuously(60s);
  ASSERT_TRUE(write.is_running());
  EXPECT_GT(get_test_hooks().probe_counts["write.journal_full"], 0);
  pair.cluster.set_pair_link_cut(false);
  EXPECT_TRUE(pair.cluster.poll_until([&] { return !write.is_running(); }, 3s));
}

}  // namespace
}  // namespace pairstore::simulation
