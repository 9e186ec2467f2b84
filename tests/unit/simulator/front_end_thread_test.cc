// Native connections on a controller's front-end threads, and their moves between threads.
#include <gmock/gmock.h>

#include "base/test_hooks.h"
#include "config/thread_plan.h"
#include "simulation/cluster/simulated_cluster.h"

namespace pairstore::simulation {
namespace {

class FrontEndThreadTest : public testing::TestWithParam<uint64_t> {
 public:
  static constexpr uint64_t kRequestSize = 64 * kKiB;
  static constexpr size_t kRequestCount = 48;

  FrontEndThreadTest() {
    EXPECT_TRUE(cluster.wait_until_healthy());
    EXPECT_TRUE(world.run_task(client.open_session()));
    volume_id =
        world.run_task(create_volume(client, "volume", kRequestCount * kRequestSize)).value();
    get_test_hooks().probe_counts.clear();
  }

  static ClusterOptions make_options() {
    return {
        .seed = GetParam(), .master_key = "master key of the simulated cluster", .core_count = 12};
  }

  static Bytes make_data(size_t index, size_t round) {
    return {kRequestSize, static_cast<std::byte>(index + (round * kRequestCount))};
  }
  std::vector<Task<Status>> start_writes(size_t round) {
    std::vector<Task<Status>> writes;
    writes.reserve(kRequestCount);
    for (size_t index = 0; index < kRequestCount; ++index) {
      writes.push_back(
          write_volume(client, volume_id, index * kRequestSize, make_data(index, round)));
    }
    return writes;
  }
  void verify_round(std::vector<Task<Status>> writes, size_t round) {
    for (Task<Status>& write : writes) ASSERT_TRUE(world.run_task(std::move(write)));
    std::vector<Task<Result<Bytes>>> reads;
    reads.reserve(kRequestCount);
    for (size_t index = 0; index < kRequestCount; ++index) {
      reads.push_back(read_volume(client, volume_id, index * kRequestSize, kRequestSize));
    }
    for (size_t index = 0; index < kRequestCount; ++index) {
      ASSERT_TRUE(world.run_task(std::move(reads[index])) == make_data(index, round));
    }
  }
  void stall_front_end_threads(Duration duration) {
    const ThreadPlan plan = plan_threads(cluster.get_pool(), make_options().core_count);
    for (size_t index = 1; index <= plan.reader_count; ++index) {
      cluster.get_controller(0).get_process().stall_worker(index, duration);
    }
  }
  bool wait_until_no_memory_is_used() {
    return cluster.poll_until([this] {
      return cluster.get_controller(0).get_status().memory().used_bytes() == 0 &&
             cluster.get_controller(1).get_status().memory().used_bytes() == 0;
    });
  }

  SimulatedCluster cluster{make_options()};
  World& world = cluster.get_world();
  PoolClient& client = cluster.add_client("host");
  VolumeId volume_id = 0;
};

TEST_P(FrontEndThreadTest, ConnectionMovesWithRequestsInFlight) {
  for (size_t round = 0; round < 2; ++round) {
    // A light load moves the connection to the loop, and the burst back to a thread.
    world.run_for(std::chrono::seconds(3));
    ASSERT_TRUE(world.run_task(read_volume(client, volume_id, 0, kBlockSize)));
    world.run_for(std::chrono::milliseconds(100));
    verify_round(start_writes(round), round);
  }
  EXPECT_GE(get_test_hooks().probe_counts["front_end.connection_moved"], 2);
  EXPECT_TRUE(wait_until_no_memory_is_used());
}

TEST_P(FrontEndThreadTest, HandoverReleasesTheRequestsOfStalledThreads) {
  std::vector<Task<Status>> writes = start_writes(1);
  world.run_for(std::chrono::milliseconds(1));
  stall_front_end_threads(std::chrono::milliseconds(300));
  ASSERT_TRUE(world.run_task(cluster.hand_over(0)));
  verify_round(std::move(writes), 1);
  EXPECT_TRUE(wait_until_no_memory_is_used());
}

TEST_P(FrontEndThreadTest, ResetConnectionsReleaseTheirMemory) {
  for (size_t round = 0; round < 4; ++round) {
    std::vector<Task<Status>> writes = start_writes(round);
    world.run_for(world.get_random().draw_duration({.max = std::chrono::milliseconds(5)}));
    for (Machine& machine : world.get_machines()) {
      if (machine.get_name() != "host") continue;
      world.get_network().reset_connections(machine, cluster.get_controller(0).get_machine());
    }
    verify_round(std::move(writes), round);
  }
  EXPECT_TRUE(wait_until_no_memory_is_used());
}

INSTANTIATE_TEST_SUITE_P(Seeds, FrontEndThreadTest, testing::Range<uint64_t>(1, 4));

}  // namespace
}  // namespace pairstore::simulation
