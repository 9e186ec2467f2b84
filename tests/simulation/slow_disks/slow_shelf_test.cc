// One slow shelf or disk is bypassed, and shelves that are equally slow are not.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "base/test_hooks.h"
#include "runtime/condition.h"
#include "simulation/cluster/simulated_cluster.h"

namespace pairstore::simulation {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kImageSize = 32 * kMiB;
constexpr uint64_t kTableSize = 16 * kMiB;
constexpr uint64_t kWalSize = kMiB;
constexpr size_t kSlowShelfIndex = 0;

enum class Slowdown : uint8_t { kDevice, kDataWrites, kOneDisk, kLinkRate, kLatency, kPacketLoss };

struct SlowShelfCase {
  std::string_view name;
  Slowdown slowdown = Slowdown::kDevice;
  bool is_journal_sync = true;
  uint64_t journal_mib = 32;
  uint64_t slow_mib_per_second = 1;
};

std::ostream& operator<<(std::ostream& stream, const SlowShelfCase& parameters) {
  return stream << parameters.name << (parameters.is_journal_sync ? "SyncOn" : "SyncOff");
}

ClusterOptions make_slow_shelf_options(const SlowShelfCase& parameters) {
  spdlog::set_level(spdlog::level::err);
  // 8 cores give the controllers reader threads.
  ClusterOptions options{.seed = 1U + GTEST_FLAG_GET(random_seed),
                         .config = make_cluster_config(512 * kMiB),
                         .core_count = parameters.is_journal_sync ? 8U : 0U};
  options.config.pairs[0].journal_size_bytes = parameters.journal_mib * kMiB;
  options.config.settings.journal.sync = parameters.is_journal_sync;
  options.config.settings.store.read_cache_size = kMiB;
  return options;
}

Bytes make_blocks(uint64_t offset, size_t size) {
  Bytes data;
  for (uint64_t position = offset; position < offset + size; position += kBlockSize) {
    data.resize(data.size() + kBlockSize, static_cast<std::byte>(1 + (position / kBlockSize % 13)));
  }
  return data;
}

struct Latencies {
  std::vector<Duration> samples;

  [[nodiscard]] double get_quantile_ms(double fraction) const {
    std::vector<Duration> sorted = samples;
    std::ranges::sort(sorted);
    const auto index = static_cast<size_t>(fraction * static_cast<double>(sorted.size() - 1));
    return 1000 * to_seconds(sorted.at(index));
  }
};

struct HostLatencies {
  Latencies image_writes;  // Of 1 MiB each.
  Latencies wal_writes;
  Latencies table_reads;
};

class SlowShelfFixture : public testing::TestWithParam<SlowShelfCase> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.wait_until_healthy());
    image_id_ = world_.run_task(create_volume(database_, "image", kImageSize)).value();
    table_id_ = world_.run_task(create_volume(database_, "table", kTableSize)).value();
    wal_id_ = world_.run_task(create_volume(database_, "wal", kWalSize)).value();
    ASSERT_TRUE(world_.run_task(write_volume(database_, table_id_, 0, make_blocks(0, kTableSize))));
    world_.run_for(3s);
    probe_counts_.clear();
  }

  void start_reads() { tasks_.push_back(read_table()); }

  void start_database() {
    start_reads();
    tasks_.push_back(write_wal());
  }

  // Each of the writers writes 1 MiB per interval, or as fast as it can.
  void start_stream(size_t writer_count, Duration interval) {
    PoolClient& client = cluster_.add_client(fmt::format("stream{}", tasks_.size()));
    for (size_t index = 0; index < writer_count; ++index) {
      tasks_.push_back(write_image(client, interval));
    }
  }

  void stop_hosts() {
    is_stopping_ = true;
    for (Task<>& task : tasks_) world_.run_task(std::move(task));
  }

  // Covers the requests that complete within duration.
  HostLatencies measure_hosts(std::string_view phase, Duration duration) {
    latencies_ = {};
    world_.run_for(duration);
    fmt::print("{}: {:.1f} MiB/s", phase,
               static_cast<double>(latencies_.image_writes.samples.size()) / to_seconds(duration));
    for (const auto& [name, latencies] :
         {std::pair("writes", latencies_.wal_writes), {"reads", latencies_.table_reads}}) {
      if (latencies.samples.empty()) continue;
      fmt::print(", {} p50 {:.1f} p90 {:.1f} max {:.1f} ms", name, latencies.get_quantile_ms(0.5),
                 latencies.get_quantile_ms(0.9), latencies.get_quantile_ms(1));
    }
    fmt::print("\n");
    return latencies_;
  }

  void set_device_rates(uint64_t mib_per_second) {
    for (size_t index = 0; index < kQuorumShelfCount; ++index) {
      get_disk_conditions(index).bytes_per_second = mib_per_second * kMiB;
    }
  }

  void start_slowdown(size_t shelf_index = kSlowShelfIndex) {
    SimulatedShelf& shelf = cluster_.get_shelf(shelf_index);
    const Machine& owner = cluster_.get_controller(0).get_machine();
    const uint64_t rate = GetParam().slow_mib_per_second * kMiB;
    LinkConditions link;
    switch (GetParam().slowdown) {
      case Slowdown::kOneDisk:
        get_disk_conditions(shelf_index).limited_path_substring = "data1";
        [[fallthrough]];
      case Slowdown::kDevice:
        get_disk_conditions(shelf_index).bytes_per_second = rate;
        break;
      case Slowdown::kDataWrites:
        shelf.set_data_write_limit(rate);
        break;
      case Slowdown::kLinkRate:
        link.bytes_per_second = rate;
        break;
      case Slowdown::kLatency:
        link.delay = {60ms, 60ms};
        break;
      case Slowdown::kPacketLoss:
        loss_task_ = lose_packets(owner, shelf.get_machine());
        break;
    }
    network_.get_conditions(owner, shelf.get_machine()) = link;
    network_.get_conditions(shelf.get_machine(), owner) = link;
  }

  void stop_slowdown(size_t shelf_index = kSlowShelfIndex) {
    get_disk_conditions(shelf_index) = {};
    cluster_.get_shelf(shelf_index).set_data_write_limit(0);
    loss_task_ = {};
    network_.restore_all_links();
    network_.set_all_conditions({});
  }

  // Returns the disks as "shelf_index/slot_index".
  std::vector<std::string> list_slow_disks() {
    std::vector<std::string> names;
    const proto::PoolStatus status = cluster_.get_controller(0).get_status();
    for (const proto::DataDiskStatus& disk : status.redundancy().disks()) {
      if (!disk.is_slow()) continue;
      names.push_back(fmt::format("{}/{}", disk.shelf_index(), disk.slot_index()));
    }
    return names;
  }

  void verify_image() {
    for (uint64_t offset = 0; offset < kImageSize; offset += kMiB) {
      const Result<Bytes> data = world_.run_task(read_volume(database_, image_id_, offset, kMiB));
      ASSERT_TRUE(data == make_blocks(offset, kMiB)) << "offset " << offset;
    }
  }

  DiskConditions& get_disk_conditions(size_t shelf_index) {
    return cluster_.get_shelf(shelf_index).get_storage().get_conditions();
  }

  SimulatedCluster cluster_{make_slow_shelf_options(GetParam())};
  World& world_ = cluster_.get_world();
  Clock& clock_ = cluster_.get_operator_process();
  decltype(TestHooks::probe_counts)& probe_counts_ = get_test_hooks().probe_counts;

 private:
  // Each loss stops the link for a TCP retransmission timeout.
  Task<> lose_packets(const Machine& owner, const Machine& shelf) {
    while (true) {
      network_.set_one_way_cut(owner, shelf, true);
      co_await sleep_for(clock_, 200ms);
      network_.set_one_way_cut(owner, shelf, false);
      co_await sleep_for(clock_, world_.get_random().draw_duration({1ms, 10ms}));
    }
  }

  uint64_t draw_block_offset(uint64_t size) {
    return world_.get_random().draw_below(size / kBlockSize) * kBlockSize;
  }

  Task<> write_image(PoolClient& client, Duration interval) {
    while (!is_stopping_) {
      const TimePoint start_time = clock_.get_time();
      const uint64_t offset = (image_write_count_++ * kMiB) % kImageSize;
      const Status status =
          co_await write_volume(client, image_id_, offset, make_blocks(offset, kMiB));
      EXPECT_TRUE(status);
      latencies_.image_writes.samples.push_back(clock_.get_time() - start_time);
      co_await sleep_for(clock_, std::max(start_time + interval - clock_.get_time(), Duration(1)));
    }
  }

  Task<> read_table() {
    while (!is_stopping_) {
      const TimePoint start_time = clock_.get_time();
      const uint64_t offset = draw_block_offset(kTableSize);
      const Result<Bytes> data = co_await read_volume(database_, table_id_, offset, kBlockSize);
      EXPECT_TRUE(data == make_blocks(offset, kBlockSize));
      latencies_.table_reads.samples.push_back(clock_.get_time() - start_time);
      co_await sleep_for(clock_, 10ms);
    }
  }

  Task<> write_wal() {
    while (!is_stopping_) {
      const TimePoint start_time = clock_.get_time();
      const Status status = co_await write_volume(database_, wal_id_, draw_block_offset(kWalSize),
                                                  make_blocks(0, kBlockSize));
      EXPECT_TRUE(status);
      latencies_.wal_writes.samples.push_back(clock_.get_time() - start_time);
      co_await sleep_for(clock_, 10ms);
    }
  }

  SimulatedNetwork& network_ = world_.get_network();
  PoolClient& database_ = cluster_.add_client("database");
  VolumeId image_id_ = 0;
  VolumeId table_id_ = 0;
  VolumeId wal_id_ = 0;
  uint64_t image_write_count_ = 0;
  bool is_stopping_ = false;
  HostLatencies latencies_;
  Task<> loss_task_;
  std::vector<Task<>> tasks_;
};

using OneSlowShelfTest = SlowShelfFixture;

TEST_P(OneSlowShelfTest, IsBypassedUntilItRecovers) {
  start_database();
  start_stream(2, 200ms);
  world_.run_for(2s);
  start_slowdown();
  const HostLatencies onset = measure_hosts("onset", 15s);
  EXPECT_LT(onset.wal_writes.get_quantile_ms(1), 3000);
  EXPECT_LT(onset.table_reads.get_quantile_ms(1), 100);

  probe_counts_.clear();
  const HostLatencies bypass = measure_hosts("bypass", 15s);
  EXPECT_GE(bypass.image_writes.samples.size(), 145);
  EXPECT_LT(bypass.wal_writes.get_quantile_ms(1), 50);
  EXPECT_LT(bypass.table_reads.get_quantile_ms(0.9), 5);
  using Names = std::vector<std::string>;
  EXPECT_EQ(list_slow_disks(),
            (GetParam().slowdown == Slowdown::kOneDisk ? Names{"0/1"} : Names{"0/0", "0/1"}));
  EXPECT_EQ(probe_counts_["store.checkpoint_rolled_back"], 0);
  EXPECT_EQ(cluster_.get_controller(0).get_status().degraded_bytes(), 0);

  stop_slowdown();
  ASSERT_TRUE(cluster_.poll_until([this] { return list_slow_disks().empty(); }, 15s));
  stop_hosts();
  world_.run_for(5s);
  // Narrow segments would leave the recovered disks emptier than the others.
  const proto::PoolStatus status = cluster_.get_controller(0).get_status();
  for (const proto::DataDiskStatus& disk : status.redundancy().disks()) {
    EXPECT_EQ(disk.used_bytes(), status.redundancy().disks(0).used_bytes());
  }
  verify_image();
}

TEST_P(OneSlowShelfTest, DoesNotSetTheLatencyOfALightLoad) {
  start_database();
  const HostLatencies before = measure_hosts("before", 2s);
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    start_slowdown(index);
    world_.run_for(7s);
    const HostLatencies after = measure_hosts("after", 5s);
    EXPECT_LT(after.wal_writes.get_quantile_ms(0.9), 3 * before.wal_writes.get_quantile_ms(0.9));
    EXPECT_LT(after.table_reads.get_quantile_ms(0.9), 3 * before.table_reads.get_quantile_ms(0.9));
    stop_slowdown(index);
    world_.run_for(2s);
  }
}

using ReadOnlyLoadTest = SlowShelfFixture;

TEST_P(ReadOnlyLoadTest, SlowShelfIsReportedUntilItRecovers) {
  start_reads();
  start_slowdown();
  using Names = std::vector<std::string>;
  const Names expected_names =
      GetParam().slowdown == Slowdown::kOneDisk ? Names{"0/1"} : Names{"0/0", "0/1"};
  EXPECT_TRUE(cluster_.poll_until([&] { return list_slow_disks() == expected_names; }, 40s));
  world_.run_for(30s);
  EXPECT_EQ(list_slow_disks(), expected_names);
  stop_slowdown();
  EXPECT_TRUE(cluster_.poll_until([this] { return list_slow_disks().empty(); }, 15s));
}

using SlowShelfSafetyTest = SlowShelfFixture;

TEST_P(SlowShelfSafetyTest, SlowShelfIsUsedWhenAnotherOneIsLost) {
  start_database();
  start_stream(2, 200ms);
  start_slowdown();
  ASSERT_TRUE(cluster_.poll_until([this] { return list_slow_disks().size() == 2; }, 15s));
  world_.run_for(5s);
  cluster_.get_shelf(1).kill();
  cluster_.get_shelf(1).get_storage().remove_all_files();
  probe_counts_.clear();
  const HostLatencies latencies = measure_hosts("two shelves", 30s);
  EXPECT_LT(latencies.wal_writes.get_quantile_ms(1), 15000);
  EXPECT_GT(probe_counts_["checkpoint.committed"], 0);
  EXPECT_EQ(probe_counts_["stripes.disk_stalled"], 0);
  stop_hosts();
  verify_image();
}

// Each recovery meets a disk that is slow again as soon as checkpoints use it.
TEST_P(SlowShelfSafetyTest, ShelfThatOnlyPassesTheProbesIsTriedLessAndLessOften) {
  start_database();
  Duration previous_duration{};
  for (int episode = 0; episode < 4; ++episode) {
    start_slowdown();
    ASSERT_TRUE(cluster_.poll_until([this] { return list_slow_disks().size() == 2; }));
    stop_slowdown();
    const TimePoint start_time = clock_.get_time();
    ASSERT_TRUE(cluster_.poll_until([this] { return list_slow_disks().empty(); }));
    const Duration duration = clock_.get_time() - start_time;
    EXPECT_GT(to_seconds(duration), 1.5 * to_seconds(previous_duration));
    previous_duration = duration;
  }
}

class AllShelvesSlowTest : public SlowShelfFixture {
 protected:
  void expect_progress_without_failures() {
    const HostLatencies latencies = measure_hosts("capped", 60s);
    EXPECT_LT(latencies.wal_writes.get_quantile_ms(1), 15000);
    EXPECT_LT(latencies.table_reads.get_quantile_ms(1), 15000);
    EXPECT_GE(latencies.wal_writes.samples.size(), 10 * GetParam().slow_mib_per_second);
    for (const std::string_view name :
         {"shelf_client.timeout", "shelf.disk_stalled", "stripes.disk_stalled", "stripes.disk_slow",
          "store.checkpoint_rolled_back", "takeover.started"}) {
      EXPECT_EQ(probe_counts_[name], 0) << name;
    }
  }

  // Occupies the device of one shelf at a time for 1.2 s.
  Task<> write_for_another_pool() {
    const Bytes data(align_down(GetParam().slow_mib_per_second * kMiB * 6 / 5, kBlockSize));
    for (size_t index = 0;; ++index) {
      Process& process = cluster_.get_shelf(index % kQuorumShelfCount).get_process();
      const auto file = process.open_disk_file("/other-pool.disk", data.size()).value();
      file->write(0, data, Durability::kVolatile, [](const Status&) {});
      co_await sleep_for(clock_, 4700ms);
    }
  }
};

TEST_P(AllShelvesSlowTest, AbruptCapFailsNoShelfAndNoCheckpoint) {
  set_device_rates(95);
  start_database();
  start_stream(32, 0s);
  measure_hosts("fast", 3s);
  probe_counts_.clear();
  set_device_rates(GetParam().slow_mib_per_second);
  expect_progress_without_failures();
}

// No lighter neighbour limits the streams, so they have filled the throughput window.
TEST_P(AllShelvesSlowTest, DatabaseThatWasIdleAtAnAbruptCapDoesNotWaitForTheStreams) {
  set_device_rates(95);
  for (int host_index = 0; host_index < 12; ++host_index) start_stream(4, 0s);
  measure_hosts("fast", 3s);
  probe_counts_.clear();
  set_device_rates(GetParam().slow_mib_per_second);
  start_database();
  expect_progress_without_failures();
}

TEST_P(AllShelvesSlowTest, WritesOfAnotherPoolStallNoDisk) {
  set_device_rates(GetParam().slow_mib_per_second);
  start_database();
  const Task<> other_pool = write_for_another_pool();
  expect_progress_without_failures();
}

std::vector<SlowShelfCase> list_slowdowns() {
  return {{"Device", Slowdown::kDevice},
          {"Device", Slowdown::kDevice, false},
          {"DataWrites", Slowdown::kDataWrites, false},
          {"OneDisk", Slowdown::kOneDisk},
          {"LinkRate", Slowdown::kLinkRate},
          {"Latency", Slowdown::kLatency},
          {"PacketLoss", Slowdown::kPacketLoss}};
}

INSTANTIATE_TEST_SUITE_P(Causes, OneSlowShelfTest, testing::ValuesIn(list_slowdowns()),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Causes, ReadOnlyLoadTest,
                         testing::Values(SlowShelfCase{"Device"},
                                         SlowShelfCase{"OneDisk", Slowdown::kOneDisk},
                                         SlowShelfCase{"LinkRate", Slowdown::kLinkRate, false},
                                         SlowShelfCase{"Latency", Slowdown::kLatency},
                                         SlowShelfCase{"PacketLoss", Slowdown::kPacketLoss}),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Causes, SlowShelfSafetyTest, testing::Values(SlowShelfCase{"Device"}),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(
    Journals, AllShelvesSlowTest,
    testing::Values(
        SlowShelfCase{.name = "LargeRate3", .journal_mib = 256, .slow_mib_per_second = 3},
        SlowShelfCase{.name = "LargeRate1", .journal_mib = 256},
        SlowShelfCase{.name = "LargeRate1", .is_journal_sync = false, .journal_mib = 256},
        SlowShelfCase{.name = "SmallRate1"}),
    testing::PrintToStringParamName());

}  // namespace
}  // namespace pairstore::simulation
