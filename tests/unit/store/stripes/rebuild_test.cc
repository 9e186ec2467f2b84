#include <gmock/gmock.h>

#include "unit/store/stripes/segment_array_fixture.h"

namespace pairstore {
namespace {

using std::chrono::milliseconds;
using testing::IsEmpty;

class RebuildTest : public SegmentArrayFixture {
 protected:
  void replace_shelf(size_t shelf_index) {
    for (const DiskAddress disk : disks_.list_shelf_disks(shelf_index)) disks_.replace_disk(disk);
  }
};

TEST_F(RebuildTest, EveryShelfCanBeReplacedInTurn) {
  for (const size_t block_count : {1, 900, 2, 3, 50}) commit_blocks(block_count);
  for (size_t shelf_index = 0; shelf_index < kQuorumShelfCount; ++shelf_index) {
    replace_shelf(shelf_index);
    EXPECT_GE(array_->get_degraded_bytes(), blocks_.size() * kBlockSize);
    wait_for_rebuild();
  }
  EXPECT_THAT(list_defects(), IsEmpty());
  expect_all_blocks_readable();
}

TEST_F(RebuildTest, ReturningShelfReceivesOnlyTheRowsThatItMissed) {
  commit_blocks(1000);
  disks_.set_shelf_available(0, false);
  commit_blocks(99, SegmentWidth::kAllDisks);
  const uint64_t written_bytes = disks_.get_counters().written_bytes;
  disks_.set_shelf_available(0, true);
  EXPECT_EQ(array_->get_degraded_bytes(), 100 * kBlockSize);
  wait_for_rebuild();
  EXPECT_EQ(disks_.get_counters().written_bytes - written_bytes, 50 * kBlockSize);
  EXPECT_THAT(list_defects(), IsEmpty());
}

TEST_F(RebuildTest, RebuildIsPacedReportsProgressAndContinuesAfterATakeover) {
  bed_.get_settings().rebuild.bytes_per_second = 4 * kMiB;
  commit_blocks(2000);
  disks_.replace_disk({1, 0});
  bed_.run_for(std::chrono::seconds(1));
  const proto::Progress progress = array_->get_redundancy_status().rebuild();
  EXPECT_NEAR(progress.completed_bytes(), 4 * kMiB, kMiB);
  EXPECT_EQ(progress.total_bytes() - progress.completed_bytes(), array_->get_degraded_bytes());
  EXPECT_EQ(get_disk_status({1, 0}).health(), proto::DISK_HEALTH_REBUILDING);

  commit_blocks(0);
  reopen_array();
  EXPECT_EQ(progress.total_bytes() - progress.completed_bytes(), array_->get_degraded_bytes());
  EXPECT_TRUE(bed_.run_until([this] { return bed_.take_checkpoint_request(); }));
  EXPECT_EQ(get_disk_status({1, 0}).health(), proto::DISK_HEALTH_ONLINE);
  EXPECT_THAT(list_defects(), IsEmpty());
}

TEST_F(RebuildTest, ReplacementAfterTheSegmentsWereDescribedIsNotForgotten) {
  commit_blocks(300);
  disks_.replace_disk({2, 1});
  state_ = array_->encode_state();
  reopen_array();
  EXPECT_GT(array_->get_degraded_bytes(), 0);
  wait_for_rebuild();
  EXPECT_THAT(list_defects(), IsEmpty());
}

TEST_F(RebuildTest, CrashOrSecondReplacementAtAnyEventLosesNothing) {
  commit_blocks(250);
  for (size_t event_count = 0; event_count < 100 && !HasFailure(); ++event_count) {
    replace_shelf(0);
    bed_.run_until(
        [count = size_t{0}, event_count]() mutable { return count++ == event_count / 2; },
        milliseconds(100));
    if (event_count % 2 == 0) {
      commit_blocks(0);
      reopen_array();
    } else {
      disks_.replace_disk({0, 1});
    }
    wait_for_rebuild();
    EXPECT_THAT(list_defects(), IsEmpty()) << "event_count " << event_count;
  }
}

TEST_F(RebuildTest, DiskThatIsReplacedBetweenTheSyncsOfOneStepIsRebuiltAgain) {
  commit_blocks(20);
  for (size_t round = 0; round < 20 && !HasFailure(); ++round) {
    const uint64_t sync_count = disks_.get_counters().sync_count;
    replace_shelf(0);
    bed_.run_until([&] { return disks_.get_counters().sync_count == sync_count + 2; });
    bed_.run_for(disks_.get_options().max_latency / 4);
    disks_.replace_disk({0, 1});
    wait_for_rebuild();
    EXPECT_THAT(list_defects(), IsEmpty()) << "round " << round;
  }
}

TEST_F(RebuildTest, DeletedSegmentIsNotWritten) {
  commit_blocks(20);
  replace_shelf(0);
  bed_.run_until([this] { return disks_.get_counters().read_count > 0; });
  const uint64_t write_count = disks_.get_counters().write_count;
  delete_segment(1);
  bed_.run_for(milliseconds(100));
  EXPECT_EQ(disks_.get_counters().write_count, write_count);
}

TEST_F(RebuildTest, AppendsDuringTheRebuildOfTheirSegmentReachEveryColumn) {
  bed_.get_settings().rebuild.bytes_per_second = 16 * kMiB;
  commit_blocks(300);
  replace_shelf(1);
  for (size_t index = 0; index < 100; ++index) commit_blocks(2);
  wait_for_rebuild();
  EXPECT_THAT(list_defects(), IsEmpty());
}

TEST_F(RebuildTest, LostHeaderDoesNotStopTheRebuildOfLaterStripes) {
  commit_blocks(20);
  blocks_.clear();
  commit_blocks(300);
  corrupt_cell(1, 1, 0);
  replace_shelf(get_column_disk(1, 0).shelf_index);
  wait_for_rebuild();
  disks_.set_shelf_available(get_column_disk(1, 1).shelf_index, false);
  expect_all_blocks_readable();
}

TEST_F(RebuildTest, FailedDiskStaysOutOfServiceUntilItIsReplaced) {
  commit_blocks(300);
  ASSERT_TRUE(array_->fail_disk({0, 1}));
  const MemoryDiskArray::DiskImage image = disks_.get_disk_image({0, 1});
  commit_blocks(300);
  reopen_array();
  commit_blocks(300, SegmentWidth::kAllDisks);
  EXPECT_EQ(get_disk_status({0, 1}).health(), proto::DISK_HEALTH_FAILED);
  EXPECT_TRUE(disks_.get_disk_image({0, 1}) == image);
  expect_all_blocks_readable();

  disks_.replace_disk({0, 1});
  wait_for_rebuild();
  EXPECT_EQ(get_disk_status({0, 1}).health(), proto::DISK_HEALTH_ONLINE);
  EXPECT_THAT(list_defects(), IsEmpty());
}

TEST_F(RebuildTest, RebuildReadsAFailedDiskAsALastResort) {
  commit_blocks(300);
  ASSERT_TRUE(array_->fail_disk({1, 0}));
  replace_shelf(0);
  ASSERT_TRUE(bed_.run_until([this] { return !array_->get_redundancy_status().has_rebuild(); }));
  disks_.replace_disk({1, 0});
  expect_all_blocks_readable();
}

TEST_F(RebuildTest, FailingAnUnknownOrIndispensableDiskIsRefused) {
  commit_blocks(300);
  EXPECT_EQ(array_->fail_disk({0, 2}).error().code, ErrorCode::kNotFound);
  EXPECT_EQ(array_->fail_disk({3, 0}).error().code, ErrorCode::kNotFound);
  replace_shelf(0);
  EXPECT_EQ(array_->fail_disk({1, 0}).error().code, ErrorCode::kFailedPrecondition);
  wait_for_rebuild();
  EXPECT_TRUE(array_->fail_disk({1, 0}));
}

TEST_F(RebuildTest, AddedDiskTakesOverFromAFailedOne) {
  commit_blocks(300);
  ASSERT_TRUE(array_->fail_disk({0, 0}));
  EXPECT_FALSE(array_->get_segment_state(1).needs_relocation);
  disks_.replace_disk({0, 2});
  EXPECT_TRUE(array_->get_segment_state(1).needs_relocation);
  commit_blocks(300);
  delete_segment(1);
  reopen_array();
  EXPECT_EQ(descriptors_[2].column_count, 6);
  EXPECT_EQ(array_->get_degraded_bytes(), 0);
  EXPECT_GT(get_disk_status({0, 2}).used_bytes(), 0);
  expect_all_blocks_readable();
}

class ScrubTest : public SegmentArrayFixture {};

TEST_F(ScrubTest, PeriodicScrubRepairsHeadersDataPaddingAndParity) {
  commit_blocks(1);
  commit_blocks(600);
  corrupt_cell(1, 0, 0);
  corrupt_cell(1, 3, 0);
  for (size_t column = 0; column < 6; ++column) corrupt_cell(1, column, 60 + (column / 2));
  ASSERT_THAT(list_defects(), testing::SizeIs(6));
  bed_.run_for(bed_.get_settings().scrub.interval + std::chrono::seconds(1));
  EXPECT_THAT(list_defects(), IsEmpty());
  EXPECT_EQ(array_->get_redundancy_status().completed_scrub_count(), 1);
  EXPECT_EQ(get_disk_status(get_column_disk(1, 0)).repaired_block_count(), 2);
}

TEST_F(ScrubTest, TakeoversDoNotRestartTheInterval) {
  commit_blocks(1);
  for (int count = 0; count < 5; ++count) {
    EXPECT_EQ(array_->get_redundancy_status().completed_scrub_count(), 0);
    std::ignore = bed_.take_checkpoint_request();
    bed_.run_for(bed_.get_settings().scrub.interval * 2 / 9);
    EXPECT_TRUE(bed_.take_checkpoint_request());
    commit_blocks(1);
    reopen_array();
  }
  EXPECT_EQ(array_->get_redundancy_status().completed_scrub_count(), 1);
}

TEST_F(ScrubTest, ScrubOfIntactDataWritesNothing) {
  commit_blocks(600);
  const uint64_t write_count = disks_.get_counters().write_count;
  run_scrub();
  EXPECT_EQ(disks_.get_counters().write_count, write_count);
  EXPECT_GE(disks_.get_counters().read_bytes, disks_.get_counters().written_bytes);
}

TEST_F(ScrubTest, ScrubRepairsSilentlyLostWrites) {
  commit_blocks(100);
  const MemoryDiskArray::DiskImage image = disks_.get_disk_image({1, 1});
  commit_blocks(600);
  disks_.set_disk_image({1, 1}, image);
  run_scrub();
  EXPECT_THAT(list_defects(), IsEmpty());
}

TEST_F(ScrubTest, ScrubContinuesAfterATakeoverAndReportsLostRows) {
  bed_.get_settings().scrub.bytes_per_second = 4 * kMiB;
  commit_blocks(2000);
  for (const size_t column : {1, 2, 3}) corrupt_cell(1, column, 7);
  array_->start_scrub();
  bed_.run_for(std::chrono::seconds(1));
  commit_blocks(0);
  reopen_array();
  EXPECT_NEAR(array_->get_redundancy_status().scrub().completed_bytes(), 4 * kMiB, kMiB);
  bed_.run_for(milliseconds(1100));
  EXPECT_FALSE(array_->get_redundancy_status().has_scrub());
  EXPECT_EQ(array_->get_redundancy_status().lost_row_count(), 1);
}

class RebuildOrderTest : public SegmentArrayFixture {};

TEST_F(RebuildOrderTest, SegmentsWithTheLeastRedundancyGoFirst) {
  bed_.get_settings().rebuild.bytes_per_second = kMiB;
  commit_blocks(16 * 4 * kRowsPerExtent);
  // Only the newer segments lack this disk too.
  disks_.set_disk_available({0, 0}, false);
  commit_blocks(4 * kRowsPerExtent, SegmentWidth::kAllDisks);
  disks_.replace_disk({1, 0});
  disks_.set_disk_available({0, 0}, true);
  const auto get_unprotected_bytes = [this] {
    return array_->get_redundancy_status().unprotected_bytes();
  };
  const uint64_t degraded_bytes = array_->get_degraded_bytes();
  ASSERT_GT(get_unprotected_bytes(), 0);
  ASSERT_TRUE(bed_.run_until([&] { return get_unprotected_bytes() == 0; }));
  EXPECT_GT(array_->get_degraded_bytes(), degraded_bytes / 2);
}

}  // namespace
}  // namespace pairstore
