// A crash discards the running checkpoint. Writes must keep moving until it has been repeated.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "base/test_hooks.h"
#include "simulation/cluster/simulated_cluster.h"

namespace pairstore::simulation {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kBusyVolumeSize = 1024 * kMiB;
constexpr uint64_t kPageSize = 8 * kKiB;
constexpr size_t kBusyHostCount = 16;
constexpr size_t kBusyQueueDepth = 8;

struct RepeatedCheckpointCase {
  uint64_t data_kib_per_second;
  uint64_t journal_mib;
  // The crash discards this checkpoint, counted from the moment at which the disks become slow.
  uint64_t checkpoint_number;
};

std::ostream& operator<<(std::ostream& stream, const RepeatedCheckpointCase& parameters) {
  return stream << "Rate" << parameters.data_kib_per_second << "Journal" << parameters.journal_mib
                << "Checkpoint" << parameters.checkpoint_number;
}

class RepeatedCheckpointTest : public testing::TestWithParam<RepeatedCheckpointCase> {
 protected:
  static ClusterOptions make_options() {
    spdlog::set_level(spdlog::level::err);
    ClusterOptions options{.config = make_cluster_config(2 * kBusyVolumeSize)};
    options.config.pairs[0].journal_size_bytes = GetParam().journal_mib * kMiB;
    options.config.settings.journal.sync = true;
    return options;
  }

  Task<> write_pages(PoolClient& client, VolumeId volume_id) {
    while (true) {
      const Duration start_time = world_.get_elapsed_time();
      const uint64_t offset =
          world_.get_random().draw_below(kBusyVolumeSize / kPageSize) * kPageSize;
      const Status status =
          co_await write_volume(client, volume_id, offset, Bytes(kPageSize, std::byte{1}));
      EXPECT_TRUE(status);
      longest_write_ = std::max(longest_write_, world_.get_elapsed_time() - start_time);
    }
  }

  // Limits all shelves, and starts the writers.
  void start_load() {
    ASSERT_TRUE(cluster_.wait_until_healthy());
    const VolumeId volume_id =
        world_.run_task(create_volume(cluster_.add_client("admin"), "volume", kBusyVolumeSize))
            .value();
    world_.run_for(3s);
    for (size_t index = 0; index < kQuorumShelfCount; ++index) {
      cluster_.get_shelf(index).set_data_write_limit(GetParam().data_kib_per_second * kKiB);
    }
    for (size_t host_index = 0; host_index < kBusyHostCount; ++host_index) {
      PoolClient& client = cluster_.add_client(fmt::format("host{}", host_index));
      for (size_t index = 0; index < kBusyQueueDepth; ++index) {
        writers_.push_back(write_pages(client, volume_id));
      }
    }
  }

  void run_until_probe(const std::string& name, uint64_t count) {
    const uint64_t& actual_count = get_test_hooks().probe_counts[name];
    const uint64_t expected_count = actual_count + count;
    ASSERT_TRUE(world_.run_until([&] { return actual_count >= expected_count; }, 1h)) << name;
  }

  SimulatedCluster cluster_{make_options()};
  World& world_ = cluster_.get_world();
  Duration longest_write_{};
  std::vector<Task<>> writers_;
};

TEST_P(RepeatedCheckpointTest, NoWriteWaitsLongAfterACrashAtTheEndOfACheckpoint) {
  start_load();
  world_.run_for(3s);
  EXPECT_THAT(cluster_.get_controller(0).get_status().handover_veto(),
              testing::HasSubstr("a slow checkpoint is running"));
  run_until_probe("checkpoint.written", GetParam().checkpoint_number);
  const proto::PoolStatus status = cluster_.get_controller(0).get_status();
  cluster_.get_controller(0).kill();
  run_until_probe("checkpoint.committed", 2);
  fmt::print("journal {}% full at the crash, longest write {} ms\n",
             100 * status.journal_used_bytes() / status.journal_size_bytes(),
             to_milliseconds(longest_write_));
  EXPECT_GT(status.journal_used_bytes(), status.journal_size_bytes() / 2);
  EXPECT_LT(to_seconds(longest_write_), 15);
}

using SimilarRateLimitsTest = RepeatedCheckpointTest;

// The writes of the other shelves stay below their limits, and so complete at once.
TEST_P(SimilarRateLimitsTest, SlightlySlowerShelfRepeatsNoCheckpoint) {
  start_load();
  cluster_.get_shelf(0).set_data_write_limit(GetParam().data_kib_per_second * kKiB * 9 / 10);
  auto& probe_counts = get_test_hooks().probe_counts;
  probe_counts.clear();
  world_.run_for(200s);
  EXPECT_GT(probe_counts["stripes.slow_disk_refuted"], 0);
  EXPECT_EQ(probe_counts["stripes.disk_slow"], 0);
  EXPECT_GE(probe_counts["checkpoint.committed"], GetParam().checkpoint_number);
  EXPECT_LT(to_seconds(longest_write_), 15);
}

INSTANTIATE_TEST_SUITE_P(Disks, SimilarRateLimitsTest,
                         testing::Values(RepeatedCheckpointCase{256, 256, 3}),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Disks, RepeatedCheckpointTest,
                         testing::Values(RepeatedCheckpointCase{256, 256, 1},
                                         RepeatedCheckpointCase{256, 256, 10}),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace pairstore::simulation
