// What counts as redundancy, and which cells a rebuild or a read may trust.
#include <gmock/gmock.h>

#include "base/crc32c.h"
#include "protocol/disk_health.h"
#include "store/stripes/disk_table.h"
#include "unit/store/stripes/segment_array_fixture.h"

namespace pairstore {
namespace {

using std::chrono::seconds;
using testing::IsEmpty;

// Returns another block with the same CRC32C. All blocks that end with their own CRC32C have one
// checksum, so the difference of two of them changes none.
MemoryDiskArray::Block make_colliding_block(MemoryDiskArray::Block block) {
  constexpr size_t kPrefixSize = kBlockSize - sizeof(uint32_t);
  for (const uint64_t value : {1, 2}) {
    MemoryDiskArray::Block term = make_test_block(value);
    const uint32_t checksum = compute_crc32c(ByteSpan(term).first(kPrefixSize));
    std::memcpy(&term[kPrefixSize], &checksum, sizeof(checksum));
    for (size_t index = 0; index < kBlockSize; ++index) block[index] ^= term[index];
  }
  return block;
}

class RedundancyTest : public SegmentArrayFixture {
 protected:
  void replace_shelf_disks(size_t shelf_index) {
    for (const DiskAddress disk : disks_.list_shelf_disks(shelf_index)) disks_.replace_disk(disk);
  }

  [[nodiscard]] size_t get_column_shelf(size_t column) const {
    return get_column_disk(1, column).shelf_index;
  }

  // Commits blocks without shelf 0, whose cells then hold other blocks with the same checksums.
  void commit_over_colliding_cells() {
    disks_.set_shelf_available(0, false);
    commit_blocks(100, SegmentWidth::kAllDisks);
    for (const StoredBlock& block : blocks_) {
      const uint32_t offset = get_segment_offset(block.pointer.address);
      const DiskAddress disk = get_column_disk(1, offset % 4);
      if (disk.shelf_index != 0) continue;
      const MemoryDiskArray::Block stale = make_colliding_block(make_test_block(block.value));
      ASSERT_EQ(compute_crc32c(stale), block.pointer.checksum);
      MemoryDiskArray::DiskImage image = disks_.get_disk_image(disk);
      image[offset / 4] = std::make_shared<const MemoryDiskArray::Block>(stale);
      disks_.set_disk_image(disk, std::move(image));
    }
  }

  void fail_all_reads(DiskAddress address) {
    disks_.get_options().is_block_unreadable = [address](DiskAddress disk, uint64_t /*index*/) {
      return disk == address;
    };
  }
  void fail_shelf_reads(size_t shelf_index) {
    disks_.get_options().is_block_unreadable = [shelf_index](DiskAddress disk, uint64_t /*index*/) {
      return disk.shelf_index == shelf_index;
    };
  }
  // Also lets the owner detect the read errors.
  void make_shelf_unreadable(size_t shelf_index) {
    fail_shelf_reads(shelf_index);
    run_scrub();
    for (const DiskAddress disk : disks_.list_shelf_disks(shelf_index)) {
      ASSERT_EQ(get_disk_status(disk).health(), proto::DISK_HEALTH_UNREADABLE);
    }
  }
  void end_read_errors() { disks_.get_options().is_block_unreadable = nullptr; }

  uint64_t get_reported_degraded_bytes() {
    proto::RedundancyStatus status = array_->get_redundancy_status();
    return add_pending_repairs(status, array_->get_degraded_bytes(), 0,
                               [](size_t /*shelf_index*/) { return true; });
  }
};

TEST_F(RedundancyTest, RebuildDecodesStaleCellsWithMatchingChecksums) {
  commit_over_colliding_cells();
  disks_.set_shelf_available(0, true);
  wait_for_rebuild();
  expect_all_blocks_readable();
  disks_.set_shelf_available(1, false);
  expect_all_blocks_readable();
}

TEST_F(RedundancyTest, ReadAndRebuildWaitForAValidColumnInsteadOfUsingStaleCells) {
  commit_over_colliding_cells();
  disks_.set_shelf_available(1, false);
  disks_.set_shelf_available(0, true);
  Task<Status> read = read_blocks(blocks_);
  bed_.run_for(seconds(5));
  ASSERT_TRUE(read.is_running());
  disks_.set_shelf_available(1, true);
  EXPECT_TRUE(bed_.run_task(std::move(read)));
  wait_for_rebuild();
  expect_all_blocks_readable();
}

TEST_F(RedundancyTest, RowsBehindReadErrorsNeverCountAsRebuilt) {
  commit_over_colliding_cells();
  fail_all_reads({1, 0});
  disks_.set_shelf_available(0, true);
  bed_.run_for(seconds(200));
  commit_blocks(0);
  end_read_errors();
  reopen_array();
  EXPECT_GT(array_->get_degraded_bytes(), 0);
  wait_for_rebuild();
  disks_.set_shelf_available(2, false);
  expect_all_blocks_readable();
}

TEST_F(RedundancyTest, RowsOfAStripeWithoutAHeaderAreRebuilt) {
  commit_blocks(200);
  std::erase_if(blocks_, [](const StoredBlock& block) {
    return get_segment_offset(block.pointer.address) < 4;
  });
  corrupt_cell(1, 0, 0);
  replace_shelf_disks(get_column_shelf(1));
  wait_for_rebuild();
  disks_.set_shelf_available(get_column_shelf(2), false);
  expect_all_blocks_readable();
}

TEST_F(RedundancyTest, BlocksThatSurviveAnAcceptedLossRegainTheirRedundancy) {
  commit_blocks(200);
  std::erase_if(blocks_, [](const StoredBlock& block) {
    return get_segment_offset(block.pointer.address) % 4 != 3;
  });
  for (size_t column = 0; column < 3; ++column) {
    disks_.set_disk_available(get_column_disk(1, column), false);
  }
  for (size_t column = 0; column < 3; ++column) {
    disks_.replace_disk(get_column_disk(1, column));
    ASSERT_TRUE(array_->accept_replacement(get_column_disk(1, column), true));
  }
  wait_for_rebuild();
  disks_.set_shelf_available(get_column_shelf(3), false);
  expect_all_blocks_readable();
}

TEST_F(RedundancyTest, RebuildWaitsForAFailedDiskThatItNeeds) {
  commit_blocks(300);
  ASSERT_TRUE(array_->fail_disk({1, 0}));
  replace_shelf_disks(0);
  disks_.set_disk_available({1, 0}, false);
  bed_.run_for(seconds(100));
  EXPECT_EQ(get_disk_status({0, 0}).health(), proto::DISK_HEALTH_REBUILDING);
  EXPECT_TRUE(get_disk_status({1, 0}).is_required());
  disks_.set_disk_available({1, 0}, true);
  ASSERT_TRUE(bed_.run_until([this] { return !array_->get_redundancy_status().has_rebuild(); }));
  disks_.replace_disk({1, 0});
  expect_all_blocks_readable();
}

TEST_F(RedundancyTest, RebuildAndFailedDiskAreReportedAsUncommittedUntilACheckpoint) {
  commit_blocks(300);
  replace_shelf_disks(0);
  wait_for_rebuild();
  EXPECT_GT(get_reported_degraded_bytes(), 0);
  commit_blocks(0);
  EXPECT_EQ(get_reported_degraded_bytes(), 0);
  ASSERT_TRUE(array_->fail_disk({1, 0}));
  EXPECT_TRUE(get_disk_status({1, 0}).is_record_uncommitted());
  commit_blocks(0);
  EXPECT_FALSE(get_disk_status({1, 0}).is_record_uncommitted());
}

TEST_F(RedundancyTest, DiskThatFailsEveryReadIsReportedByEachOwner) {
  commit_blocks(300);
  const DiskAddress disk = get_column_disk(1, 1);
  fail_all_reads(disk);
  expect_all_blocks_readable();
  for (int owner_count = 0; owner_count < 2; ++owner_count) {
    bed_.run_for(seconds(1));
    EXPECT_EQ(get_disk_status(disk).health(), proto::DISK_HEALTH_UNREADABLE);
    EXPECT_GT(array_->get_degraded_bytes(), 0);
    reopen_array();
  }
  bed_.run_for(seconds(1));
  end_read_errors();
  wait_for_rebuild();
  EXPECT_EQ(get_disk_status(disk).health(), proto::DISK_HEALTH_ONLINE);
}

TEST_F(RedundancyTest, EachOwnerAwaitsOriginalsWhileAnotherShelfIsUnreadable) {
  commit_blocks(300);
  make_shelf_unreadable(0);
  for (const DiskAddress disk : disks_.list_shelf_disks(1)) disks_.hide_original_disk(disk);
  for (int owner_count = 0; owner_count < 2; ++owner_count) {
    bed_.run_for(seconds(5));
    EXPECT_EQ(get_disk_status({1, 0}).health(), proto::DISK_HEALTH_MISSING);
    EXPECT_EQ(get_disk_status({1, 1}).health(), proto::DISK_HEALTH_MISSING);
    reopen_array();
  }
  for (const DiskAddress disk : disks_.list_shelf_disks(1)) disks_.restore_original_disk(disk);
  EXPECT_EQ(get_disk_status({1, 0}).health(), proto::DISK_HEALTH_ONLINE);
  expect_all_blocks_readable();
}

TEST_F(RedundancyTest, EachOwnerReadsRestoredOriginalsAfterTheirInvalidation) {
  commit_blocks(300);
  fail_shelf_reads(0);
  for (const DiskAddress disk : disks_.list_shelf_disks(1)) disks_.hide_original_disk(disk);
  ASSERT_EQ(get_disk_status({1, 0}).health(), proto::DISK_HEALTH_REBUILDING);
  for (int owner_count = 0; owner_count < 2; ++owner_count) {
    bed_.run_for(seconds(5));
    commit_blocks(0);
    reopen_array();
    EXPECT_GT(get_disk_status({1, 0}).missing_bytes(), 0);
  }
  for (const DiskAddress disk : disks_.list_shelf_disks(1)) disks_.restore_original_disk(disk);
  expect_all_blocks_readable();
  // The rebuild makes the originals valid again, without shelf 0.
  for (const DiskAddress disk : disks_.list_shelf_disks(1)) {
    ASSERT_TRUE(array_->accept_replacement(disk, true));
  }
  ASSERT_TRUE(bed_.run_until([this] { return !array_->get_redundancy_status().has_rebuild(); }));
  commit_blocks(0);
  reopen_array();
  EXPECT_EQ(get_disk_status({1, 0}).missing_bytes(), 0);
  disks_.set_shelf_available(0, false);
  expect_all_blocks_readable();
}

TEST_F(RedundancyTest, FailedDiskIsRequiredWhileAnotherShelfIsUnreadable) {
  commit_blocks(300);
  ASSERT_TRUE(array_->fail_disk({1, 0}));
  make_shelf_unreadable(0);
  EXPECT_TRUE(get_disk_status({1, 0}).is_required());
  disks_.hide_original_disk({1, 0});
  EXPECT_FALSE(array_->accept_replacement({1, 0}, false));
  disks_.restore_original_disk({1, 0});
  expect_all_blocks_readable();
}

TEST_F(RedundancyTest, BadSectorsInDifferentRowsFailNoReadAndNoScrub) {
  commit_blocks(200);
  disks_.get_options().is_block_unreadable = [](DiskAddress disk, uint64_t block_index) {
    return block_index == 10 + (disk.slot_index * kQuorumShelfCount) + disk.shelf_index;
  };
  expect_all_blocks_readable();
  run_scrub();
  EXPECT_EQ(array_->get_redundancy_status().lost_row_count(), 0);
  // The repairs have not made the sectors readable.
  EXPECT_GT(array_->get_degraded_bytes(), 0);
}

TEST_F(RedundancyTest, ScrubWithoutAShelfKeepsTheCountOfLostRows) {
  commit_blocks(200);
  for (const size_t column : {0, 1, 3}) corrupt_cell(1, column, 7);
  run_scrub();
  disks_.set_shelf_available(get_column_shelf(2), false);
  run_scrub();
  EXPECT_EQ(array_->get_redundancy_status().lost_row_count(), 1);
}

}  // namespace
}  // namespace pairstore
