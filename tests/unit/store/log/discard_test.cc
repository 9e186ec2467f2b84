#include <gmock/gmock.h>

#include "unit/store/log/damage_fixture.h"

namespace pairstore {
namespace {

class DiscardTest : public DamageFixture, public testing::WithParamInterface<uint64_t> {
 protected:
  static constexpr BlockRange kRange{1, 0, kCapacityBlocks - kBatchBlocks};
  static constexpr size_t kMaxPartialBlocks = 8;

  DiscardTest() : DamageFixture(GetParam(), {.max_partial_blocks = kMaxPartialBlocks}) {
    write_range(kRange);
    on_blocked_checkpoint_ = [this] {
      obstacle_ = store_->get_checkpoint_obstacle();
      EXPECT_TRUE(store_->discard_unreadable_data());
    };
  }

  std::string obstacle_;
};

TEST_P(DiscardTest, IsRefusedWhileCheckpointsSucceed) {
  damage_data_block(1, 5);
  commit_batch({.writes = {{1, 5, 0b1}}});
  EXPECT_EQ(store_->discard_unreadable_data().error().code, ErrorCode::kFailedPrecondition);
  restore_rows();
  expect_no_loss();
}

TEST_P(DiscardTest, IsRefusedWhileCheckpointsFailForAnotherReason) {
  damage_data_block(1, 5);
  store_->get_disk_manager().start_scrub();
  run_background_work();
  disks_.get_options().write_failure_probability = 1;
  std::optional<Status> status;
  on_blocked_checkpoint_ = [&] {
    disks_.get_options().write_failure_probability = 0;
    status = store_->discard_unreadable_data();
  };
  commit_batch({.writes = {{1, 1000}}});
  ASSERT_TRUE(status);
  ASSERT_FALSE(*status);
  EXPECT_THAT(status->error().message, testing::HasSubstr("not blocked by unreadable data"));
  run_background_work();
  restore_rows();
  expect_no_loss();
}

TEST_P(DiscardTest, IsRefusedWhileBlocksNeedAnAbsentShelf) {
  constexpr int kOutageSeconds = 10;
  constexpr uint64_t kStride = 16;
  int blocked_seconds = 0;
  std::optional<Status> status;
  on_blocked_checkpoint_ = [&] {
    if (blocked_seconds == 0) disks_.set_shelf_available(0, false);
    if (blocked_seconds++ != kOutageSeconds) return;
    status = store_->discard_unreadable_data();
    restore_rows();
    disks_.set_shelf_available(0, true);
  };
  for (uint64_t round = 0; round + 1 < kStride && !status; ++round) {
    for (const uint64_t row_index : list_written_rows()) damage_row(row_index);
    Batch batch;
    for (uint64_t index = 0; index < kRange.block_count; ++index) {
      if (index % kStride > round) batch.writes.push_back({1, index});
      if (batch.writes.size() == kBatchBlocks) commit_batch(std::exchange(batch, {}));
    }
  }
  ASSERT_TRUE(status);
  ASSERT_FALSE(*status);
  EXPECT_THAT(status->error().message, testing::HasSubstr("need an absent disk"));
  run_background_work();
  EXPECT_EQ(count_unreadable_blocks(kRange), 0);
}

TEST_P(DiscardTest, KeepsUnreadableSegmentsIfOnlyPartialBlocksAreTheObstacle) {
  constexpr uint64_t kUnwrittenBlock = 1500;
  damage_data_block(1, kUnwrittenBlock);
  for (uint64_t index = 0; index <= kMaxPartialBlocks; ++index) damage_data_block(1, index * 100);
  store_->get_disk_manager().start_scrub();
  run_background_work();
  for (uint64_t index = 0; index <= kMaxPartialBlocks; ++index) {
    commit_batch({.writes = {{1, index * 100, 0b1}}});
  }
  EXPECT_THAT(obstacle_, testing::HasSubstr("partly overwritten"));
  run_background_work();
  restore_rows();
  EXPECT_EQ(find_unreadable_sectors(1, kUnwrittenBlock), 0);
}

TEST_P(DiscardTest, FreesTheSegmentsThatLostBlocksKeepAllocated) {
  // Each round leaves a few blocks in each of its segments, and overwrites the others.
  constexpr uint64_t kStride = 16;
  for (uint64_t round = 0; round + 1 < kStride && obstacle_.empty(); ++round) {
    for (const uint64_t row_index : list_written_rows()) {
      if (random_() % (1 + (GetParam() % 4)) == 0) damage_row(row_index);
    }
    commit_batch({});
    Batch batch;
    std::vector<uint64_t> readable_blocks;
    for (uint64_t index = 0; index < kRange.block_count; ++index) {
      const bool is_kept = index % kStride <= round;
      if (!is_kept || find_unreadable_sectors(1, index) == 0) readable_blocks.push_back(index);
      if (is_kept) continue;
      batch.writes.push_back({1, index});
      if (batch.writes.size() == kBatchBlocks) commit_batch(std::exchange(batch, {}));
    }
    commit_batch(batch);
    for (const uint64_t index : readable_blocks) ASSERT_EQ(find_unreadable_sectors(1, index), 0);
  }
  EXPECT_THAT(obstacle_, testing::HasSubstr("segments"));

  // What has been discarded fails to read, and never has other contents.
  restore_rows();
  reopen_store();
  run_background_work();
  EXPECT_GT(count_unreadable_blocks(kRange), 0);
  write_range(kRange);
  expect_no_loss();
}

TEST_P(DiscardTest, EmptiesTheTableOfPartialBlocks) {
  for (uint64_t index = 0; index <= kMaxPartialBlocks; ++index) damage_data_block(1, index * 100);
  for (uint64_t index = 0; index <= kMaxPartialBlocks; ++index) {
    EXPECT_EQ(obstacle_, "");
    commit_batch({.writes = {{1, index * 100, 0b1}}});
  }
  EXPECT_THAT(obstacle_, testing::HasSubstr("partly overwritten"));
  restore_rows();
  run_background_work();
  EXPECT_EQ(count_unreadable_blocks(kRange), kMaxPartialBlocks + 1);
  EXPECT_LE(store_->get_latest_map().partial_blocks.blocks.size(), kMaxPartialBlocks / 2);
  const auto expect_written_sectors = [this](VolumeId volume_id, SectorMask sectors) {
    for (uint64_t index = 0; index <= kMaxPartialBlocks; ++index) {
      EXPECT_EQ(find_unreadable_sectors(volume_id, index * 100), kAllSectors ^ sectors) << index;
      EXPECT_EQ(get_reported_sectors(volume_id, index * 100), kAllSectors ^ sectors) << index;
    }
  };
  expect_written_sectors(1, 0b1);

  // Garbage collection moves the masks with their blocks.
  for (int round = 0; round < 100; ++round) {
    Batch batch;
    for (const auto& [volume_id, block_index] : choose_blocks(kRange, kBatchBlocks)) {
      if (block_index % 100 != 0) batch.writes.push_back({volume_id, block_index});
    }
    commit_batch(batch);
  }
  reopen_store();
  run_background_work();
  expect_written_sectors(1, 0b1);

  // A block with a mask can be the base of another version, and stays in a snapshot.
  commit_batch({.volume_operations = {{2, 1}}});
  for (uint64_t index = 0; index <= kMaxPartialBlocks; ++index) {
    commit_batch({.writes = {{1, index * 100, 0b100}}});
    run_background_work();
  }
  expect_written_sectors(1, 0b101);
  expect_written_sectors(2, 0b1);

  commit_batch({.volume_operations = {{2, 0}}});
  write_range(kRange);
  expect_no_loss();
}

TEST_P(DiscardTest, KeepsTheSectorsOfEveryPartialWriteToABlock) {
  for (uint64_t index = 0; index <= kMaxPartialBlocks; ++index) damage_data_block(1, index * 100);
  for (uint64_t index = 0; index < kMaxPartialBlocks; ++index) {
    commit_batch({.writes = {{1, index * 100, 0b1}}});
  }
  commit_batch({.writes = {{1, 0, 0b10}, {1, kMaxPartialBlocks * 100, 0b1}}});
  EXPECT_THAT(obstacle_, testing::HasSubstr("partly overwritten"));
  EXPECT_EQ(find_unreadable_sectors(1, 0), kAllSectors ^ 0b11);
  restore_rows();
  run_background_work();
  EXPECT_EQ(find_unreadable_sectors(1, 0), kAllSectors ^ 0b11);
}

TEST(LocationEntryTest, KeepsTheMaskBesideAnyAddress) {
  constexpr uint64_t kMaxOffset = (uint64_t{1} << kSegmentOffsetBits) - 1;
  for (const BlockAddress address :
       {make_block_address(1, 0), make_block_address((1 << 24) - 1, kMaxOffset),
        make_block_address((uint64_t{1} << 37) - 1, 8191)}) {
    for (const SectorMask lost_sectors : {0, 0b1, 0b1111'1110}) {
      const BlockTag tag = make_data_tag({1, 2, 3}, lost_sectors);
      EXPECT_EQ(get_tag_kind(tag), BlockKind::kData);
      const Location location = decode_location(make_location_entry({{address, 7}, tag}));
      EXPECT_EQ(location.pointer, (BlockPointer{address, 7}));
      EXPECT_EQ(location.lost_sectors, lost_sectors);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, DiscardTest, testing::Range<uint64_t>(0, 4));

}  // namespace
}  // namespace pairstore
