// One shelf forwards large writes of the disk log to the second.
#include <gmock/gmock.h>

#include "base/test_hooks.h"
#include "shelf/server/shelf_disk.h"
#include "simulation/simulator/stored_records.h"

namespace pairstore::simulation {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;
using std::chrono_literals::operator""us;

// A backlog by itself in the smallest ring.
constexpr size_t kForwardedWriteSize = 64 * kKiB;
// Each lap of the ring takes about 30 such writes.
constexpr size_t kForwardedBlockCount = 16;

class LogForwardingTest : public testing::Test {
 public:
  LogForwardingTest() {
    get_test_hooks().probe_counts.clear();
    EXPECT_TRUE(cluster.wait_until_healthy());
    volume_id_ = world.run_task(create_volume(client_, "volume", kMiB)).value();
    world.run_for(1s);
  }

  static ClusterOptions make_options() {
    ClusterOptions options;
    options.config.settings.checkpoint.interval = std::chrono::hours(1);
    options.config.settings.journal.sync = true;
    return options;
  }

  Task<Status> start_write(size_t size) {
    const uint64_t offset = (++total_count_ % kForwardedBlockCount) * kForwardedWriteSize;
    const Bytes data(size, static_cast<std::byte>(total_count_));
    copy_into(std::span(expected_).subspan(offset), data);
    return write_volume(client_, volume_id_, offset, data);
  }

  // Returns the longest latency.
  Duration write_blocks(size_t write_count, size_t size = kForwardedWriteSize) {
    Duration max_latency{};
    for (; write_count > 0; --write_count) {
      const Duration start_time = world.get_elapsed_time();
      EXPECT_TRUE(world.run_task(start_write(size)));
      max_latency = std::max(max_latency, world.get_elapsed_time() - start_time);
    }
    return max_latency;
  }

  void set_shelves_disconnected(bool is_cut) {
    for (size_t index = 0; index < kQuorumShelfCount; ++index) {
      world.get_network().set_two_way_cut(
          cluster.get_shelf(index).get_machine(),
          cluster.get_shelf((index + 1) % kQuorumShelfCount).get_machine(), is_cut);
    }
  }

  // Only the log disks of the other shelves then have the writes since the last checkpoint.
  void expect_recovery_without_shelf(size_t shelf_index) {
    for (size_t index = 0; index < kControllerCount; ++index) {
      cluster.get_controller(index).power_off();
      cluster.get_controller(index).get_machine().get_storage().remove_all_files();
    }
    for (size_t index = 0; index < kQuorumShelfCount; ++index) {
      cluster.get_shelf(index).power_off();
      if (index != shelf_index) cluster.get_shelf(index).power_on();
    }
    ASSERT_TRUE(cluster.start_without_partner(0));
    EXPECT_TRUE(world.run_task(read_volume(client_, volume_id_, 0, kMiB)) == expected_);
  }

  // Returns a shelf that is not the spare.
  size_t get_source_index() {
    return (read_newest_record(cluster).epoch() + 1) % kQuorumShelfCount;
  }

  static uint64_t count_probe(std::string_view name) { return get_test_hooks().probe_counts[name]; }

  SimulatedCluster cluster{make_options()};
  World& world = cluster.get_world();

 private:
  PoolClient& client_ = cluster.add_client("host");
  VolumeId volume_id_ = 0;
  Bytes expected_ = Bytes(kMiB, std::byte{0});
  size_t total_count_ = 0;
};

TEST_F(LogForwardingTest, OneShelfHasAllForwardedWrites) {
  write_blocks(3);
  EXPECT_EQ(count_probe("forwarding.write_sent"), 3);
  EXPECT_EQ(count_probe("forwarding.data_supplied"), 0);
  expect_recovery_without_shelf(get_source_index());
}

TEST_F(LogForwardingTest, SmallWritesGoToBothShelves) {
  write_blocks(3, 2 * kBlockSize);
  EXPECT_EQ(count_probe("forwarding.write_sent"), 0);
}

TEST_F(LogForwardingTest, ALargeWriteWithoutABacklogGoesToBothShelves) {
  write_blocks(3, kForwardedWriteSize / 4 * 3);
  EXPECT_EQ(count_probe("forwarding.write_sent"), 0);
}

TEST_F(LogForwardingTest, ASmallWriteBehindABacklogIsForwardedToo) {
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    cluster.get_shelf(index).get_storage().get_conditions().latency = {3ms, 3ms};
  }
  Task<Status> large_write = start_write(kForwardedWriteSize);
  world.run_for(1ms);
  write_blocks(1, kBlockSize);
  EXPECT_TRUE(world.run_task(std::move(large_write)));
  EXPECT_EQ(count_probe("forwarding.write_sent"), 2);
  expect_recovery_without_shelf(get_source_index());
}

class QueuedLinkTest : public LogForwardingTest {
 public:
  void set_delay(size_t shelf_index, Duration delay) {
    world.get_network()
        .get_conditions(cluster.get_controller(0).get_machine(),
                        cluster.get_shelf(shelf_index).get_machine(), NetworkPlane::kMain)
        .delay = {delay, delay};
  }
  void set_delays(Duration delay) {
    for (size_t index = 0; index < kQuorumShelfCount; ++index) set_delay(index, delay);
  }
};

TEST_F(QueuedLinkTest, SmallWritesAreForwardedUntilTheQueueHasDrained) {
  set_delays(5ms);
  write_blocks(20, kBlockSize);
  get_test_hooks().probe_counts.clear();
  write_blocks(10, kBlockSize);
  EXPECT_GE(count_probe("forwarding.write_sent"), 10);
  set_delays(50us);
  write_blocks(20, kBlockSize);
  get_test_hooks().probe_counts.clear();
  write_blocks(10, kBlockSize);
  EXPECT_EQ(count_probe("forwarding.write_sent"), 0);
}

TEST_F(QueuedLinkTest, ADelayThatAllShelvesHaveRecentlyHadStartsNoHedge) {
  set_delays(30ms);
  write_blocks(10);
  set_delays(50us);
  write_blocks(100);
  world.run_for(100ms);
  get_test_hooks().probe_counts.clear();
  set_delay(get_source_index(), 30ms);
  write_blocks(1);
  EXPECT_EQ(count_probe("disk_log.hedged") + count_probe("forwarding.data_supplied"), 0);

  set_delay(get_source_index(), 50us);
  write_blocks(100);
  world.run_for(1s);
  cluster.get_shelf(get_source_index()).get_process().freeze();
  EXPECT_LT(write_blocks(3), 50ms);
}

TEST_F(LogForwardingTest, ShelvesThatCannotReachEachOtherCostAFewShortDelays) {
  set_shelves_disconnected(true);
  for (size_t index = 0; index < 300; ++index) {
    EXPECT_LT(write_blocks(1), 50ms);
    world.run_for(100ms);
  }
  EXPECT_THAT(count_probe("forwarding.data_supplied"),
              testing::AllOf(testing::Gt(0), testing::Lt(10)));

  set_shelves_disconnected(false);
  world.run_for(61s);
  write_blocks(1);  // It can find the old connection broken.
  world.run_for(61s);
  get_test_hooks().probe_counts.clear();
  write_blocks(10);
  EXPECT_GE(count_probe("forwarding.write_sent"), 10);
  EXPECT_EQ(count_probe("forwarding.data_supplied"), 0);
}

TEST_F(LogForwardingTest, AFrozenSourceDelaysAWriteBriefly) {
  write_blocks(3);
  const size_t source_index = get_source_index();
  cluster.get_shelf(source_index).get_process().freeze();
  EXPECT_LT(write_blocks(3), 50ms);
  EXPECT_GT(count_probe("forwarding.data_supplied"), 0);
}

TEST_F(LogForwardingTest, DataThatArrivesALapLateIsNotWritten) {
  write_blocks(3);
  const size_t source_index = get_source_index();
  set_shelves_disconnected(true);
  write_blocks(100);
  set_shelves_disconnected(false);
  const size_t target_index = (source_index + 1) % kQuorumShelfCount;
  SimulatedShelf& target = cluster.get_shelf(target_index);
  size_t write_count = 0;
  target.get_storage().set_write_observer([&](const std::string& path, uint64_t offset, ByteSpan) {
    if (path == target.get_disk_path("log") && offset >= kDiskLabelSize) ++write_count;
  });
  world.run_for(1s);
  target.get_storage().set_write_observer(nullptr);
  EXPECT_GT(count_probe("forwarding.late_data_dropped"), 0);
  EXPECT_EQ(write_count, 0);
}

}  // namespace
}  // namespace pairstore::simulation
