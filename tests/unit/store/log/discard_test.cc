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
  EXPECT_EQ(get_reported_sectors(1, 100), kAllSectors);
  write_range(kRange);
  expect_no_loss();
}

INSTANTIATE_TEST_SUITE_P(Seeds, DiscardTest, testing::Range<uint64_t>(0, 4));

}  // namespace
}  // namespace pairstore
