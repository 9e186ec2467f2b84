#include "frontend/connection_placer.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "simulation/runtime/world.h"

namespace pairstore {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""us;
using testing::ElementsAre;
using testing::UnorderedElementsAre;

// The placer uses only its busy time.
struct MeteredThread final : WorkerLoop {
  [[nodiscard]] Duration get_busy_time() const override { return busy_time; }
  void post_to_worker(Callback<> /*callback*/) override { ADD_FAILURE(); }
  void run_on_worker(absl::FunctionRef<void()> /*function*/) override { ADD_FAILURE(); }
  void post_to_parent(Callback<> /*callback*/) override { ADD_FAILURE(); }
  Runtime& get_runtime() override { std::abort(); }

  Duration busy_time{};
};

class ConnectionPlacerTest : public testing::Test {
 protected:
  using Placement = ConnectionPlacer::Placement;
  using Connections = std::vector<Placement*>;

  ConnectionPlacerTest() {
    for (std::atomic<int64_t>& load : loads_) {
      auto thread = std::make_unique<MeteredThread>();
      busy_times_.push_back(&thread->busy_time);
      threads_.push_back({std::move(thread), load});
    }
    for (auto& placer : placers_) placer.emplace(process_, threads_, /*is_forced=*/false);
  }

  Placement& add_placement(size_t pool_index = 0) {
    return placements_.emplace_back(*placers_.at(pool_index),
                                    [this](ConnectionPlacer::Location /*location*/) {
                                      ++move_count_;
                                      return true;
                                    });
  }
  Connections add_placements(size_t count, size_t pool_index = 0) {
    Connections connections(count);
    for (Placement*& connection : connections) connection = &add_placement(pool_index);
    return connections;
  }
  // Each of the connections sends request_count requests of 8 KiB per millisecond.
  void run_load(std::span<Placement* const> connections, int request_count, Duration duration) {
    for (Duration time{}; time < duration; time += 1ms) {
      for (Placement* connection : scan_connections_) connection->record_request(kMiB);
      std::vector<Duration> work(loads_.size());
      for (Placement* connection : connections) {
        for (int index = 0; index < request_count; ++index) connection->record_request(8 * kKiB);
        if (const auto index = connection->get_location())
          work[*index] += request_count * request_cost_;
      }
      for (size_t index = 0; index < work.size(); ++index) {
        if (work[index] > Duration::zero()) work[index] += overhead_per_thread_;
        *busy_times_[index] += std::min<Duration>(work[index], 1ms);
      }
      world_.run_for(1ms);
    }
  }
  [[nodiscard]] std::vector<int> count_by_thread(const Connections& connections) const {
    std::vector<int> counts(loads_.size());
    for (const Placement* connection : connections) ++counts.at(connection->get_location().value());
    return counts;
  }

  simulation::World world_;
  simulation::Process& process_ = world_.add_process("controller");
  std::array<std::atomic<int64_t>, 4> loads_{};
  std::vector<Duration*> busy_times_;
  std::vector<FrontEndThread> threads_;
  std::array<std::optional<ConnectionPlacer>, 2> placers_;  // Of two pools.
  std::deque<Placement> placements_;
  Connections scan_connections_;  // In run_load(), each sends a request of 1 MiB per millisecond.
  int move_count_ = 0;
  Duration request_cost_ = 15us;
  Duration overhead_per_thread_{};  // In each millisecond with requests.
};

TEST_F(ConnectionPlacerTest, LightConnectionRunsOnTheLoopUntilABurstOrIdleness) {
  Placement& connection = add_placement();
  const Placement& idle_connection = add_placement();
  run_load(std::array{&connection}, 10, 100ms);
  EXPECT_FALSE(connection.get_location());
  EXPECT_TRUE(idle_connection.get_location());

  run_load(std::array{&connection}, 200, 2ms);
  EXPECT_TRUE(connection.get_location());
  run_load(std::array{&connection}, 10, 1900ms);
  EXPECT_TRUE(connection.get_location());
  run_load(std::array{&connection}, 10, 200ms);
  EXPECT_FALSE(connection.get_location());

  world_.run_for(2100ms);
  EXPECT_TRUE(connection.get_location());
}

TEST_F(ConnectionPlacerTest, BusyConnectionsOfOneThreadSpreadAndThenStay) {
  std::vector<Placement*> busy_connections;
  for (int index = 0; index < 8; ++index) {
    Placement& connection = add_placement();
    if (connection.get_location() == 0) busy_connections.push_back(&connection);
  }
  ASSERT_EQ(busy_connections.size(), loads_.size());
  run_load(busy_connections, 50, 2000ms);
  std::set<ConnectionPlacer::Location> locations;
  for (const Placement* connection : busy_connections) locations.insert(connection->get_location());
  EXPECT_EQ(locations, (std::set<ConnectionPlacer::Location>{0, 1, 2, 3}));
  EXPECT_EQ(move_count_, 4);  // One moves twice, because the threads become active in steps.

  placements_.clear();
  for (const std::atomic<int64_t>& load : loads_) EXPECT_EQ(load, 0);
}

TEST_F(ConnectionPlacerTest, ScanLeavesALightDatabaseTheLoopAndItsReader) {
  Placement& database = add_placement();
  run_load(std::array{&database}, 10, 100ms);
  scan_connections_ = add_placements(6);
  run_load(std::array{&database}, 10, 500ms);
  EXPECT_FALSE(database.get_location());
  EXPECT_THAT(count_by_thread(scan_connections_), ElementsAre(0, 2, 2, 2));
}

TEST_F(ConnectionPlacerTest, ScanLeavesABusyDatabaseItsThreadAndThenStays) {
  const Connections database = add_placements(2);
  scan_connections_ = add_placements(6);
  run_load(database, 20, 3000ms);
  const size_t index = database[0]->get_location().value();
  EXPECT_EQ(database[1]->get_location(), index);
  EXPECT_THAT(count_by_thread(scan_connections_), UnorderedElementsAre(0, 2, 2, 2));
  EXPECT_EQ(count_by_thread(scan_connections_)[index], 0);
  move_count_ = 0;
  run_load(database, 20, 3000ms);
  EXPECT_EQ(move_count_, 0);
}

TEST_F(ConnectionPlacerTest, LoneScanUsesAllThreadsAndRunsOnTheLoopOnceItsRequestsAreSmall) {
  scan_connections_ = add_placements(4);
  run_load({}, 0, 500ms);
  EXPECT_THAT(count_by_thread(scan_connections_), ElementsAre(1, 1, 1, 1));
  const Connections connections = std::exchange(scan_connections_, {});
  run_load(connections, 1, 1000ms);
  for (const Placement* connection : connections) EXPECT_FALSE(connection->get_location());
}

TEST_F(ConnectionPlacerTest, BusyConnectionAvoidsTheThreadOfAnotherPoolsLoad) {
  Placement& connection = add_placement();
  loads_[0] += static_cast<int64_t>(100 * kMiB);
  run_load(std::array{&connection}, 100, 500ms);
  EXPECT_GT(connection.get_location(), 0);
}

TEST_F(ConnectionPlacerTest, MediumLoadUsesFewerThreadsUntilItIsIdle) {
  const Connections connections = add_placements(16);
  run_load(connections, 3, 500ms);
  EXPECT_THAT(count_by_thread(connections), UnorderedElementsAre(16, 0, 0, 0));
  EXPECT_EQ(move_count_, 8);

  world_.run_for(2200ms);
  EXPECT_THAT(count_by_thread(connections), ElementsAre(8, 8, 0, 0));
}

TEST_F(ConnectionPlacerTest, TheCostOfSmallBatchesKeepsNoFurtherThread) {
  const Connections connections = add_placements(16);
  overhead_per_thread_ = 350us;
  run_load(connections, 15, 500ms);
  ASSERT_THAT(count_by_thread(connections), ElementsAre(4, 4, 4, 4));
  run_load(connections, 4, 5000ms);
  EXPECT_THAT(count_by_thread(connections), UnorderedElementsAre(8, 8, 0, 0));
}

TEST_F(ConnectionPlacerTest, ASlowCpuGetsMoreThreadsThanItsLoadImplies) {
  const Connections connections = add_placements(16);
  request_cost_ = 70us;
  run_load(connections, 3, 500ms);
  EXPECT_THAT(count_by_thread(connections), ElementsAre(4, 4, 4, 4));
}

TEST_F(ConnectionPlacerTest, BurstGetsMoreThreadsWhichStayUntilTheNextOne) {
  const Connections connections = add_placements(8);
  run_load(connections, 5, 500ms);
  ASSERT_THAT(count_by_thread(connections), UnorderedElementsAre(8, 0, 0, 0));

  run_load(connections, 30, 160ms);
  EXPECT_THAT(count_by_thread(connections), ElementsAre(2, 2, 2, 2));
  run_load(connections, 5, 1800ms);
  EXPECT_THAT(count_by_thread(connections), ElementsAre(2, 2, 2, 2));
  run_load(connections, 5, 400ms);
  EXPECT_THAT(count_by_thread(connections), UnorderedElementsAre(8, 0, 0, 0));
}

TEST_F(ConnectionPlacerTest, PoolsShareNoThreadAtAMediumLoadOrAtSaturation) {
  const std::array pools{add_placements(16, 0), add_placements(16, 1)};
  Connections connections = pools[0];
  connections.insert(connections.end(), pools[1].begin(), pools[1].end());
  for (const auto& [request_count, thread_count] : {std::pair(2, 1), std::pair(20, 2)}) {
    run_load(connections, request_count, 2500ms);
    const std::array counts{count_by_thread(pools[0]), count_by_thread(pools[1])};
    for (size_t index = 0; index < loads_.size(); ++index) {
      EXPECT_EQ(counts[0][index] * counts[1][index], 0);
    }
    EXPECT_EQ(std::ranges::count(counts[0], 0), loads_.size() - thread_count);
    const int move_count = move_count_;
    run_load(connections, request_count, 3000ms);
    EXPECT_EQ(move_count_, move_count);
  }
}

TEST_F(ConnectionPlacerTest, NewOwnersLoadKeepsItsShareOfTheThreads) {
  Connections connections = add_placements(16, 0);
  const Connections new_connections = add_placements(16, 1);
  run_load(connections, 20, 500ms);
  connections.insert(connections.end(), new_connections.begin(), new_connections.end());
  for (int round = 0; round < 20; ++round) {
    run_load(connections, 20, 10ms);
    EXPECT_LE(std::ranges::count(count_by_thread(new_connections), 0), 2);
  }
}

TEST_F(ConnectionPlacerTest, ConnectionWithRareRequestsStaysOnAnInactiveThread) {
  Placement& busy_connection = add_placement();
  Placement& light_connection = add_placement();
  for (int round = 0; round < 10; ++round) {
    run_load(std::array{&busy_connection}, 40, 200ms);
    light_connection.record_request(8 * kKiB);
  }
  EXPECT_EQ(light_connection.get_location(), 1);
}

}  // namespace
}  // namespace pairstore
