// A pool whose devices are slower than its load keeps moving at their rate, shared fairly.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "base/test_hooks.h"
#include "runtime/condition.h"
#include "simulation/cluster/simulated_cluster.h"

namespace pairstore::simulation {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kStreamVolumeSize = 256 * kMiB;
constexpr uint64_t kDatabaseVolumeSize = 8 * kMiB;
constexpr size_t kStreamHostCount = 3;
constexpr size_t kStreamQueueDepth = 16;
// The streams together offer 25 MB/s.
constexpr Duration kStreamWriteInterval = 2s;

struct SlowDisksCase {
  uint64_t device_mib_per_second;
  uint64_t journal_mib;
  bool is_journal_sync;
};

std::ostream& operator<<(std::ostream& stream, const SlowDisksCase& parameters) {
  return stream << "Rate" << parameters.device_mib_per_second << "Journal" << parameters.journal_mib
                << (parameters.is_journal_sync ? "SyncOn" : "SyncOff");
}

struct RequestStatistics {
  uint64_t count = 0;
  Duration longest_latency{};
};

// Each block differs from its neighbours, so that a misplaced part of a transfer is detected.
Bytes make_data(uint64_t offset, size_t size) {
  Bytes data;
  for (uint64_t position = offset; position < offset + size; position += kBlockSize) {
    data.resize(data.size() + kBlockSize,
                static_cast<std::byte>(1 + (position / kBlockSize % 251)));
  }
  return data;
}

ClusterOptions make_cluster_options(const SlowDisksCase& parameters) {
  spdlog::set_level(spdlog::level::err);
  ClusterOptions options{.config = make_cluster_config(8 * kStreamVolumeSize)};
  options.config.pairs[0].journal_size_bytes = parameters.journal_mib * kMiB;
  options.config.settings.journal.sync = parameters.is_journal_sync;
  options.config.settings.store.read_cache_size = kMiB;
  return options;
}

class SlowDisksTest : public testing::TestWithParam<SlowDisksCase> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.wait_until_healthy());
    stream_id_ = world_.run_task(create_volume(database_, "stream", kStreamVolumeSize)).value();
    table_id_ = world_.run_task(create_volume(database_, "table", kDatabaseVolumeSize)).value();
    log_id_ = world_.run_task(create_volume(database_, "log", kDatabaseVolumeSize)).value();
    ASSERT_TRUE(
        world_.run_task(write_volume(database_, table_id_, 0, make_data(0, kDatabaseVolumeSize))));
    world_.run_for(3s);
    for (size_t index = 0; index < kQuorumShelfCount; ++index) {
      cluster_.get_shelf(index).get_storage().get_conditions().bytes_per_second =
          GetParam().device_mib_per_second * kMiB;
    }
    get_test_hooks().probe_counts.clear();
  }

  void start_load() {
    for (size_t host_index = 0; host_index < kStreamHostCount; ++host_index) {
      PoolClient& client = cluster_.add_client(fmt::format("stream{}", host_index));
      for (size_t index = 0; index < kStreamQueueDepth; ++index) {
        tasks_.push_back(write_stream(client));
      }
    }
    tasks_.push_back(read_table());
    tasks_.push_back(write_log());
  }

  // Snapshots the database's log as fast as the pool allows. Each snapshot ends a generation.
  void start_snapshot_job() { tasks_.push_back(take_snapshots(cluster_.add_client("job"))); }

  [[nodiscard]] Duration get_longest_log_write() const { return log_writes_.longest_latency; }

  void stop_load() {
    is_stopping_ = true;
    for (Task<>& task : tasks_) world_.run_task(std::move(task));
  }

  void check_stream_data() {
    for (uint64_t offset = 0; offset < std::min(stream_bytes_, kStreamVolumeSize); offset += kMiB) {
      const Result<Bytes> data = world_.run_task(read_volume(database_, stream_id_, offset, kMiB));
      ASSERT_TRUE(data == make_data(offset, kMiB)) << "offset " << offset;
    }
  }

  // Runs the load for a minute, and checks what each host has got since the previous call.
  void check_progress(std::string_view phase) {
    constexpr uint64_t kSeconds = 60;
    SCOPED_TRACE(phase);
    world_.run_for(std::chrono::seconds(kSeconds));
    fmt::print("{}: {} stream writes, {} log writes (longest {} ms), {} reads (longest {} ms)\n",
               phase, stream_writes_.count, log_writes_.count,
               to_milliseconds(log_writes_.longest_latency), reads_.count,
               to_milliseconds(reads_.longest_latency));
    EXPECT_LT(to_seconds(log_writes_.longest_latency), 8);
    EXPECT_LT(to_seconds(reads_.longest_latency), 5);
    EXPECT_GE(reads_.count, 10 * kSeconds);
    // During a checkpoint, the disk log shares its device equally with two data disks. Each commit
    // of one stream write can include a write of the database.
    const uint64_t min_commit_count = kSeconds * GetParam().device_mib_per_second / 4;
    EXPECT_GE(stream_writes_.count, min_commit_count);
    EXPECT_GE(log_writes_.count, min_commit_count);
    stream_writes_ = log_writes_ = reads_ = {};
  }

  SimulatedCluster cluster_{make_cluster_options(GetParam())};
  World& world_ = cluster_.get_world();
  Clock& clock_ = cluster_.get_operator_process();

 private:
  void record_request(RequestStatistics& statistics, TimePoint start_time) {
    ++statistics.count;
    statistics.longest_latency =
        std::max(statistics.longest_latency, clock_.get_time() - start_time);
  }

  uint64_t draw_database_offset() {
    return world_.get_random().draw_below(kDatabaseVolumeSize / kBlockSize) * kBlockSize;
  }

  Task<> write_stream(PoolClient& client) {
    while (!is_stopping_) {
      const TimePoint start_time = clock_.get_time();
      const uint64_t offset =
          std::exchange(stream_bytes_, stream_bytes_ + kMiB) % kStreamVolumeSize;
      const Status status =
          co_await write_volume(client, stream_id_, offset, make_data(offset, kMiB));
      EXPECT_TRUE(status);
      record_request(stream_writes_, start_time);
      const Duration delay = start_time + kStreamWriteInterval - clock_.get_time();
      if (delay > 0s) co_await sleep_for(clock_, delay);
    }
  }

  Task<> read_table() {
    while (!is_stopping_) {
      const TimePoint start_time = clock_.get_time();
      const uint64_t offset = draw_database_offset();
      const Result<Bytes> data = co_await read_volume(database_, table_id_, offset, kBlockSize);
      EXPECT_TRUE(data == make_data(offset, kBlockSize));
      record_request(reads_, start_time);
      co_await sleep_for(clock_, 10ms);
    }
  }

  Task<> take_snapshots(PoolClient& client) {
    for (int index = 0; !is_stopping_; ++index) {
      proto::Command command;
      command.mutable_create_snapshot()->set_name(fmt::format("job{}", index));
      command.mutable_create_snapshot()->add_volume_names("log");
      const Status status = co_await client.execute_command(command);
      EXPECT_TRUE(status);
      co_await sleep_for(clock_, 20ms);
    }
  }

  Task<> write_log() {
    while (!is_stopping_) {
      const TimePoint start_time = clock_.get_time();
      const Status status = co_await write_volume(database_, log_id_, draw_database_offset(),
                                                  make_data(0, kBlockSize));
      EXPECT_TRUE(status);
      record_request(log_writes_, start_time);
      co_await sleep_for(clock_, 10ms);
    }
  }

  PoolClient& database_ = cluster_.add_client("database");
  VolumeId stream_id_ = 0;
  VolumeId table_id_ = 0;
  VolumeId log_id_ = 0;
  uint64_t stream_bytes_ = 0;
  bool is_stopping_ = false;
  RequestStatistics stream_writes_;
  RequestStatistics log_writes_;
  RequestStatistics reads_;
  std::vector<Task<>> tasks_;
};

TEST_P(SlowDisksTest, EveryHostProgressesThroughTheOwnersPowerLoss) {
  start_load();
  check_progress("mirrored");
  auto& probe_counts = get_test_hooks().probe_counts;
  cluster_.get_controller(0).power_off();
  // The partner first waits for detection.peer_timeout, whatever the disks' speed.
  ASSERT_TRUE(cluster_.poll_until([&] { return probe_counts["takeover.started"] > 0; }, 2s));
  const TimePoint start_time = clock_.get_time();
  ASSERT_TRUE(cluster_.poll_until([&] { return probe_counts["takeover.serving"] > 0; }));
  fmt::print("takeover: {} ms\n", to_milliseconds(clock_.get_time() - start_time));
  EXPECT_LT(to_seconds(clock_.get_time() - start_time), 1);
  check_progress("survivor");
  EXPECT_EQ(probe_counts["takeover.started"], 1);
  EXPECT_EQ(probe_counts["shelf_client.timeout"], 0);
  EXPECT_EQ(probe_counts["shelf.disk_stalled"], 0);
  EXPECT_EQ(probe_counts["stripes.disk_stalled"], 0);
  EXPECT_EQ(probe_counts["stripes.disk_slow"], 0);
  EXPECT_GE(probe_counts["checkpoint.committed"], 3);
  stop_load();
  check_stream_data();
}

using SlowDisksJobTest = SlowDisksTest;

TEST_P(SlowDisksJobTest, SnapshotJobDoesNotStallTheDatabase) {
  start_load();
  world_.run_for(5s);
  start_snapshot_job();
  world_.run_for(40s);
  EXPECT_LT(to_seconds(get_longest_log_write()), 8);
  EXPECT_GT(get_test_hooks().probe_counts["command.waits_for_generation"], 0);
}

using SlowCheckpointsTest = SlowDisksTest;

// The second takeover is by a controller that has not seen a whole checkpoint.
TEST_P(SlowCheckpointsTest, NewOwnerKeepsSpaceForTheDatabaseUntilItsFirstCheckpoint) {
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    cluster_.get_shelf(index).set_data_write_limit(kMiB / 2);
  }
  start_load();
  world_.run_for(90s);
  for (const size_t owner_index : {0, 1}) {
    ASSERT_TRUE(cluster_.wait_until_healthy());
    cluster_.get_controller(owner_index).kill();
    world_.run_for(60s);
    fmt::print("longest log write: {} ms\n", to_milliseconds(get_longest_log_write()));
    EXPECT_LT(to_seconds(get_longest_log_write()), 5);
    cluster_.get_controller(owner_index).start();
  }
}

TEST_P(SlowCheckpointsTest, RepeatedHandoversLetEachCheckpointFinish) {
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    cluster_.get_shelf(index).set_data_write_limit(kMiB / 2);
  }
  start_load();
  world_.run_for(60s);
  auto& probe_counts = get_test_hooks().probe_counts;
  for (size_t index = 0; index < 6; ++index) {
    const uint64_t checkpoint_count = probe_counts["checkpoint.committed"];
    world_.run_for(9s);
    for (int attempt = 0; !world_.run_task(cluster_.hand_over(index % 2)); ++attempt) {
      ASSERT_LT(attempt, 600);
      world_.run_for(100ms);
    }
    EXPECT_GT(probe_counts["checkpoint.committed"], checkpoint_count);
  }
  fmt::print("longest log write: {} ms\n", to_milliseconds(get_longest_log_write()));
  EXPECT_LT(to_seconds(get_longest_log_write()), 5);
}

using SlowDisksRecoveryTest = SlowDisksTest;

TEST_P(SlowDisksRecoveryTest, DiskLogIsRecoveredAfterBothControllersLosePower) {
  cluster_.get_controller(0).power_off();
  start_load();
  world_.run_for(20s);
  cluster_.get_controller(1).power_off();
  for (size_t index = 0; index < kControllerCount; ++index)
    cluster_.get_controller(index).power_on();
  stop_load();
  check_stream_data();
  EXPECT_TRUE(cluster_.wait_until_healthy());
}

TEST_P(SlowDisksRecoveryTest, CheckpointsCompleteUnderALowDataWriteLimit) {
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    cluster_.get_shelf(index).set_data_write_limit(128 * kKiB);
  }
  start_load();
  auto& probe_counts = get_test_hooks().probe_counts;
  EXPECT_TRUE(
      cluster_.poll_until([&] { return probe_counts["checkpoint.committed"] >= 3; }, 10min));
  EXPECT_EQ(probe_counts["shelf_client.timeout"], 0);
}

INSTANTIATE_TEST_SUITE_P(Devices, SlowDisksTest,
                         testing::Values(SlowDisksCase{3, 512, false}, SlowDisksCase{3, 256, true},
                                         SlowDisksCase{12, 256, false},
                                         SlowDisksCase{12, 256, true}, SlowDisksCase{3, 32, true},
                                         SlowDisksCase{1, 32, false}),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Devices, SlowDisksJobTest, testing::Values(SlowDisksCase{3, 256, false}),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Devices, SlowCheckpointsTest,
                         testing::Values(SlowDisksCase{200, 256, true}),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Devices, SlowDisksRecoveryTest,
                         testing::Values(SlowDisksCase{3, 256, true}, SlowDisksCase{3, 32, false}),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace pairstore::simulation
