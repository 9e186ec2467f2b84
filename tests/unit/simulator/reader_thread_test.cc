// Reads on a controller's reader threads, while checkpoints and faults change the store.
#include <gmock/gmock.h>

#include "base/test_hooks.h"
#include "config/thread_plan.h"
#include "shelf/server/shelf_disk.h"
#include "simulation/cluster/simulated_cluster.h"

namespace pairstore::simulation {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

constexpr size_t kWorkerIndex = 0;
constexpr size_t kFirstReaderIndex = 1;
constexpr size_t kAcceptorCount = 1;  // It precedes the encoders.
constexpr uint64_t kVolumeSize = 512 * kKiB;

// Has one encrypted volume, whose data is only in the store.
class ReaderThreadTest : public testing::Test {
 public:
  ReaderThreadTest() {
    EXPECT_TRUE(cluster.wait_until_healthy());
    EXPECT_TRUE(world.run_task(client.open_session()));
    volume_id = world.run_task(create_volume(client, "volume", kVolumeSize)).value();
    overwrite_volume();
    world.run_for(1s);
    get_test_hooks().probe_counts.clear();
  }
  ReaderThreadTest(const ReaderThreadTest&) = delete;
  ReaderThreadTest& operator=(const ReaderThreadTest&) = delete;
  ~ReaderThreadTest() override { get_test_hooks().mutation = kNoMutation; }

  static ClusterOptions make_options() {
    ClusterOptions options{.config = make_cluster_config(4 * kMiB),
                           .master_key = "master key of the simulated cluster",
                           .core_count = 64};
    options.config.settings.checkpoint.interval = 100ms;
    options.config.settings.store.read_cache_size = 0;
    return options;
  }

  static uint64_t get_probe_count(std::string_view name) {
    return get_test_hooks().probe_counts[name];
  }

  void overwrite_range(uint64_t offset, uint64_t length) {
    const MutableByteSpan range = MutableByteSpan(data).subspan(offset, length);
    for (std::byte& value : range) {
      value = static_cast<std::byte>(world.get_random().draw_below(256));
    }
    ASSERT_TRUE(world.run_task(write_volume(client, volume_id, offset, copy_bytes(range))));
  }
  void overwrite_volume() { overwrite_range(0, kVolumeSize); }

  Task<Result<Bytes>> start_read() { return read_volume(client, volume_id, 0, kVolumeSize); }
  bool is_data_correct() { return world.run_task(start_read()) == data; }

  void stall_readers(Duration duration) {
    const ThreadPlan plan = plan_threads(cluster.get_pool(), make_options().core_count);
    for (size_t index = 0; index < plan.reader_count; ++index) {
      owner.stall_worker(kFirstReaderIndex + index, duration);
    }
  }

  // Returns whether a read that waits for its reader, while the volume is overwritten until its
  // segments could have been reused, has the data of its arrival.
  bool is_stalled_read_correct() {
    const Bytes expected = data;
    stall_readers(1500ms);
    Task<Result<Bytes>> read = start_read();
    world.run_for(10ms);
    for (int count = 0; count < 40; ++count) overwrite_volume();
    return world.run_task(std::move(read)) == expected;
  }

  SimulatedCluster cluster{make_options()};
  World& world = cluster.get_world();
  Process& owner = cluster.get_controller(0).get_process();
  PoolClient& client = cluster.add_client("host");
  VolumeId volume_id = 0;
  Bytes data = Bytes(kVolumeSize);
};

TEST_F(ReaderThreadTest, ReadsNeedNeitherTheWorkerNorItsNewPagesFromDisk) {
  owner.stall_worker(kWorkerIndex, std::chrono::hours(1));
  EXPECT_TRUE(is_data_correct());
  EXPECT_EQ(get_probe_count("store.page_read"), 0);
}

TEST_F(ReaderThreadTest, ANewOwnerLoadsTheBlockMapBeforeAnyRead) {
  cluster.get_controller(0).kill();
  ASSERT_TRUE(cluster.poll_until([this] { return cluster.find_owner() == 1; }));
  world.run_for(100ms);
  EXPECT_GT(get_probe_count("store.page_prefetched"), 0);
  const uint64_t read_count = get_probe_count("store.page_read");
  EXPECT_TRUE(is_data_correct());
  EXPECT_EQ(get_probe_count("store.page_read"), read_count);
}

TEST_F(ReaderThreadTest, SectorsOfTheJournalAndTheStoreAreDecryptedTogether) {
  owner.stall_worker(kWorkerIndex, std::chrono::hours(1));
  overwrite_range(kSectorSize, 2 * kSectorSize);
  EXPECT_TRUE(is_data_correct());
  overwrite_range(4 * kBlockSize, kBlockSize);  // Divides the store's blocks into two ranges.
  EXPECT_TRUE(is_data_correct());
  overwrite_volume();
  EXPECT_TRUE(is_data_correct());
}

TEST_F(ReaderThreadTest, ReaderReconstructsTheBlocksOfASilentShelf) {
  owner.stall_worker(kWorkerIndex, std::chrono::hours(1));
  for (size_t shelf_index = 0; shelf_index < kQuorumShelfCount; ++shelf_index) {
    cluster.get_shelf(shelf_index).get_process().freeze();
    EXPECT_TRUE(is_data_correct());
    cluster.get_shelf(shelf_index).get_process().resume();
    world.run_for(100ms);
  }
  EXPECT_GT(get_probe_count("stripes.hedged_read"), 0);
}

TEST_F(ReaderThreadTest, WorkerRepairsTheDamageThatAReaderMeets) {
  SimulatedShelf& shelf = cluster.get_shelf(0);
  for (const char* role : {"data0", "data1"}) {
    SimulatedFile& file = shelf.get_storage().get_file(shelf.get_disk_path(role));
    for (const auto& [page_index, page] : file.take_snapshot().pages) {
      if (page_index * kBlockSize >= kDiskLabelSize) file.corrupt_bytes(page_index * kBlockSize);
    }
  }
  EXPECT_TRUE(is_data_correct());
  EXPECT_GT(get_probe_count("store.read_repeated_on_worker"), 0);
  EXPECT_GT(get_probe_count("stripes.repair_on_read"), 0);

  world.run_for(100ms);
  get_test_hooks().probe_counts.clear();
  EXPECT_TRUE(is_data_correct());
  EXPECT_EQ(get_probe_count("store.read_repeated_on_worker"), 0);
}

TEST_F(ReaderThreadTest, SequentialReadsAreFetchedAheadAndSeeLaterWrites) {
  constexpr uint64_t kReadSize = 2 * kBlockSize;
  const auto expect_read = [&](uint64_t offset) {
    ASSERT_TRUE(world.run_task(read_volume(client, volume_id, offset, kReadSize)) ==
                copy_bytes(ByteSpan(data).subspan(offset, kReadSize)));
  };
  for (uint64_t offset = kVolumeSize; offset > 0; offset -= kReadSize)
    expect_read(offset - kReadSize);
  EXPECT_EQ(get_probe_count("store.read_ahead"), 0);

  for (uint64_t offset = 0; offset < kVolumeSize / 4; offset += kReadSize) expect_read(offset);
  EXPECT_GT(get_probe_count("store.read_ahead"), 0);
  // The next blocks have been fetched. One is replaced in the store, and one in the journal.
  overwrite_range(kVolumeSize / 4, kBlockSize);
  world.run_for(1s);
  overwrite_range((kVolumeSize / 4) + kReadSize, kBlockSize);
  for (uint64_t offset = kVolumeSize / 4; offset < kVolumeSize; offset += kReadSize)
    expect_read(offset);
}

TEST_F(ReaderThreadTest, ReadPinsItsCheckpoint) {
  EXPECT_TRUE(is_stalled_read_correct());
  EXPECT_GT(get_probe_count("store.release_waited_for_read"), 0);
}

TEST_F(ReaderThreadTest, ReadFailsWithoutPins) {
  get_test_hooks().mutation = "checkpoint-pins";
  EXPECT_FALSE(is_stalled_read_correct());
}

TEST_F(ReaderThreadTest, StalledEncodersDelayOnlyTheCheckpoint) {
  const ThreadPlan plan = plan_threads(cluster.get_pool(), make_options().core_count);
  for (size_t index = 0; index < plan.encoder_count; ++index) {
    owner.stall_worker(kFirstReaderIndex + plan.reader_count + kAcceptorCount + index, 1s);
  }
  overwrite_volume();
  world.run_for(500ms);
  EXPECT_TRUE(is_data_correct());
  EXPECT_GT(get_probe_count("stripes.encoded_on_thread"), 0);
  EXPECT_EQ(get_probe_count("checkpoint.written"), 0);
  world.run_for(1s);
  EXPECT_GT(get_probe_count("checkpoint.committed"), 0);
  EXPECT_TRUE(is_data_correct());
}

TEST_F(ReaderThreadTest, HandoverEndsTheReadsOfAStalledReader) {
  stall_readers(std::chrono::hours(1));
  Task<Result<Bytes>> read = start_read();
  world.run_for(10ms);
  ASSERT_TRUE(world.run_task(cluster.hand_over(0)));
  EXPECT_TRUE(world.run_task(std::move(read)) == data);
}

}  // namespace
}  // namespace pairstore::simulation
