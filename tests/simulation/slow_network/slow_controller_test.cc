// With detection.compare_speed, a pool leaves a saturated controller only for a much faster one.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "base/test_hooks.h"
#include "runtime/condition.h"
#include "simulation/cluster/simulated_cluster.h"

namespace pairstore::simulation {
namespace {

using namespace std::chrono_literals;

// Of each path. The three shelves' together exceed what counts as an impaired network.
constexpr uint64_t kSlowPathRate = 10 * kMiB;
constexpr uint64_t kFastPathRate = 6 * kSlowPathRate;

class SlowControllerTest : public testing::Test {
 protected:
  static constexpr size_t kSize = 64 * kKiB;

  static ClusterOptions make_options() {
    spdlog::set_level(spdlog::level::err);
    ClusterOptions options;
    options.config.pairs[0].journal_size_bytes = 32 * kMiB;
    options.config.settings.journal = {};
    options.config.settings.detection.compare_speed = true;
    options.config.settings.giveback = {.automatic = true, .stable_period = 2s};
    return options;
  }

  void SetUp() override {
    ASSERT_TRUE(cluster_.wait_until_healthy());
    volume_id_ = world_.run_task(create_volume(client_, "data", 8 * kMiB)).value();
    get_test_hooks().probe_counts.clear();
  }

  void start_writers(size_t writer_count = 16) {
    for (size_t index = 0; index < writer_count; ++index) writers_.push_back(run_writer());
  }

  void write_data(size_t size) {
    EXPECT_TRUE(world_.run_task(write_volume(client_, volume_id_, 0, Bytes(size, std::byte{1}))));
  }

  void set_send_rate(size_t controller_index, uint64_t bytes_per_second) {
    SimulatedNetwork& network = world_.get_network();
    const Machine& machine = cluster_.get_controller(controller_index).get_machine();
    for (size_t index = 0; index < kQuorumShelfCount; ++index) {
      network.get_conditions(machine, cluster_.get_shelf(index).get_machine()).bytes_per_second =
          bytes_per_second;
    }
  }

  // Returns the writes per second.
  double measure_write_rate(Duration duration) {
    const uint64_t initial_count = write_count_;
    world_.run_for(duration);
    return static_cast<double>(write_count_ - initial_count) / to_seconds(duration);
  }

  bool wait_for_owner(size_t controller_index, Duration timeout) {
    return cluster_.poll_until([&] { return cluster_.find_owner() == controller_index; }, timeout);
  }

  static uint64_t count_probe(const char* name) { return get_test_hooks().probe_counts[name]; }

  SimulatedCluster cluster_{make_options()};
  World& world_ = cluster_.get_world();
  bool is_load_stopped_ = false;

 private:
  Task<> run_writer() {
    while (!is_load_stopped_) {
      const uint64_t offset = world_.get_random().draw_below(8 * kMiB / kSize) * kSize;
      const Status status =
          co_await write_volume(client_, volume_id_, offset, Bytes(kSize, std::byte{1}));
      EXPECT_TRUE(status);
      ++write_count_;
    }
  }

  PoolClient& client_ = cluster_.add_client("host");
  VolumeId volume_id_ = 0;
  uint64_t write_count_ = 0;
  std::vector<Task<>> writers_;
};

TEST_F(SlowControllerTest, ThePoolLeavesASlowOwnerUntilItHasProvedFast) {
  set_send_rate(0, kSlowPathRate);
  set_send_rate(1, kFastPathRate);
  start_writers();
  ASSERT_TRUE(wait_for_owner(1, 10s));
  is_load_stopped_ = true;
  world_.run_for(60s);
  EXPECT_EQ(count_probe("takeover.serving"), 1);
  EXPECT_THAT(cluster_.get_controller(1).get_status().mirror_obstacle(),
              testing::HasSubstr("controller0 is slow: it sends"));

  set_send_rate(0, kFastPathRate);
  EXPECT_TRUE(wait_for_owner(0, 30s));
  EXPECT_TRUE(cluster_.wait_until_healthy());
}

// A probe takes the hosts' bandwidth and CPU time.
TEST_F(SlowControllerTest, ABacklogThatDelaysNoWriteStartsNoRound) {
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    cluster_.get_shelf(index).set_data_write_limit(256 * kKiB);
  }
  write_data(8 * kMiB);
  for (int index = 0; index < 100; ++index) {
    write_data(kSize);
    world_.run_for(30ms);
  }
  ASSERT_GT(cluster_.get_controller(0).get_status().journal_used_bytes(), 8 * kMiB);
  EXPECT_EQ(count_probe("speed.probed"), 0);
}

// The rounds have become rare by then, and only the falling traffic starts one in time.
TEST_F(SlowControllerTest, AnOwnerThatSlowsDownDuringAnOverloadIsFoundInTime) {
  for (size_t index = 0; index < kControllerCount; ++index) set_send_rate(index, kSlowPathRate);
  start_writers();
  world_.run_for(37s);
  set_send_rate(0, kSlowPathRate / 5);
  world_.run_for(10s);
  const double rate = measure_write_rate(12s);
  EXPECT_EQ(cluster_.find_owner(), 1);
  EXPECT_EQ(count_probe("takeover.serving"), 1);
  cluster_.get_controller(0).power_off();
  EXPECT_GT(rate, 0.9 * measure_write_rate(5s));
}

// A verdict would keep the mirror stale for long after the outage.
TEST_F(SlowControllerTest, APartnerWithoutShelvesIsNotFoundSlow) {
  for (size_t index = 0; index < kControllerCount; ++index) set_send_rate(index, kSlowPathRate);
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    world_.get_network().set_two_way_cut(cluster_.get_controller(1).get_machine(),
                                         cluster_.get_shelf(index).get_machine(), true);
  }
  start_writers();
  world_.run_for(15s);
  EXPECT_GT(count_probe("speed.probed"), 0);
  EXPECT_EQ(count_probe("speed.partner_is_slow"), 0);
}

TEST_F(SlowControllerTest, AControllerThatReturnsSlowGetsNoResync) {
  set_send_rate(0, kSlowPathRate / 5);
  set_send_rate(1, kSlowPathRate);
  cluster_.get_controller(0).power_off();
  start_writers();
  world_.run_for(5s);
  cluster_.get_controller(0).power_on();
  world_.run_for(15s);
  EXPECT_EQ(count_probe("speed.partner_is_slow"), 1);
  EXPECT_EQ(count_probe("resync.started"), 0);
}

TEST_F(SlowControllerTest, AControllerThatReturnsFastGetsItsResyncAfterOneProbe) {
  set_send_rate(0, kFastPathRate);
  set_send_rate(1, kSlowPathRate);
  cluster_.get_controller(0).power_off();
  start_writers(/*writer_count=*/1);
  world_.run_for(5s);
  cluster_.get_controller(0).power_on();
  EXPECT_TRUE(cluster_.poll_until([] { return count_probe("resync.started") > 0; }, 2s));
  EXPECT_EQ(count_probe("speed.probed"), 1);
}

TEST_F(SlowControllerTest, ThePoolMovesBackOnceIfTheControllersExchangeTheirSpeeds) {
  set_send_rate(0, kSlowPathRate / 5);
  set_send_rate(1, kSlowPathRate);
  start_writers();
  ASSERT_TRUE(wait_for_owner(1, 10s));
  world_.run_for(3s);
  set_send_rate(0, kSlowPathRate);
  set_send_rate(1, kSlowPathRate / 5);
  world_.run_for(45s);
  EXPECT_EQ(cluster_.find_owner(), 0);
  EXPECT_EQ(count_probe("takeover.serving"), 2);
}

TEST_F(SlowControllerTest, TwoEquallySlowControllersMoveNothing) {
  for (size_t index = 0; index < kControllerCount; ++index) set_send_rate(index, kSlowPathRate);
  start_writers();
  world_.run_for(20s);
  EXPECT_GE(count_probe("speed.probed"), 2);
  EXPECT_EQ(count_probe("speed.partner_is_slow"), 0);
  EXPECT_EQ(count_probe("takeover.serving"), 0);
}

TEST_F(SlowControllerTest, SlowDisksMoveNothing) {
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    cluster_.get_shelf(index).get_storage().get_conditions().bytes_per_second = kSlowPathRate;
  }
  start_writers();
  world_.run_for(20s);
  EXPECT_GE(count_probe("speed.probed"), 2);
  EXPECT_EQ(count_probe("speed.partner_is_slow"), 0);
  EXPECT_EQ(count_probe("takeover.serving"), 0);
}

TEST_F(SlowControllerTest, AnIdlePairRunsNoProbe) {
  set_send_rate(0, kSlowPathRate);
  world_.run_for(60s);
  EXPECT_EQ(count_probe("speed.probed"), 0);
}

}  // namespace
}  // namespace pairstore::simulation
