#include <gmock/gmock.h>

#include "unit/store/stripes/segment_array_fixture.h"

namespace pairstore {
namespace {

constexpr Duration kSlowDiskLatency = std::chrono::milliseconds(20);

class SlowDiskTest : public SegmentArrayFixture {
 protected:
  void set_shelf_latency(size_t shelf_index, Duration latency) {
    for (const DiskAddress disk : disks_.list_shelf_disks(shelf_index)) {
      disks_.get_options().added_latencies[disk] = latency;
    }
  }

  // Returns the disks that are slow afterwards.
  std::vector<DiskAddress> run_checkpoints(size_t count) {
    for (size_t index = 0; index < count; ++index) commit_blocks(3);
    std::vector<DiskAddress> disks = disks_.list_disks();
    std::erase_if(disks, [this](DiskAddress disk) { return !get_disk_status(disk).is_slow(); });
    return disks;
  }
};

TEST_F(SlowDiskTest, TwoSlowShelvesAreNotBypassed) {
  set_shelf_latency(0, kSlowDiskLatency);
  set_shelf_latency(1, kSlowDiskLatency);
  EXPECT_THAT(run_checkpoints(300), testing::IsEmpty());
}

TEST_F(SlowDiskTest, ShelfThatIsOnlyTwiceAsSlowIsNotBypassed) {
  set_shelf_latency(0, kSlowDiskLatency);
  set_shelf_latency(1, kSlowDiskLatency / 2);
  set_shelf_latency(2, kSlowDiskLatency / 2);
  EXPECT_THAT(run_checkpoints(300), testing::IsEmpty());
}

TEST_F(SlowDiskTest, SlowDisksOnTwoShelvesAreBypassedWithFullParity) {
  const std::vector<DiskAddress> slow_disks{{0, 1}, {2, 0}};
  for (const DiskAddress disk : slow_disks) {
    disks_.get_options().added_latencies[disk] = kSlowDiskLatency;
  }
  EXPECT_EQ(run_checkpoints(300), slow_disks);
  EXPECT_EQ(array_->get_new_segment_capacity(SegmentWidth::kAvailableDisks), 2 * kRowsPerExtent);
  EXPECT_EQ(array_->get_new_segment_capacity(SegmentWidth::kSingleParity), 4 * kRowsPerExtent);
  disks_.set_shelf_available(1, false);
  expect_all_blocks_readable();
}

// SegmentWidth::kSingleParity is the choice of a pool that is over half full.
class VerySlowShelfTest : public SlowDiskTest {
 protected:
  void SetUp() override {
    set_shelf_latency(0, kSlowDiskLatency);
    ASSERT_THAT(run_checkpoints(300), testing::SizeIs(2));
    for (const auto& [segment_id, descriptor] : std::map(descriptors_)) delete_segment(segment_id);
    set_shelf_latency(0, std::chrono::milliseconds(500));
  }

  // Returns the duration of the last one.
  Duration run_wide_checkpoints(double priority) {
    TimePoint start_time;
    for (int index = 0; index < 10; ++index) {
      start_time = environment_.runtime.get_time();
      array_->set_priority(priority);
      commit_blocks(3, SegmentWidth::kSingleParity);
    }
    return environment_.runtime.get_time() - start_time;
  }
};

TEST_F(VerySlowShelfTest, KeepsItsColumnsWhileCheckpointsDelayNoHost) {
  run_wide_checkpoints(0.5);
  EXPECT_EQ(array_->get_degraded_bytes(), 0);
}

TEST_F(VerySlowShelfTest, IsExcludedFromUrgentCheckpointsAndRebuiltAfterItsRecovery) {
  EXPECT_LT(run_wide_checkpoints(1), kSlowDiskLatency);
  EXPECT_GT(array_->get_degraded_bytes(), 0);
  EXPECT_EQ(get_disk_status({0, 0}).health(), proto::DISK_HEALTH_STALLED);
  EXPECT_THAT(run_checkpoints(0), testing::SizeIs(2));
  expect_all_blocks_readable();

  disks_.get_options().added_latencies.clear();
  bed_.run_for(std::chrono::seconds(30));
  EXPECT_THAT(run_checkpoints(0), testing::IsEmpty());
  wait_for_rebuild();
  EXPECT_EQ(array_->get_degraded_bytes(), 0);
  disks_.set_shelf_available(1, false);
  expect_all_blocks_readable();
}

TEST_F(VerySlowShelfTest, IsReadmittedWhenAnotherShelfFails) {
  run_wide_checkpoints(1);
  ASSERT_EQ(get_disk_status({0, 0}).health(), proto::DISK_HEALTH_STALLED);
  disks_.set_shelf_available(1, false);
  run_wide_checkpoints(1);
  EXPECT_NE(get_disk_status({0, 0}).health(), proto::DISK_HEALTH_STALLED);
  disks_.set_shelf_available(1, true);
  expect_all_blocks_readable();
}

TEST_F(VerySlowShelfTest, ProbesDoNotWriteAnExcludedDiskThatHidesAnOriginal) {
  run_wide_checkpoints(1);
  ASSERT_EQ(get_disk_status({0, 0}).health(), proto::DISK_HEALTH_STALLED);
  disks_.get_options().added_latencies.clear();
  bed_.run_for(std::chrono::seconds(1));
  const std::vector<DiskAddress> hidden_disks{{0, 0}, {0, 1}, {1, 0}};
  for (const DiskAddress disk : hidden_disks) disks_.set_disk_available(disk, false);
  for (const DiskAddress disk : hidden_disks) disks_.hide_original_disk(disk);
  bed_.run_for(std::chrono::seconds(30));
  ASSERT_EQ(get_disk_status({0, 0}).health(), proto::DISK_HEALTH_MISSING);
  EXPECT_THAT(disks_.get_disk_image({0, 0}), testing::IsEmpty());
}

TEST_F(SlowDiskTest, RecoveryDoesNotWaitForAnotherSlowShelf) {
  set_shelf_latency(0, kSlowDiskLatency);
  ASSERT_THAT(run_checkpoints(300), testing::SizeIs(2));
  disks_.get_options().added_latencies.clear();
  set_shelf_latency(2, std::chrono::seconds(2));
  bed_.run_for(std::chrono::seconds(10));
  EXPECT_FALSE(get_disk_status({0, 0}).is_slow());
  EXPECT_FALSE(get_disk_status({0, 1}).is_slow());
}

TEST_F(SlowDiskTest, IdlePoolReportsOnlyADiskThatStaysMuchSlower) {
  constexpr Duration kLatency = std::chrono::milliseconds(100);
  constexpr Duration kSurveyTime = std::chrono::seconds(30);
  commit_blocks(3);
  for (size_t index = 0; index < kQuorumShelfCount; ++index) set_shelf_latency(index, kLatency);
  disks_.get_options().added_latencies[{1, 1}] = 3 * kLatency;
  bed_.run_for(kSurveyTime);
  EXPECT_THAT(run_checkpoints(0), testing::IsEmpty());

  for (int index = 0; index < 20; ++index) {
    disks_.get_options().added_latencies = {{{1, 1}, kLatency}};
    bed_.run_for(std::chrono::seconds(3));
    EXPECT_THAT(run_checkpoints(0), testing::IsEmpty());
    disks_.get_options().added_latencies.clear();
    bed_.run_for(std::chrono::seconds(2));
  }

  disks_.get_options().added_latencies = {{{1, 1}, kLatency}};
  bed_.run_for(kSurveyTime);
  EXPECT_THAT(run_checkpoints(0), testing::ElementsAre(DiskAddress{1, 1}));
  disks_.get_options().added_latencies.clear();
  bed_.run_for(kSurveyTime);
  EXPECT_THAT(run_checkpoints(0), testing::IsEmpty());
}

TEST_F(SlowDiskTest, IdlePoolReportsADiskAlthoughEveryFifthReadIsFast) {
  commit_blocks(3);
  const size_t disk_count = array_->get_redundancy_status().disks_size();
  for (int round = 1; round <= 10; ++round) {
    disks_.get_options().added_latencies[{1, 1}] =
        std::chrono::milliseconds(round % 5 == 0 ? 0 : 100);
    const uint64_t read_count = disks_.get_counters().read_count + disk_count;
    ASSERT_TRUE(bed_.run_until([&] { return disks_.get_counters().read_count >= read_count; }));
    bed_.run_for(std::chrono::milliseconds(300));
    if (!run_checkpoints(0).empty()) break;
  }
  EXPECT_THAT(run_checkpoints(0), testing::ElementsAre(DiskAddress{1, 1}));
}

TEST_F(SlowDiskTest, ProbesOverwriteNoSegment) {
  set_shelf_latency(0, kSlowDiskLatency);
  ASSERT_THAT(run_checkpoints(300), testing::SizeIs(2));
  disks_.get_options().added_latencies.clear();
  // The checkpoints allocate the extents that the probes are writing.
  for (size_t count = 0; count < 40; ++count) {
    const uint64_t write_count = disks_.get_counters().write_count;
    if (run_checkpoints(0).empty()) break;
    ASSERT_TRUE(bed_.run_until([&] { return disks_.get_counters().write_count > write_count; }));
    commit_blocks(2 * kRowsPerExtent);
    bed_.run_for(std::chrono::milliseconds(100));
  }
  EXPECT_THAT(run_checkpoints(0), testing::IsEmpty());
  EXPECT_THAT(list_defects(), testing::IsEmpty());
}

TEST_F(SlowDiskTest, RebuildDoesNotWaitForASlowDisk) {
  commit_blocks(3000);
  Duration& latency = disks_.get_options().added_latencies[{0, 0}];
  latency = kSlowDiskLatency;
  ASSERT_THAT(run_checkpoints(300), testing::SizeIs(1));
  latency = std::chrono::seconds(1);
  const TimePoint start_time = environment_.runtime.get_time();
  disks_.replace_disk({1, 0});
  ASSERT_GT(array_->get_degraded_bytes(), 0);
  wait_for_rebuild();
  EXPECT_LT(environment_.runtime.get_time() - start_time, latency);
  EXPECT_THAT(list_defects(), testing::IsEmpty());
}

// The first write to shelf 0 would look like a stall, unless the idle shelves are probed.
TEST_F(SlowDiskTest, AbruptSlowdownOfAllShelvesFailsNoCheckpoint) {
  array_->set_priority(0);
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    set_shelf_latency(index, std::chrono::milliseconds(300));
  }
  EXPECT_TRUE(bed_.run_task(try_commit_blocks(600, SegmentWidth::kAvailableDisks)));
}

}  // namespace
}  // namespace pairstore
