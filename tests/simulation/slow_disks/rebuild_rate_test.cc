// A rebuild on devices with a FIFO queue, beside a database with an open-loop load.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "base/task_set.h"
#include "runtime/condition.h"
#include "simulation/cluster/simulated_cluster.h"

namespace pairstore::simulation {
namespace {

// The parameter is the bandwidth of each shelf's device, in MiB/s.
class RebuildRateTest : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr uint64_t kStoredBytes = 384 * kMiB;
  static constexpr size_t kRequestSize = 8 * kKiB;
  static constexpr Duration kMeanRequestInterval = std::chrono::microseconds(250);

  struct Measurement {
    double seconds = 0;
    double read_p99_ms = 0;
  };

  static ClusterOptions make_options() {
    spdlog::set_level(spdlog::level::err);
    ClusterOptions options{.config = make_cluster_config(2 * kStoredBytes)};
    options.config.pairs[0].journal_size_bytes = 64 * kMiB;
    options.config.settings.store.read_cache_size = kMiB;
    return options;
  }

  void SetUp() override {
    world_.get_thread_conditions().preemption_probability = 0;  // It would determine the p99.
    ASSERT_TRUE(cluster_.wait_until_healthy());
    volume_id_ = world_.run_task(create_volume(client_, "volume", kStoredBytes)).value();
    for (uint64_t offset = 0; offset < kStoredBytes; offset += kMiB) {
      ASSERT_TRUE(
          world_.run_task(write_volume(client_, volume_id_, offset, Bytes(kMiB, std::byte{1}))));
    }
    world_.run_for(std::chrono::seconds(3));
    for (size_t index = 0; index < kQuorumShelfCount; ++index) {
      cluster_.get_shelf(index).get_storage().get_conditions().bytes_per_second = GetParam() * kMiB;
    }
  }

  Task<> send_request(bool is_read) {
    const uint64_t offset =
        world_.get_random().draw_below(kStoredBytes / kRequestSize) * kRequestSize;
    const TimePoint start_time = clock_.get_time();
    if (is_read) {
      const Result<Bytes> data = co_await read_volume(client_, volume_id_, offset, kRequestSize);
      EXPECT_TRUE(data == Bytes(kRequestSize, std::byte{1}));
      read_latencies_.push_back(clock_.get_time() - start_time);
    } else {
      Bytes data(kRequestSize, std::byte{1});
      const Status status = co_await write_volume(client_, volume_id_, offset, std::move(data));
      EXPECT_TRUE(status);
    }
  }

  Task<> run_database() {
    for (uint64_t index = 0;; ++index) {
      co_await sleep_for(
          clock_, Duration(world_.get_random().draw_below(2 * kMeanRequestInterval.count())));
      requests_.add_task(send_request(/*is_read=*/index % 4 != 0));
    }
  }

  Measurement measure_until(const std::function<bool()>& is_finished) {
    read_latencies_.clear();
    const TimePoint start_time = clock_.get_time();
    EXPECT_TRUE(cluster_.poll_until(is_finished));
    std::ranges::sort(read_latencies_);
    return {to_seconds(clock_.get_time() - start_time),
            read_latencies_.empty()
                ? 0
                : 1000 * to_seconds(read_latencies_[read_latencies_.size() * 99 / 100])};
  }

  Measurement measure_rebuild() {
    const auto is_rebuilding = [this] {
      return cluster_.get_controller(0).get_status().redundancy().has_rebuild();
    };
    SimulatedShelf& shelf = cluster_.get_shelf(0);
    shelf.kill();
    shelf.get_storage().remove_file(shelf.get_disk_path("data0"));
    shelf.start();
    EXPECT_TRUE(cluster_.poll_until(is_rebuilding));
    return measure_until([&] { return !is_rebuilding(); });
  }

  SimulatedCluster cluster_{make_options()};
  World& world_ = cluster_.get_world();
  Clock& clock_ = cluster_.get_operator_process();
  PoolClient& client_ = cluster_.add_client("database");
  VolumeId volume_id_ = 0;
  std::vector<Duration> read_latencies_;
  TaskSet requests_;
};

TEST_P(RebuildRateTest, UsesIdleDevicesAndKeepsADatabaseWithinTwiceItsP99) {
  const Measurement idle = measure_rebuild();
  ASSERT_TRUE(cluster_.wait_until_healthy());
  Task<> database = run_database();
  const TimePoint end_time = clock_.get_time() + std::chrono::seconds(3);
  const Measurement alone = measure_until([&] { return clock_.get_time() >= end_time; });
  const Measurement loaded = measure_rebuild();
  database = {};
  ASSERT_TRUE(world_.run_until([this] { return requests_.get_running_count() == 0; }));
  fmt::print(
      "without hosts {:.2f} s; with the database {:.2f} s, p99 {:.2f} instead of {:.2f} ms\n",
      idle.seconds, loaded.seconds, loaded.read_p99_ms, alone.read_p99_ms);
  EXPECT_LT(loaded.read_p99_ms, 2 * alone.read_p99_ms);
  // The shelf with the empty disk transfers three quarters of the data's size.
  EXPECT_LT(idle.seconds, 0.5 + (1.5 * kStoredBytes / static_cast<double>(GetParam() * kMiB)));
}

INSTANTIATE_TEST_SUITE_P(Bandwidths, RebuildRateTest, testing::Values(300, 3000));

}  // namespace
}  // namespace pairstore::simulation
