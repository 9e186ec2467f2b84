#include <gmock/gmock.h>

#include "base/crc32c.h"
#include "unit/store/log/damage_fixture.h"

namespace pairstore {
namespace {

using namespace std::chrono_literals;

// One latently corrupt block, whose row lacks two more columns while another shelf is down.
class AbsentDiskTest : public DamageFixture {
 protected:
  static constexpr BlockRange kRange{1, 0, 1500};
  static constexpr uint64_t kBlock = 5;

  AbsentDiskTest() { write_range(kRange); }

  // A map page has another parity column, so its row gets a second corrupt cell.
  void corrupt_block_and_stop_other_shelf(uint32_t checksum, bool is_map_page = true) {
    for (const DiskAddress disk : disks_.list_disks()) {
      for (const auto& [row_index, block] : disks_.get_disk_image(disk)) {
        if (compute_crc32c(*block) != checksum) continue;
        disks_.corrupt_block(disk, row_index);
        if (is_map_page) {
          disks_.corrupt_block({disk.shelf_index, static_cast<uint16_t>(1 - disk.slot_index)},
                               row_index);
        }
        stopped_shelf_index_ = (disk.shelf_index + 1) % kQuorumShelfCount;
      }
    }
    disks_.set_shelf_available(stopped_shelf_index_.value(), false);
  }

  void make_data_block_unavailable() {
    corrupt_block_and_stop_other_shelf(compute_crc32c(read_range({1, kBlock, 1}).value()),
                                       /*is_map_page=*/false);
  }

  // Makes garbage collection visit every segment.
  void overwrite_other_blocks() {
    for (int round = 0; round < 100; ++round) {
      Batch batch;
      for (const auto& [volume_id, block_index] :
           choose_blocks({1, kBlock + 1, kRange.block_count - kBlock - 1}, kBatchBlocks)) {
        batch.writes.push_back({volume_id, block_index});
      }
      commit_batch(batch);
    }
  }

  void expect_no_loss_before_or_after_the_shelf_returns() {
    run_background_work();
    EXPECT_THAT(store_->get_loss_report()->ranges, testing::IsEmpty());
    disks_.set_shelf_available(stopped_shelf_index_.value(), true);
    store_->get_disk_manager().start_scrub();
    expect_no_loss();
  }

  std::optional<size_t> stopped_shelf_index_;
};

TEST_F(AbsentDiskTest, WaitingReadStopsNoCheckpoint) {
  make_data_block_unavailable();
  Bytes block(kBlockSize);
  std::optional<Status> status;
  store_->read_blocks({1, kBlock, 1}, block, [&](const Status& result) { status = result; });
  for (int count = 0; count < 3; ++count) write_range({1, 100, 1});
  ASSERT_TRUE(status && !*status);
  EXPECT_EQ(status->error().code, ErrorCode::kUnavailable);
  expect_no_loss_before_or_after_the_shelf_returns();
}

TEST_F(AbsentDiskTest, ReadWaitsWhileNoCheckpointCanSucceed) {
  disks_.set_shelf_available(0, false);
  disks_.set_shelf_available(1, false);
  Bytes blocks(kRange.block_count * kBlockSize);
  std::optional<Status> status;
  store_->read_blocks(kRange, blocks, [&](const Status& result) { status = result; });
  bed_.run_for(1min);
  EXPECT_FALSE(status);
  disks_.set_shelf_available(1, true);
  ASSERT_TRUE(bed_.run_until([&] { return status.has_value(); }));
  EXPECT_TRUE(*status);
}

TEST_F(AbsentDiskTest, GarbageCollectionLeavesTheBlockInPlace) {
  make_data_block_unavailable();
  overwrite_other_blocks();
  expect_no_loss_before_or_after_the_shelf_returns();
}

TEST_F(AbsentDiskTest, PartialWriteKeepsTheBlockAsItsBase) {
  make_data_block_unavailable();
  commit_batch({.writes = {{1, kBlock, 0b10}}});
  overwrite_other_blocks();
  EXPECT_EQ(find_unreadable_sectors(1, kBlock), 0b1111'1101);
  expect_no_loss_before_or_after_the_shelf_returns();
}

TEST_F(AbsentDiskTest, RecountIsPendingWhileOverwrittenBlocksAreCountedTwice) {
  EXPECT_FALSE(store_->get_usage().is_recount_pending);
  corrupt_block_and_stop_other_shelf(store_->get_latest_map().ownership_tree.root.pointer.checksum);
  write_range({1, 100, 200});
  run_background_work();
  ASSERT_GT(store_->get_used_bytes(), kRange.block_count * kBlockSize);
  EXPECT_TRUE(store_->get_usage().is_recount_pending);
  reopen_store();
  EXPECT_TRUE(store_->get_usage().is_recount_pending);

  disks_.set_shelf_available(stopped_shelf_index_.value(), true);
  for (int count = 0; count < 1000 && store_->get_usage().is_recount_pending; ++count) {
    bed_.run_for(100ms);
    if (bed_.take_checkpoint_request()) commit_batch({});
  }
  EXPECT_FALSE(store_->get_usage().is_recount_pending);
  EXPECT_EQ(store_->get_used_bytes(), kRange.block_count * kBlockSize);
}

TEST_F(AbsentDiskTest, NoRecountIsPendingForALostOwnershipPage) {
  damage_page(store_->get_latest_map().ownership_tree.root.pointer);
  write_range({1, 100, 200});
  run_background_work();
  ASSERT_TRUE(store_->get_latest_map().ownership_tree.detached);
  EXPECT_FALSE(store_->get_usage().is_recount_pending);
}

class UnavailablePageTest : public AbsentDiskTest,
                            public testing::WithParamInterface<TreeState BlockMapState::*> {};

TEST_P(UnavailablePageTest, CheckpointsContinueAndReadsAreNoIoError) {
  corrupt_block_and_stop_other_shelf((store_->get_latest_map().*GetParam()).root.pointer.checksum);
  for (int round = 0; round < 3; ++round) write_range({1, 100, 200});
  const Result<Bytes> contents = read_range({1, kBlock, 1});
  ASSERT_FALSE(contents);
  EXPECT_EQ(contents.error().code, ErrorCode::kUnavailable);
  expect_no_loss_before_or_after_the_shelf_returns();
}

INSTANTIATE_TEST_SUITE_P(Trees, UnavailablePageTest,
                         testing::Values(&BlockMapState::ownership_tree,
                                         &BlockMapState::location_tree));

}  // namespace
}  // namespace pairstore
