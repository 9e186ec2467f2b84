#include <gmock/gmock.h>

#include "store/stripes/geometry.h"
#include "unit/store/stripes/segment_array_fixture.h"

namespace pairstore {
namespace {

using std::chrono::milliseconds;
using testing::IsEmpty;

class StripeWriteTest : public SegmentArrayFixture {};

TEST_F(StripeWriteTest, OneBlockCostsOneRow) {
  commit_blocks(1);
  EXPECT_EQ(disks_.get_counters().written_bytes, 6 * kBlockSize);
  EXPECT_EQ(array_->get_segment_state(1).written_blocks, 4);
  expect_all_blocks_readable();
}

TEST_F(StripeWriteTest, FullStripesAreWrittenWithoutReadsInLargeTransfers) {
  commit_blocks(2000);
  const MemoryDiskArray::Counters counters = disks_.get_counters();
  EXPECT_EQ(counters.read_count, 0);
  EXPECT_LT(counters.written_bytes, 2000 * kBlockSize * 152 / 100);
  EXPECT_GT(counters.written_bytes / counters.write_count, 128 * kKiB);
  EXPECT_THAT(list_defects(), IsEmpty());
}

TEST_F(StripeWriteTest, DeferredWritesStartWhenTheDeferralEnds) {
  array_->defer_writes(milliseconds(100));
  const Task<Status> commit = try_commit_blocks(100, SegmentWidth::kAvailableDisks);
  bed_.run_for(milliseconds(90));
  EXPECT_EQ(disks_.get_counters().write_count, 0);
  bed_.run_for(milliseconds(100));
  EXPECT_FALSE(commit.is_running());
  EXPECT_EQ(blocks_.size(), 100);
  expect_all_blocks_readable();
}

TEST_F(StripeWriteTest, RestoreNeedsNoReadsAndClosesTheSegments) {
  commit_blocks(10);
  reopen_array();
  bed_.run_for(milliseconds(100));
  EXPECT_EQ(disks_.get_counters().read_count, 0);
  commit_blocks(10);
  EXPECT_EQ(descriptors_.size(), 2);
  expect_all_blocks_readable();
}

TEST_F(StripeWriteTest, SummariesListEveryBlockWithItsTag) {
  for (const size_t block_count : {1, 3, 4, 203, 204}) commit_blocks(block_count);
  std::map<uint64_t, BlockPointer> listed;
  for (uint32_t offset = 0; offset < array_->get_segment_state(1).written_blocks;) {
    const Result<StripeSummary> summary = bed_.run_task(array_->read_stripe_summary(1, offset));
    ASSERT_TRUE(summary);
    const uint32_t alignment = array_->get_segment_state(1).max_stripe_blocks;
    EXPECT_EQ(offset / alignment, (summary->next_offset - 1) / alignment);
    for (const TaggedBlock& block : summary->blocks) listed[block.tag[0]] = block.pointer;
    offset = summary->next_offset;
  }
  ASSERT_EQ(listed.size(), blocks_.size());
  for (const StoredBlock& block : blocks_) EXPECT_EQ(listed[block.value], block.pointer);
}

TEST_F(StripeWriteTest, FailedWriteRollsTheSegmentBack) {
  commit_blocks(3);
  disks_.get_options().write_failure_probability = 1;
  EXPECT_FALSE(bed_.run_task(try_commit_blocks(100, SegmentWidth::kAvailableDisks)));
  EXPECT_EQ(array_->get_segment_state(1).written_blocks, 4);
  disks_.get_options().write_failure_probability = 0;
  commit_blocks(100);
  EXPECT_EQ(array_->get_segment_state(1).written_blocks, 4);
  EXPECT_THAT(list_defects(), IsEmpty());
}

TEST_F(StripeWriteTest, DiskWhoseWritesKeepFailingIsLeftOutAndTriedAgain) {
  commit_blocks(100);
  const DiskAddress disk = get_column_disk(1, 1);
  disks_.get_options().broken_disk = disk;
  commit_blocks(100, SegmentWidth::kAllDisks);
  EXPECT_EQ(get_disk_status(disk).health(), proto::DISK_HEALTH_SUSPENDED);
  expect_all_blocks_readable();
  disks_.get_options().broken_disk.reset();
  wait_for_rebuild();
  EXPECT_THAT(list_defects(), IsEmpty());
}

TEST_F(StripeWriteTest, ShelfThatFailsEveryAttemptStaysOutUntilTheCheckpointEnds) {
  const auto try_commit_with_restart = [this] {
    const uint64_t sync_count = disks_.get_counters().sync_count;
    Task<Status> attempt = try_commit_blocks(100, SegmentWidth::kAvailableDisks);
    bed_.run_until([&] { return disks_.get_counters().sync_count > sync_count; });
    disks_.set_shelf_available(1, false);
    Status status = bed_.run_task(std::move(attempt));
    disks_.set_shelf_available(1, true);
    return status;
  };
  for (int count = 0; count < 3; ++count) EXPECT_FALSE(try_commit_with_restart());
  disks_.set_shelf_available(0, false);  // A reconnection ends no such suspension.
  disks_.set_shelf_available(0, true);
  bed_.run_task(array_->begin_checkpoint());
  bed_.run_for(std::chrono::seconds(60));
  EXPECT_TRUE(try_commit_with_restart());
  bed_.run_for(std::chrono::seconds(1));
  EXPECT_EQ(get_disk_status({1, 0}).health(), proto::DISK_HEALTH_ONLINE);
}

TEST_F(StripeWriteTest, ShelfRestartBeforeTheSyncFailsTheFlush) {
  Task<Status> attempt = try_commit_blocks(100, SegmentWidth::kAvailableDisks);
  bed_.run_until([this] { return disks_.get_counters().sync_count > 0; });
  disks_.set_shelf_available(1, false);
  disks_.set_shelf_available(1, true);
  EXPECT_FALSE(bed_.run_task(std::move(attempt)));
}

TEST_F(StripeWriteTest, SingleParityWritesAreDegradedButSurviveADiskLoss) {
  disks_.set_shelf_available(0, false);
  EXPECT_EQ(array_->get_new_segment_capacity(SegmentWidth::kSingleParity), 3 * kRowsPerExtent);
  commit_blocks(600, SegmentWidth::kSingleParity);
  EXPECT_GE(array_->get_degraded_bytes(), 600 * kBlockSize);
  EXPECT_EQ(array_->get_redundancy_status().unprotected_bytes(), 0);
  disks_.set_disk_available({1, 0}, false);
  expect_all_blocks_readable();
}

TEST_F(StripeWriteTest, OnlyDataWithoutStoredParityIsUnprotected) {
  commit_blocks(600);
  disks_.set_shelf_available(0, false);
  EXPECT_EQ(array_->get_redundancy_status().unprotected_bytes(), 0);
  commit_blocks(99, SegmentWidth::kAllDisks);
  EXPECT_EQ(array_->get_redundancy_status().unprotected_bytes(), 100 * kBlockSize);
  disks_.set_shelf_available(0, true);
  wait_for_rebuild();
  EXPECT_EQ(array_->get_redundancy_status().unprotected_bytes(), 0);
}

TEST_F(StripeWriteTest, WritesWithOneShelfDownSurviveTheLossOfAnother) {
  disks_.set_shelf_available(0, false);
  EXPECT_EQ(array_->get_new_segment_capacity(SegmentWidth::kAvailableDisks), 2 * kRowsPerExtent);
  commit_blocks(600);
  EXPECT_EQ(array_->get_degraded_bytes(), 0);
  disks_.set_shelf_available(1, false);
  expect_all_blocks_readable();
}

TEST_F(StripeWriteTest, NarrowSegmentNeedsRelocationOnlyOnceTheShelfIsBack) {
  disks_.set_shelf_available(0, false);
  commit_blocks(10);
  EXPECT_FALSE(array_->get_segment_state(1).needs_relocation);
  EXPECT_FALSE(bed_.take_checkpoint_request());
  disks_.set_shelf_available(0, true);
  EXPECT_TRUE(array_->get_segment_state(1).needs_relocation);
  EXPECT_TRUE(bed_.take_checkpoint_request());
  commit_blocks(10);
  EXPECT_FALSE(array_->get_segment_state(2).needs_relocation);
}

TEST_F(StripeWriteTest, CheckpointWaitsWhileTwoShelvesAreDown) {
  disks_.set_shelf_available(0, false);
  disks_.set_shelf_available(1, false);
  Task<Status> attempt = try_commit_blocks(10, SegmentWidth::kAvailableDisks);
  bed_.run_for(std::chrono::seconds(30));
  ASSERT_TRUE(attempt.is_running());
  disks_.set_shelf_available(0, true);
  EXPECT_TRUE(bed_.run_task(std::move(attempt)));
}

// Three disks could hold the data columns of a 3+3 segment, but none of its parity.
TEST_F(StripeWriteTest, MetadataIsNotCommittedAfterTheWriteQuorumIsLost) {
  array_->set_extra_metadata_parity(true);
  disks_.set_disk_available({2, 1}, false);
  bed_.run_task(array_->begin_checkpoint());
  disks_.set_shelf_available(1, false);
  array_->create_metadata_segment(1, SegmentWidth::kAvailableDisks);
  const MemoryDiskArray::Block block = make_test_block(1);
  std::vector<BlockPointer> pointers;
  ASSERT_EQ(array_->append_blocks(1, std::array{BlockAppend{block.data(), {1}}}, pointers), 1);
  ASSERT_EQ(array_->describe_segment(1).data_column_count, 3);
  const Status status = bed_.run_task(array_->flush());
  ASSERT_FALSE(status);
  EXPECT_EQ(status.error().code, ErrorCode::kUnavailable);
}

TEST_F(StripeWriteTest, FrozenShelfDelaysACheckpointByLessThan50Milliseconds) {
  commit_blocks(10);
  disks_.set_shelf_frozen(2, true);
  const TimePoint start_time = environment_.runtime.get_time();
  commit_blocks(3000);
  EXPECT_LT(environment_.runtime.get_time() - start_time, milliseconds(50));
  expect_all_blocks_readable();
}

TEST_F(StripeWriteTest, AbandonedWriteDoesNotLandOnAReusedExtent) {
  disks_.get_options().max_latency = milliseconds(500);
  disks_.set_shelf_frozen(2, true);
  Task<Status> attempt = try_commit_blocks(1500, SegmentWidth::kAvailableDisks);
  bed_.run_for(milliseconds(1));
  disks_.set_shelf_available(0, false);
  ASSERT_FALSE(bed_.run_task(std::move(attempt)));

  disks_.get_options().max_latency = std::chrono::microseconds(100);
  disks_.set_shelf_available(0, true);
  disks_.set_shelf_frozen(2, false);
  commit_blocks(1500);
  bed_.run_for(std::chrono::seconds(1));
  EXPECT_THAT(list_defects(), IsEmpty());
}

class StallTimeoutTest : public SegmentArrayFixture {
 protected:
  // Returns true if the checkpoint waited for the shelf.
  bool commit_during_freeze(Duration freeze_duration) {
    disks_.set_shelf_frozen(1, true);
    Task<Status> attempt = try_commit_blocks(10, SegmentWidth::kAvailableDisks);
    bed_.run_for(freeze_duration);
    disks_.set_shelf_frozen(1, false);
    const Status status = bed_.run_task(std::move(attempt));
    bed_.run_for(milliseconds(100));
    return status.has_value();
  }
};

TEST_F(StallTimeoutTest, RepeatedShortStallsFailOnlyTheFirstCheckpoint) {
  EXPECT_FALSE(commit_during_freeze(milliseconds(60)));
  EXPECT_TRUE(commit_during_freeze(milliseconds(60)));
  EXPECT_TRUE(commit_during_freeze(milliseconds(60)));
}

TEST_F(StallTimeoutTest, StallEndsAlsoIfTheStalledOperationsFail) {
  constexpr DiskAddress kDisk{1, 0};
  disks_.set_shelf_frozen(kDisk.shelf_index, true);
  Task<Status> attempt = try_commit_blocks(10, SegmentWidth::kAvailableDisks);
  bed_.run_for(milliseconds(200));
  ASSERT_EQ(get_disk_status(kDisk).health(), proto::DISK_HEALTH_STALLED);
  disks_.get_options().broken_disk = kDisk;
  disks_.set_shelf_frozen(kDisk.shelf_index, false);
  bed_.run_for(milliseconds(100));
  disks_.get_options().broken_disk.reset();
  bed_.run_for(std::chrono::minutes(1));
  EXPECT_EQ(get_disk_status(kDisk).health(), proto::DISK_HEALTH_ONLINE);
}

TEST_F(StallTimeoutTest, GrowingCongestionFailsNoCheckpoint) {
  for (Duration silence = milliseconds(20); silence < milliseconds(900); silence += silence / 2) {
    EXPECT_TRUE(commit_during_freeze(silence)) << to_milliseconds(silence) << " ms";
  }
}

TEST_F(StallTimeoutTest, TimeoutStaysRaisedOnlyWhileSilencesRecur) {
  EXPECT_FALSE(commit_during_freeze(milliseconds(200)));
  for (int minute = 0; minute < 15; ++minute) {
    bed_.run_for(std::chrono::minutes(1));
    EXPECT_TRUE(commit_during_freeze(milliseconds(200))) << "minute " << minute;
  }
  bed_.run_for(std::chrono::minutes(4));
  EXPECT_FALSE(commit_during_freeze(milliseconds(45)));
}

TEST_F(StallTimeoutTest, OutageDoesNotRaiseTheTimeout) {
  EXPECT_FALSE(commit_during_freeze(milliseconds(1500)));
  EXPECT_FALSE(commit_during_freeze(milliseconds(45)));
}

TEST_F(StripeWriteTest, FreeSegmentCountIsExactAfterDisksWereAdded) {
  SegmentId segment_id = 0;
  while (segment_id < 90) array_->create_segment(++segment_id, SegmentWidth::kAllDisks);
  EXPECT_EQ(array_->get_free_segment_count(), 6);
  for (uint16_t shelf_index = 0; shelf_index < 3; ++shelf_index) {
    disks_.replace_disk({shelf_index, 2});
  }
  ASSERT_EQ(array_->get_free_segment_count(), 12);
  while (segment_id < 102) array_->create_segment(++segment_id, SegmentWidth::kAllDisks);
  EXPECT_EQ(array_->get_free_segment_count(), 0);
}

class SpareDiskTest : public SegmentArrayFixture {
 protected:
  SpareDiskTest() : SegmentArrayFixture(5) {}

  void expect_exact_free_count(size_t expected_count) {
    for (size_t count = 0; count < expected_count; ++count) {
      ASSERT_EQ(array_->get_free_segment_count(), expected_count - count);
      array_->create_segment(count + 1, SegmentWidth::kAvailableDisks);
    }
    EXPECT_EQ(array_->get_free_segment_count(), 0);
  }
};

TEST_F(SpareDiskTest, FailedDisksAreNotCountedWhileTheOthersSuffice) {
  ASSERT_TRUE(array_->fail_disk({0, 0}));
  ASSERT_TRUE(array_->fail_disk({0, 1}));
  EXPECT_TRUE(array_->select_allocation_disks(kMiB));
  expect_exact_free_count(96);
}

TEST_F(SpareDiskTest, FailedDisksAreAllocatedIfTheOthersDoNotSuffice) {
  ASSERT_TRUE(array_->fail_disk({0, 0}));
  ASSERT_TRUE(array_->fail_disk({0, 1}));
  EXPECT_FALSE(array_->select_allocation_disks(std::nullopt));
  expect_exact_free_count(160);
}

TEST_F(StripeWriteTest, StoredSlotsThatNeverHadADiskAreDropped) {
  constexpr size_t kDiskRecordSize = 24;
  commit_blocks(1);
  const uint64_t capacity_bytes = array_->get_max_capacity_bytes();
  state_.append(2 * kQuorumShelfCount * kDiskRecordSize, '\0');
  reopen_array();
  EXPECT_EQ(array_->get_redundancy_status().disks_size(), 6);
  EXPECT_EQ(array_->get_max_capacity_bytes(), capacity_bytes);
  expect_all_blocks_readable();
}

TEST_F(StripeWriteTest, SlotCountsOnceEveryShelfHasADiskInIt) {
  commit_blocks(1);
  const uint64_t capacity_bytes = array_->get_max_capacity_bytes();
  const size_t free_count = array_->get_free_segment_count();
  for (uint16_t shelf_index = 0; shelf_index < kQuorumShelfCount; ++shelf_index) {
    std::ignore = array_->select_allocation_disks(std::nullopt);
    EXPECT_EQ(array_->get_max_capacity_bytes(), capacity_bytes);
    EXPECT_EQ(array_->get_free_segment_count(), free_count);
    disks_.replace_disk({shelf_index, 2});
  }
  EXPECT_GT(array_->get_max_capacity_bytes(), capacity_bytes);
  EXPECT_GT(array_->get_free_segment_count(), free_count);
}

TEST_F(StripeWriteTest, EmptySlotsAreAllocatedOnlyInAnOvercommittedPool) {
  commit_blocks(1);
  const uint64_t capacity_bytes = array_->get_max_capacity_bytes();
  const size_t free_count = array_->get_free_segment_count();
  const auto count_free_segments = [&](uint64_t live_bytes) {
    array_->select_allocation_slots(live_bytes);
    std::ignore = array_->select_allocation_disks(std::nullopt);
    return array_->get_free_segment_count();
  };
  disks_.replace_disk({0, 2});
  disks_.replace_disk({1, 2});
  EXPECT_EQ(count_free_segments(capacity_bytes), free_count);
  EXPECT_GT(count_free_segments(capacity_bytes * 5 / 4), free_count);
  EXPECT_EQ(array_->get_max_capacity_bytes(), capacity_bytes);
  EXPECT_EQ(count_free_segments(capacity_bytes), free_count);

  SegmentDescriptor descriptor = descriptors_[1];
  for (SegmentColumn& column : descriptor.columns) ++column.extent_index;
  for (SegmentColumn& column : descriptor.columns) {
    if (column.disk_index == 2) column.disk_index += 2 * kQuorumShelfCount;  // The empty slot.
  }
  ASSERT_TRUE(array_->restore_segment(2, descriptor));
  EXPECT_GT(count_free_segments(0), free_count);
}

TEST_F(StripeWriteTest, InvalidStateAndDescriptorsAreRefused) {
  commit_blocks(1);
  EXPECT_EQ(array_->restore_segment(2, descriptors_[1]).error().code, ErrorCode::kCorruption);
  EXPECT_FALSE(array_->restore_segment(2, {.data_column_count = 98, .column_count = 100}));
  EXPECT_FALSE(create_segment_array(environment_)->restore_state(state_.substr(0, 50)));
  EXPECT_FALSE(create_segment_array(environment_)->restore_state("\x07" + state_.substr(1)));
}

TEST(GeometryTest, SegmentTableOf25TerabytesIsSmall) {
  const stripes::Geometry geometry = stripes::choose_geometry({.data_disk_size_bytes = 8 * kTiB});
  EXPECT_LE(geometry.extents_per_disk * view_stored_descriptor({.column_count = 6}).size(),
            200 * kKiB);
  EXPECT_EQ(uint64_t{geometry.extents_per_disk} * geometry.rows_per_extent * kBlockSize, 8 * kTiB);
}

}  // namespace
}  // namespace pairstore
