// Hundreds of hosts on a few volumes, while the rate of all devices drops far below their load.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <list>

#include "runtime/condition.h"
#include "simulation/cluster/simulated_cluster.h"

namespace pairstore::simulation {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kSharedVolumeSize = 32 * kMiB;
constexpr uint64_t kFastBytesPerSecond = 60 * kMiB;
constexpr Duration kSlowDuration = 60s;

struct HostGroup {
  std::string volume_name;
  size_t host_count;
  size_t queue_depth;  // Of each host.
  size_t request_size;
  double read_probability;
  // Between the starts of one host's requests, while it has fewer than queue_depth in flight.
  Duration request_interval{};
  uint64_t range_size = kSharedVolumeSize;
  std::optional<WriterIdentity> identity;  // By default, that of the administrator.
};

struct GroupStatistics {
  uint64_t write_count = 0;
  Duration longest_latency{};
};

class ManyHostsTest : public testing::TestWithParam<uint64_t> {
 protected:
  static ClusterOptions make_options() {
    spdlog::set_level(spdlog::level::err);
    ClusterOptions options{.config = make_cluster_config(48 * kSharedVolumeSize)};
    options.config.pairs[0].journal_size_bytes = 256 * kMiB;
    options.config.settings.journal.sync = true;
    options.config.settings.store.read_cache_size = kMiB;
    return options;
  }

  void SetUp() override { ASSERT_TRUE(cluster_.wait_until_healthy()); }

  GroupStatistics& start_group(const HostGroup& group) {
    VolumeId& volume_id = volume_ids_[group.volume_name];
    if (volume_id == 0) {
      const std::string& name = group.volume_name;
      volume_id = world_.run_task(create_volume(administrator_, name, kSharedVolumeSize)).value();
      proto::Command command;
      command.mutable_access()->set_volume_name(name);
      command.mutable_access()->set_is_shared(true);
      EXPECT_TRUE(world_.run_task(administrator_.execute_command(command)));
      EXPECT_TRUE(world_.run_task(
          write_volume(administrator_, volume_id, 0, Bytes(group.range_size, std::byte{1}))));
    }
    GroupStatistics& statistics = statistics_.emplace_back();
    for (size_t host_index = 0; host_index < group.host_count; ++host_index) {
      PoolClient& client =
          cluster_.add_client(fmt::format("host{}", host_count_++), {.identity = group.identity});
      for (size_t index = 0; index < group.queue_depth; ++index) {
        tasks_.push_back(send_requests(client, volume_id, group, statistics));
      }
    }
    return statistics;
  }

  // Starts all groups on fast devices. The statistics cover only the time after the drop.
  void run_with_slow_devices() {
    world_.run_for(3s);
    set_device_rate(kFastBytesPerSecond);
    is_started_ = true;
    world_.run_for(1s);
    std::ranges::fill(statistics_, GroupStatistics());
    set_device_rate(GetParam() * kKiB);
    world_.run_for(kSlowDuration);
  }

  // Completes the requests that have waited for the slow devices.
  void restore_device_rate() {
    set_device_rate(kFastBytesPerSecond);
    world_.run_for(1s);
    for (const GroupStatistics& group : statistics_) {
      fmt::print("{} writes, longest request {:.1f} s\n", group.write_count,
                 to_seconds(group.longest_latency));
    }
  }

  // Each attach suspends the writes of the hosts that have the administrator's identity.
  Task<> attach_repeatedly(std::string volume_name, Duration interval) {
    while (true) {
      co_await sleep_for(clock_, interval);
      const Status status =
          co_await administrator_.attach_volume(volume_ids_.at(volume_name), /*is_forced=*/false);
      EXPECT_TRUE(status);
    }
  }

 private:
  void set_device_rate(uint64_t bytes_per_second) {
    for (size_t index = 0; index < kQuorumShelfCount; ++index) {
      cluster_.get_shelf(index).get_storage().get_conditions().bytes_per_second = bytes_per_second;
    }
  }

  Task<> send_requests(PoolClient& client, VolumeId volume_id, HostGroup group,
                       GroupStatistics& statistics) {
    auto& random = world_.get_random();
    const Duration interval = group.request_interval * group.queue_depth;
    while (!is_started_) co_await sleep_for(clock_, 100ms);
    co_await sleep_for(clock_, random.draw_duration({0s, interval}));
    while (true) {
      const TimePoint start_time = clock_.get_time();
      const uint64_t offset =
          random.draw_below(group.range_size / group.request_size) * group.request_size;
      const bool is_read = random.draw_bool(group.read_probability);
      if (is_read) {
        const Result<Bytes> data =
            co_await read_volume(client, volume_id, offset, group.request_size);
        EXPECT_TRUE(data);
      } else {
        const Status status = co_await write_volume(client, volume_id, offset,
                                                    Bytes(group.request_size, std::byte{1}));
        EXPECT_TRUE(status) << status.error().message;
      }
      const Duration latency = clock_.get_time() - start_time;
      if (!is_read) ++statistics.write_count;
      statistics.longest_latency = std::max(statistics.longest_latency, latency);
      if (latency < interval) co_await sleep_for(clock_, interval - latency);
    }
  }

  SimulatedCluster cluster_{make_options()};
  World& world_ = cluster_.get_world();
  std::list<GroupStatistics> statistics_;
  bool is_started_ = false;
  Clock& clock_ = cluster_.get_operator_process();
  PoolClient& administrator_ = cluster_.add_client("administrator");
  std::map<std::string, VolumeId> volume_ids_;
  size_t host_count_ = 0;
  std::vector<Task<>> tasks_;
};

// The open loops offer more than the devices' rate, so their hosts wait for their own queues.
TEST_P(ManyHostsTest, VolumesGetEqualSharesWhateverTheirNumberOfHosts) {
  const GroupStatistics& hot = start_group({"hot", 8, 4, 4 * kKiB, 0.5, 20ms, 256 * kKiB});
  const GroupStatistics& one_host = start_group({"one_host", 1, 256, 8 * kKiB, 0, 10ms});
  const GroupStatistics& open_loop = start_group({"open_loop", 100, 16, 8 * kKiB, 0.75, 100ms});
  const GroupStatistics& closed_loop = start_group({"closed_loop", 32, 8, 8 * kKiB, 0.3});
  std::vector<const GroupStatistics*> shallow_groups{&hot};
  for (const char* volume_name : {"open_loop", "closed_loop", "database"}) {
    shallow_groups.push_back(&start_group({volume_name, 1, 1, 8 * kKiB, 0.5, 10ms}));
  }
  run_with_slow_devices();

  for (const GroupStatistics* group : {&one_host, &open_loop}) {
    EXPECT_NEAR(static_cast<double>(group->write_count) / closed_loop.write_count, 1, 0.15);
  }
  // The disk log has a third of its device beside reads and checkpoints, less its padding.
  const uint64_t written_bytes =
      (hot.write_count * 4 * kKiB) +
      ((one_host.write_count + open_loop.write_count + closed_loop.write_count) * 8 * kKiB);
  EXPECT_GT(written_bytes, 0.3 * to_seconds(kSlowDuration) * GetParam() * kKiB);
  restore_device_rate();
  for (const GroupStatistics* group : shallow_groups) {
    EXPECT_LT(to_seconds(group->longest_latency), 15);
  }
  // This group waits for its own 2 MiB in flight, so its latency is inverse to the rate.
  EXPECT_LT(to_seconds(closed_loop.longest_latency), 10.0 * 3072 / GetParam());
}

TEST_P(ManyHostsTest, LightVolumesLeaveHalfOfTheDevicesToTheOthers) {
  start_group({"database", 1, 1, 4 * kKiB, 0, 10ms, kMiB});
  std::array<std::vector<const GroupStatistics*>, 2> groups;  // Light and heavy.
  for (size_t index = 0; index < 12; ++index) {
    const bool is_heavy = index % 2 == 1;
    groups[is_heavy].push_back(&start_group(
        {fmt::format("volume{}", index), 1, is_heavy ? 64U : 16U, 8 * kKiB, 0, 0s, kMiB}));
  }
  run_with_slow_devices();
  for (size_t index = 0; index < groups[0].size(); ++index) {
    EXPECT_GT(groups[1][index]->write_count, 0.8 * groups[0][index]->write_count);
  }
}

TEST_P(ManyHostsTest, WritesCompleteAlthoughTheyAreSuspendedBeforeEachTurn) {
  start_group({"database", 1, 1, 4 * kKiB, 0, 100ms, kMiB});
  const GroupStatistics& others =
      start_group({"streams", 24, 1, 256 * kKiB, 0, 0s, kSharedVolumeSize,
                   WriterIdentity{.machine_name = "other", .machine_id = 2, .boot_id = 2}});
  const GroupStatistics& suspended = start_group({"streams", 1, 1, 256 * kKiB, 0});
  // Half of the time that one turn of all hosts takes.
  const Task<> attaches = attach_repeatedly("database", 1500ms * 3072 / GetParam());
  run_with_slow_devices();
  EXPECT_GT(suspended.write_count, 0.5 * others.write_count / 24);
  restore_device_rate();
  EXPECT_LT(to_seconds(suspended.longest_latency), 15);
}

// KiB/s. Two pools share the devices of a shelf.
INSTANTIATE_TEST_SUITE_P(Devices, ManyHostsTest, testing::Values(1536, 3072));

}  // namespace
}  // namespace pairstore::simulation
