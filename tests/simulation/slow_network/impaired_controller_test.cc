// A pool leaves a controller whose network is worse than its partner's, and stays otherwise.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "base/test_hooks.h"
#include "runtime/condition.h"
#include "simulation/cluster/simulated_cluster.h"

namespace pairstore::simulation {
namespace {

using namespace std::chrono_literals;

constexpr size_t kWriteSize = 32 * kKiB;
constexpr LinkConditions kLossyPath{.loss_probability = 0.2};
constexpr LinkConditions kDistantPath{.delay = {50ms, 50ms}};
// Unsplit, a whole window of requests would arrive at one instant.
constexpr LinkConditions kCappedPath{.bytes_per_second = 512 * kKiB, .split_probability = 0.9};

enum Peers : uint8_t { kShelves = 1, kHosts = 2, kLink = 4, kAllPeers = 7 };

struct NetworkFault {
  const char* name;
  LinkConditions conditions;
  bool has_journal_sync = true;
  bool has_default_settings = false;  // Local logs, and detection.compare_speed.
};

ClusterOptions make_impaired_cluster_options(const NetworkFault& fault) {
  spdlog::set_level(spdlog::level::err);
  ClusterOptions options{.seed = 1U + GTEST_FLAG_GET(random_seed)};
  options.config.pairs[0].journal_size_bytes = 32 * kMiB;
  options.config.settings.journal.sync = fault.has_journal_sync;
  if (fault.has_default_settings) {
    options.config.settings.journal = {};
    options.config.settings.detection.compare_speed = true;
  }
  options.config.settings.giveback = {.automatic = true, .stable_period = 2s};
  return options;
}

class ImpairedControllerTest : public testing::TestWithParam<NetworkFault> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.wait_until_healthy());
    volume_id_ = world_.run_task(create_volume(client_, "data", kMiB)).value();
    for (size_t index = 0; index < writers_.size(); ++index) writers_[index] = run_writer(index);
    world_.run_for(1s);
    get_test_hooks().probe_counts.clear();
  }

  void set_conditions(size_t controller_index, Peers peers, const LinkConditions& conditions) {
    const Machine& machine = cluster_.get_controller(controller_index).get_machine();
    const auto set_path = [&](const Machine& peer, NetworkPlane plane = NetworkPlane::kMain) {
      world_.get_network().get_conditions(machine, peer, plane) = conditions;
      world_.get_network().get_conditions(peer, machine, plane) = conditions;
    };
    for (size_t index = 0; index < kQuorumShelfCount && (peers & kShelves) != 0; ++index) {
      set_path(cluster_.get_shelf(index).get_machine());
    }
    if ((peers & kHosts) != 0) set_path(host_process_.get_machine());
    if ((peers & kLink) != 0) {
      set_path(cluster_.get_controller(1 - controller_index).get_machine(),
               NetworkPlane::kPairLink);
    }
  }

  Duration measure_longest_latency(Duration duration) {
    longest_latency_ = {};
    world_.run_for(duration);
    return longest_latency_;
  }

  bool wait_for_owner(size_t controller_index, Duration timeout) {
    return cluster_.poll_until([&] { return cluster_.find_owner() == controller_index; }, timeout);
  }

  // Returns at the instant at which the partner fences the owner.
  bool wait_for_takeover_start() {
    return world_.run_until([] { return get_probe_count("takeover.started") > 0; }, 15s);
  }

  static uint64_t get_probe_count(const char* name) { return get_test_hooks().probe_counts[name]; }
  static uint64_t get_takeover_count() { return get_probe_count("takeover.serving"); }

  void expect_move_and_return(Peers peers) {
    set_conditions(0, peers, GetParam().conditions);
    ASSERT_TRUE(wait_for_owner(1, 8s));
    EXPECT_LT(measure_longest_latency(4s), 5s);
    EXPECT_LT(measure_longest_latency(8s), 50ms);
    set_conditions(0, peers, {});
    EXPECT_EQ(get_takeover_count(), 1);
    EXPECT_TRUE(wait_for_owner(0, 30s));
    EXPECT_TRUE(cluster_.wait_until_healthy());
  }

  SimulatedCluster cluster_{make_impaired_cluster_options(GetParam())};
  World& world_ = cluster_.get_world();
  VolumeId volume_id_ = 0;

 private:
  // Each read checks that no takeover has lost the write before it.
  Task<> run_writer(size_t index) {
    Clock& clock = cluster_.get_operator_process();
    for (uint8_t version = 1;; ++version) {
      const Bytes data(kWriteSize, std::byte{version});
      const TimePoint start_time = clock.get_time();
      const Status status = co_await write_volume(client_, volume_id_, index * kWriteSize, data);
      EXPECT_TRUE(status);
      longest_latency_ = std::max(longest_latency_, clock.get_time() - start_time);
      const Result<Bytes> stored =
          co_await read_volume(client_, volume_id_, index * kWriteSize, kSectorSize);
      EXPECT_TRUE(stored == Bytes(kSectorSize, std::byte{version}));
      co_await sleep_for(clock, 150ms);
    }
  }

  Process& host_process_ = world_.add_process("host");
  PoolClient& client_ =
      host_process_.adopt_object(create_pool_client(host_process_, cluster_.get_pool(), {}));
  Duration longest_latency_{};
  std::array<Task<>, 8> writers_;
};

TEST_P(ImpairedControllerTest, PoolLeavesAnOwnerWithABadNetwork) {
  expect_move_and_return(kAllPeers);
}

TEST_P(ImpairedControllerTest, PoolLeavesAnOwnerWithBadShelfPaths) {
  expect_move_and_return(kShelves);
}

TEST_P(ImpairedControllerTest, PoolLeavesAnOwnerWithBadHostPaths) {
  expect_move_and_return(kHosts);
}

TEST_P(ImpairedControllerTest, PoolStaysIfBothControllersAreImpaired) {
  for (size_t index = 0; index < kControllerCount; ++index) {
    set_conditions(index, kAllPeers, GetParam().conditions);
  }
  world_.run_for(40s);
  EXPECT_EQ(get_test_hooks().probe_counts["standby.takes_over_slow_owner"], 0);
}

TEST_P(ImpairedControllerTest, PoolDoesNotReturnBeforeTheOwnerRecovers) {
  set_conditions(0, kShelves, GetParam().conditions);
  world_.run_for(40s);
  EXPECT_EQ(cluster_.find_owner(), 1);
  EXPECT_EQ(get_takeover_count(), 1);
}

TEST_P(ImpairedControllerTest, DiskLogReplacesTheMirrorOfABadPartner) {
  set_conditions(1, kAllPeers, GetParam().conditions);
  world_.run_for(6s);
  EXPECT_LT(measure_longest_latency(6s), 50ms);
  set_conditions(1, kAllPeers, {});
  EXPECT_TRUE(cluster_.wait_until_healthy());
  EXPECT_EQ(get_takeover_count(), 0);
}

// Distant shelves make the takeover as slow as a long disk log does.
TEST_P(ImpairedControllerTest, ImpairedOwnerDoesNotPreemptASlowTakeover) {
  set_conditions(0, kAllPeers, GetParam().conditions);
  ASSERT_TRUE(wait_for_takeover_start());
  set_conditions(1, kShelves, {.delay = {350ms, 350ms}});
  world_.run_for(3200ms);  // The owner's unconditional deferral has ended.
  EXPECT_EQ(get_takeover_count(), 0);
  world_.run_for(1800ms);
  set_conditions(1, kShelves, {});
  EXPECT_TRUE(wait_for_owner(1, 2s));
  // The partner starts again if the owner's last mailbox write has reached only the third shelf.
  EXPECT_EQ(get_probe_count("takeover.started"), 1 + get_probe_count("mailbox.late_newer_record"));
}

TEST_P(ImpairedControllerTest, ImpairedOwnerResumesIfItsPartnerDiesDuringTheTakeover) {
  set_conditions(0, kAllPeers, GetParam().conditions);
  ASSERT_TRUE(wait_for_takeover_start());
  ASSERT_TRUE(world_.run_until([] { return get_probe_count("takeover.reserved") > 0; }, 1s));
  cluster_.get_controller(1).power_off();
  EXPECT_TRUE(cluster_.poll_until([] { return get_probe_count("takeover.started") > 1; }, 6s));
}

// The partner's kernel acknowledges at once, so only the delay of commits shows this fault.
TEST_P(ImpairedControllerTest, DiskLogReplacesTheMirrorOfALatePartner) {
  Process& partner = cluster_.get_controller(1).get_process();
  const auto run_with_late_partner = [&](Duration duration) {
    Duration longest_latency{};
    for (Duration elapsed{}; elapsed < duration; elapsed += 300ms) {
      partner.freeze();
      longest_latency = std::max(longest_latency, measure_longest_latency(280ms));
      partner.resume();
      longest_latency = std::max(longest_latency, measure_longest_latency(20ms));
    }
    return longest_latency;
  };
  EXPECT_GT(run_with_late_partner(1s), 100ms);
  EXPECT_EQ(get_test_hooks().probe_counts["health.mirror_impaired"], 0);
  run_with_late_partner(7s);
  EXPECT_THAT(cluster_.get_controller(0).get_status().mirror_obstacle(),
              testing::HasSubstr("acknowledges writes late"));
  EXPECT_LT(run_with_late_partner(4s), 50ms);
  EXPECT_TRUE(cluster_.wait_until_healthy());
  EXPECT_EQ(get_takeover_count(), 0);
}

INSTANTIATE_TEST_SUITE_P(Faults, ImpairedControllerTest,
                         testing::Values(NetworkFault{"Loss", kLossyPath},
                                         NetworkFault{"LossWithDefaults", kLossyPath, true, true},
                                         NetworkFault{"LossWithoutSync", kLossyPath, false},
                                         NetworkFault{"Latency", kDistantPath},
                                         NetworkFault{"Cap", kCappedPath}),
                         [](const auto& info) { return info.param.name; });

class LoadedControllerTest : public ImpairedControllerTest {
 protected:
  // Together the hosts receive over 15 MiB/s, even if each waits for retransmissions.
  void start_readers() {
    for (size_t index = 0; index < 12; ++index) {
      PoolClient& client = cluster_.add_client(fmt::format("reader{}", index));
      readers_.push_back(run_reader(client));
    }
    world_.run_for(3s);
    ASSERT_TRUE(cluster_.get_controller(0).get_status().health().is_network_loaded());
  }

 private:
  Task<> run_reader(PoolClient& client) {
    while (true) {
      const Result<Bytes> data = co_await read_volume(client, volume_id_, 0, 256 * kKiB);
      EXPECT_TRUE(data);
      co_await sleep_for(cluster_.get_operator_process(), 120ms);
    }
  }

  std::vector<Task<>> readers_;
};

TEST_P(LoadedControllerTest, PoolLeavesAnOwnerWithLossyShelfPaths) {
  start_readers();
  set_conditions(0, kShelves, GetParam().conditions);
  ASSERT_TRUE(wait_for_owner(1, 12s));
  EXPECT_LT(measure_longest_latency(4s), 5s);
  EXPECT_EQ(get_takeover_count(), 1);
}

TEST_P(LoadedControllerTest, PoolStaysBehindALongQueue) {
  start_readers();
  set_conditions(0, kAllPeers, kDistantPath);
  EXPECT_LT(measure_longest_latency(12s), 5s);
  // A comparison can find that the partner meets no such queue at a higher rate.
  EXPECT_LE(get_takeover_count(), GetParam().has_default_settings ? 1 : 0);
}

TEST_P(LoadedControllerTest, PoolStaysIfTheShelvesAreLossyForBothControllers) {
  start_readers();
  for (size_t index = 0; index < kControllerCount; ++index) {
    set_conditions(index, kShelves, GetParam().conditions);
  }
  world_.run_for(15s);
  EXPECT_EQ(get_probe_count("standby.takes_over_slow_owner"), 0);
}

INSTANTIATE_TEST_SUITE_P(Faults, LoadedControllerTest,
                         testing::Values(NetworkFault{"Loss", kLossyPath},
                                         NetworkFault{"LossWithDefaults", kLossyPath, true, true}),
                         [](const auto& info) { return info.param.name; });

using MirrorBypassTest = ImpairedControllerTest;

TEST_P(MirrorBypassTest, RepeatedPacketLossDoesNotDelayTheResync) {
  for (const Peers peers : {kLink, kLink, kLink, kAllPeers, kAllPeers, kAllPeers}) {
    const auto is_in_sync = [this] {
      return cluster_.get_controller(0).get_status().record().mirror_state() ==
             proto::MIRROR_STATE_IN_SYNC;
    };
    set_conditions(1, peers, GetParam().conditions);
    world_.run_for(20s);
    ASSERT_FALSE(is_in_sync());
    set_conditions(1, peers, {});
    ASSERT_TRUE(cluster_.poll_until(is_in_sync, 14s));
    world_.run_for(5s);
  }
}

// The pair link crosses the queues of both controllers, so its delays start first and end last.
TEST_P(MirrorBypassTest, CongestionOfAllPathsKeepsTheMirror) {
  set_conditions(0, kLink, kDistantPath);
  world_.run_for(1s);
  for (const size_t index : {0, 1}) set_conditions(index, kAllPeers, kDistantPath);
  world_.run_for(15s);
  for (const size_t index : {0, 1}) set_conditions(index, kShelves, {});
  world_.run_for(2s);
  for (const size_t index : {0, 1}) set_conditions(index, kAllPeers, {});
  world_.run_for(5s);
  EXPECT_EQ(get_probe_count("mirror.lost"), 0);
}

INSTANTIATE_TEST_SUITE_P(Faults, MirrorBypassTest,
                         testing::Values(NetworkFault{"Loss", kLossyPath},
                                         NetworkFault{"LossWithDefaults", kLossyPath, true, true},
                                         NetworkFault{"LossWithoutSync", kLossyPath, false}),
                         [](const auto& info) { return info.param.name; });

class StaleMirrorTest : public ImpairedControllerTest {};

// The owner dies while its partner probes the bandwidth.
TEST_P(StaleMirrorTest, PoolStaysOfflineIfTheImpairedOwnerIsDead) {
  set_conditions(0, kLink, GetParam().conditions);
  ASSERT_TRUE(cluster_.poll_until([] { return get_probe_count("health.mirror_impaired") > 0; }));
  set_conditions(0, kAllPeers, GetParam().conditions);
  ASSERT_TRUE(cluster_.poll_until([] { return get_probe_count("health.bandwidth_probed") > 0; }));
  set_conditions(0, kAllPeers, {});
  cluster_.get_controller(0).kill();
  world_.run_for(5s);
  EXPECT_EQ(get_probe_count("takeover.started"), 0);
  cluster_.get_controller(0).start();
  EXPECT_TRUE(cluster_.wait_until_healthy());
}

INSTANTIATE_TEST_SUITE_P(Faults, StaleMirrorTest,
                         testing::Values(NetworkFault{"LossWithoutSync", kLossyPath, false}),
                         [](const auto& info) { return info.param.name; });

}  // namespace
}  // namespace pairstore::simulation
