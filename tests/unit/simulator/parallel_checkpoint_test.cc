// Overlapping checkpoints on encoder threads, in a pool that is large enough for a deep block map.
#include <gmock/gmock.h>

#include "base/test_hooks.h"
#include "simulation/cluster/simulated_cluster.h"

namespace pairstore::simulation {
namespace {

// The parameter is the probe at which a fault strikes.
class ParallelCheckpointTest : public testing::TestWithParam<const char*> {
 public:
  static constexpr uint64_t kCapacity = 32 * kMiB;
  static constexpr uint64_t kVolumeBlocks = 30 * kMiB / kBlockSize;
  static constexpr uint64_t kWriterCount = 64;

  ParallelCheckpointTest() {
    EXPECT_TRUE(cluster.wait_until_healthy());
    EXPECT_TRUE(world.run_task(client.open_session()));
    volume_id = world.run_task(create_volume(client, "volume", data.size())).value();
    get_test_hooks().probe_counts.clear();
    for (uint64_t index = 0; index < kWriterCount; ++index) writers.push_back(write_blocks(index));
  }

  static ClusterOptions make_options() {
    ClusterOptions options{.config = make_cluster_config(kCapacity), .core_count = 24};
    options.config.pairs[0].journal_size_bytes = 16 * kMiB;
    return options;
  }

  // Fills its share of the blocks, and then overwrites whole ones and single sectors at random.
  Task<> write_blocks(uint64_t writer_index) {
    constexpr uint64_t kBlockCount = kVolumeBlocks / kWriterCount;
    for (uint64_t count = 0; count < kBlockCount || !should_stop; ++count) {
      Random& random = world.get_random();
      const bool is_filling = count < kBlockCount;
      const uint64_t block_index =
          ((is_filling ? count : random.draw_below(kBlockCount)) * kWriterCount) + writer_index;
      const bool is_sector = !is_filling && random.draw_below(8) == 0;
      const uint64_t offset = (block_index * kBlockSize) +
                              (is_sector ? random.draw_below(kSectorsPerBlock) * kSectorSize : 0);
      const auto range =
          MutableByteSpan(data).subspan(offset, is_sector ? kSectorSize : kBlockSize);
      std::ranges::fill(range, static_cast<std::byte>(count));
      copy_into(range, view_struct_bytes(++write_count));
      const Task<Status> write = write_volume(client, volume_id, offset, copy_bytes(range));
      const Status status = co_await write;
      EXPECT_TRUE(status);
    }
  }

  void run_until_probe(std::string_view name) {
    const uint64_t& count = get_test_hooks().probe_counts[name];
    EXPECT_TRUE(
        world.run_until([&, initial = count] { return count > initial; }, std::chrono::seconds(60)))
        << name;
  }

  void expect_written_data() {
    run_until_probe("checkpoint.committed");
    should_stop = true;
    for (Task<>& writer : writers) world.run_task(std::move(writer));
    EXPECT_TRUE(world.run_task(read_volume(client, volume_id, 0, data.size())) == data);
  }

  SimulatedCluster cluster{make_options()};
  World& world = cluster.get_world();
  PoolClient& client = cluster.add_client("host");
  VolumeId volume_id = 0;
  Bytes data = Bytes(kVolumeBlocks * kBlockSize);
  uint64_t write_count = 0;
  bool should_stop = false;
  std::vector<Task<>> writers;
};

TEST_P(ParallelCheckpointTest, SurvivesAShelfsPowerLossAndThenTheOwnersCrash) {
  run_until_probe("store.prefetched_victim_used");
  run_until_probe(GetParam());
  cluster.get_shelf(1).power_off();
  run_until_probe("checkpoint.committed");
  cluster.get_shelf(1).power_on();
  run_until_probe("store.checkpoint_overlapped");
  run_until_probe(GetParam());
  cluster.get_controller(0).power_off();
  expect_written_data();
}

TEST_P(ParallelCheckpointTest, SurvivesAHandover) {
  run_until_probe("store.prefetched_victim_used");
  run_until_probe(GetParam());
  ASSERT_TRUE(world.run_task(cluster.hand_over(0)));
  expect_written_data();
}

INSTANTIATE_TEST_SUITE_P(Probes, ParallelCheckpointTest,
                         testing::Values("store.checkpoint_overlapped", "store.draft_adopted",
                                         "store.write_sent_by_encoder",
                                         "checkpoint.assembled_on_reader"));

}  // namespace
}  // namespace pairstore::simulation
