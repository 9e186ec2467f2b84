// A congested network must not be mistaken for a failed shelf: each reaction adds traffic.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "base/test_hooks.h"
#include "manager/admin/pool_move.h"
#include "runtime/condition.h"
#include "simulation/cluster/simulated_cluster.h"

namespace pairstore::simulation {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kVolumeSize = 32 * kMiB;
constexpr LinkConditions kCongestedLink{.delay = {2ms, 30ms}, .bytes_per_second = 50 * kMiB};

ClusterOptions make_cluster_options(uint64_t seed) {
  spdlog::set_level(spdlog::level::err);
  ClusterOptions options{.seed = seed, .config = make_cluster_config(8 * kVolumeSize)};
  options.config.pairs[0].journal_size_bytes = 32 * kMiB;
  options.config.settings.store.read_cache_size = kMiB;
  return options;
}

uint64_t get_probe_count(std::string_view name) { return get_test_hooks().probe_counts[name]; }

class SlowNetworkTest : public testing::TestWithParam<uint64_t> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.wait_until_healthy());
    volume_id_ = world_.run_task(create_volume(client_, "data", kVolumeSize)).value();
    ASSERT_TRUE(world_.run_task(write_volume(client_, volume_id_, 0, make_data(kVolumeSize))));
    world_.run_for(3s);
  }

  // Runs 16 closed loops. Probe counts and the members below then cover only this call.
  void run_load(Duration duration, double read_fraction) {
    get_test_hooks().probe_counts.clear();
    request_count_ = 0;
    longest_latency_ = {};
    std::array<Task<>, 16> tasks;
    for (Task<>& task : tasks) task = send_requests(clock_.get_time() + duration, read_fraction);
    for (Task<>& task : tasks) world_.run_task(std::move(task));
  }

  // Delays one shelf after another for as long as a TCP retransmission timeout does.
  Task<> inject_packet_losses() {
    const Machine& owner = cluster_.get_controller(0).get_machine();
    for (size_t index = 0;; ++index) {
      const Machine& shelf = cluster_.get_shelf(index % kQuorumShelfCount).get_machine();
      network_.set_one_way_cut(owner, shelf, true);
      co_await sleep_for(clock_, 200ms);
      network_.set_one_way_cut(owner, shelf, false);
      co_await sleep_for(clock_, 150ms);
    }
  }

  SimulatedCluster cluster_{make_cluster_options(GetParam())};
  World& world_ = cluster_.get_world();
  SimulatedNetwork& network_ = world_.get_network();
  Clock& clock_ = cluster_.get_operator_process();
  uint64_t request_count_ = 0;
  Duration longest_latency_{};

 private:
  static Bytes make_data(size_t size) { return Bytes(size, std::byte{1}); }

  Task<> send_requests(TimePoint end_time, double read_fraction) {
    Random& random = world_.get_random();
    while (clock_.get_time() < end_time) {
      const TimePoint start_time = clock_.get_time();
      const uint64_t offset = random.draw_below(kVolumeSize / kBlockSize) * kBlockSize;
      if (random.draw_bool(read_fraction)) {
        const Result<Bytes> data = co_await read_volume(client_, volume_id_, offset, kBlockSize);
        EXPECT_TRUE(data == make_data(kBlockSize));
      } else {
        const Status status =
            co_await write_volume(client_, volume_id_, offset, make_data(kBlockSize));
        EXPECT_TRUE(status);
      }
      ++request_count_;
      longest_latency_ = std::max(longest_latency_, clock_.get_time() - start_time);
      co_await sleep_for(clock_, 10ms);
    }
  }

  PoolClient& client_ = cluster_.add_client("host");
  VolumeId volume_id_ = 0;
};

TEST_P(SlowNetworkTest, ReadsAreRarelyReconstructed) {
  network_.set_all_conditions(kCongestedLink);
  run_load(20s, /*read_fraction=*/1);
  EXPECT_LT(get_probe_count("stripes.hedged_read") + get_probe_count("stripes.degraded_read"),
            request_count_ / 50);
}

TEST_P(SlowNetworkTest, SurvivorRarelyWritesTheSpareLogDisk) {
  cluster_.get_controller(0).kill();
  run_load(2s, /*read_fraction=*/0);
  network_.set_all_conditions(kCongestedLink);
  run_load(20s, /*read_fraction=*/0);
  EXPECT_LE(get_probe_count("disk_log.hedged"), 4);
}

TEST_P(SlowNetworkTest, SurvivorStopsWaitingForOneSlowShelf) {
  cluster_.get_controller(0).kill();
  const Machine& survivor = cluster_.get_controller(1).get_machine();
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    network_.set_all_conditions({});
    LinkConditions& link =
        network_.get_conditions(survivor, cluster_.get_shelf(index).get_machine());
    for (Duration delay = 2ms; delay < 100ms; delay += delay / 4) {
      link.delay = {delay, delay};
      run_load(1s, /*read_fraction=*/0);
    }
    EXPECT_LT(longest_latency_, 25ms) << "shelf " << index;
  }
}

TEST_P(SlowNetworkTest, SteadyPacketLossRollsBackNoCheckpoint) {
  network_.set_all_conditions(kCongestedLink);
  const Task<> losses = inject_packet_losses();
  run_load(5s, /*read_fraction=*/0.3);
  run_load(30s, /*read_fraction=*/0.3);
  EXPECT_EQ(get_probe_count("store.checkpoint_rolled_back"), 0);
  EXPECT_GE(get_probe_count("store.checkpoint_written"), 20);
}

TEST_P(SlowNetworkTest, FrozenShelfPausesASurvivorForLessThan50MillisecondsAfterCongestion) {
  cluster_.get_controller(0).kill();
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    network_.set_all_conditions(kCongestedLink);
    run_load(3s, /*read_fraction=*/0.5);
    network_.set_all_conditions({});
    run_load(1s, /*read_fraction=*/0.5);
    Process& shelf = cluster_.get_shelf(index).get_process();
    shelf.freeze();
    run_load(3s, /*read_fraction=*/0.5);
    shelf.resume();
    EXPECT_LT(longest_latency_, 50ms) << "shelf " << index;
  }
}

// The periodic survey reads 256 KiB of each disk, which takes 4 s.
TEST_P(SlowNetworkTest, ReplyThatArrivesSlowlyIsNoTimeout) {
  network_.set_all_conditions({.bytes_per_second = 64 * kKiB, .window_size = 16 * kKiB});
  run_load(30s, /*read_fraction=*/1);
  EXPECT_EQ(get_probe_count("shelf_client.timeout"), 0);
}

TEST_P(SlowNetworkTest, NoRateMeasurementDelaysTheOpeningOfTheStore) {
  network_.set_all_conditions({.delay = {100ms, 100ms}, .bytes_per_second = 128 * kKiB});
  cluster_.get_controller(0).kill();
  EXPECT_TRUE(cluster_.poll_until([this] { return cluster_.find_owner() == 1; }, 2s));
}

TEST_P(SlowNetworkTest, RebuildOverlapsItsRoundTrips) {
  network_.set_all_conditions({.delay = {20ms, 20ms}, .window_size = 4 * kMiB});
  SimulatedShelf& shelf = cluster_.get_shelf(1);
  shelf.kill();
  shelf.get_storage().remove_all_files();
  shelf.start();
  const auto is_degraded = [this] {
    return cluster_.get_controller(0).get_status().degraded_bytes() > 0;
  };
  ASSERT_TRUE(cluster_.poll_until(is_degraded));
  // 40 stripes of three round trips each would take 4.8 s in sequence.
  EXPECT_TRUE(cluster_.poll_until(std::not_fn(is_degraded), 2500ms));
}

TEST_P(SlowNetworkTest, GivebackWaitsForAnOwnerWhoseStatusReplyIsLate) {
  cluster_.set_pair_link_cut(true);
  cluster_.get_controller(0).kill();
  run_load(3s, /*read_fraction=*/0);
  cluster_.get_controller(0).start();
  Process& process = cluster_.get_operator_process();
  network_.set_one_way_cut(cluster_.get_controller(1).get_machine(), process.get_machine(), true);
  auto giveback = give_back_to_controller(
      process, {.pair_pools = {cluster_.get_pool()}, .controller_index = 0}, {});
  world_.run_for(2s);
  network_.restore_all_links();
  const Result<std::string> result = world_.run_task(std::move(giveback)).at(0);
  EXPECT_TRUE(result) << result.error().message;
  EXPECT_EQ(cluster_.find_owner(), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SlowNetworkTest, testing::Range<uint64_t>(1, 4));

}  // namespace
}  // namespace pairstore::simulation
