#include <gmock/gmock.h>

#include "protocol/disks.pb.h"
#include "unit/store/log/log_store_fixture.h"

namespace pairstore {
namespace {

class LogStoreSpaceTest : public LogStoreFixture {
 protected:
  static constexpr BlockRange kFullRange{1, 0, kCapacityBlocks};
  static constexpr uint64_t kLimitBlocks =
      get_allocation_limit(kCapacityBlocks * kBlockSize) / kBlockSize;

  uint64_t get_used_blocks() const { return store_->get_usage().used_bytes / kBlockSize; }

  void wait_for_redundancy() {
    const auto is_redundant = [this] { return store_->get_usage().degraded_bytes == 0; };
    for (int count = 0; count < 1000 && !is_redundant(); ++count) {
      bed_.run_until([&] { return is_redundant() || bed_.take_checkpoint_request(); });
      commit_changes({});
    }
    ASSERT_TRUE(is_redundant());
    commit_changes({});
  }
};

TEST_F(LogStoreSpaceTest, FullPoolIsOverwrittenWithoutExtraCommits) {
  write_blocks(list_blocks(kFullRange));
  overwrite_randomly(kFullRange, 500);
  EXPECT_EQ(get_used_blocks(), kCapacityBlocks);
  EXPECT_EQ(reclaim_count_, 0);
  expect_consistent_store();
}

TEST_F(LogStoreSpaceTest, SingleBlockCheckpointsDoNotFillThePool) {
  write_blocks(list_blocks({1, 0, kLimitBlocks - 1}));
  overwrite_randomly(kFullRange, 3000, 1);
  expect_consistent_store();
}

TEST_F(LogStoreSpaceTest, TakeoverAfterEveryCheckpointDoesNotFillThePool) {
  write_blocks(list_blocks({1, 0, kLimitBlocks - kBatchBlocks}));
  for (int round = 0; round < 300; ++round) {
    overwrite_randomly(kFullRange, 1, 1 + (random_() % kBatchBlocks));
    reopen_store();
  }
  expect_consistent_store();
}

TEST_F(LogStoreSpaceTest, BatchLargerThanTheReserveReclaimsSpaceFirst) {
  constexpr uint64_t kHalf = kLimitBlocks / 2;
  write_blocks(list_blocks({1, 0, kHalf}));
  overwrite_randomly({1, 0, kHalf}, 200);
  commit_changes({.written_blocks = list_blocks({2, 0, kHalf})});
  EXPECT_GT(reclaim_count_, 0);
  expect_consistent_store();
}

TEST_F(LogStoreSpaceTest, MaxCapacityFollowsTheDisksAndNotTheConfiguration) {
  write_blocks({{1, 0}});
  const uint64_t capacity_bytes = store_->get_usage().max_capacity_bytes;
  EXPECT_GE(capacity_bytes, kCapacityBlocks * kBlockSize);
  EXPECT_LT(capacity_bytes, 2 * kCapacityBlocks * kBlockSize);
  cluster_.pairs[0].pools[0].capacity_bytes *= 4;
  reopen_store();
  disks_.set_shelf_available(0, false);
  EXPECT_EQ(store_->get_usage().max_capacity_bytes, capacity_bytes);
  disks_.set_shelf_available(0, true);
  const BlockRange range{1, 0, get_allocation_limit(capacity_bytes) / kBlockSize};
  write_blocks(list_blocks(range));
  overwrite_randomly(range, 50);
  expect_consistent_store();
}

TEST_F(LogStoreSpaceTest, BatchLargerThanTheDisksWaitsWhileReadsContinue) {
  write_blocks(list_blocks(kFullRange));
  const MemoryDiskArray::Block block = make_test_block(1);
  CheckpointBatch batch;
  for (uint64_t index = 0; index < 2 * kCapacityBlocks; ++index) {
    batch.writes.push_back({2, index, block.data()});
  }
  Task<Result<std::string>> checkpoint = store_->write_checkpoint(batch);
  bed_.run_for(std::chrono::seconds(5));
  expect_model_contents();
  ASSERT_TRUE(checkpoint.is_running());
  EXPECT_THAT(store_->get_checkpoint_obstacle(), testing::HasSubstr("segments are in use"));

  checkpoint = {};
  reopen_store();
  overwrite_randomly(kFullRange, 100);
  expect_consistent_store();
}

TEST_F(LogStoreSpaceTest, FullPoolIsOverwrittenWithAShelfDown) {
  write_blocks(list_blocks({1, 0, kLimitBlocks - kBatchBlocks}));
  overwrite_randomly(kFullRange, 100);
  disks_.set_shelf_available(1, false);
  overwrite_randomly(kFullRange, 300);
  expect_model_contents();

  disks_.set_shelf_available(1, true);
  wait_for_redundancy();
  expect_consistent_store();
  disks_.set_shelf_available(0, false);
  reopen_store();
  expect_model_contents();
}

TEST_F(LogStoreSpaceTest, FullPoolSurvivesADiskLossAfterWritesWithAShelfDown) {
  // This small pool has large disks for its capacity: when full, it fits at 3+1 but not at 2+2.
  constexpr BlockRange kRange{1, 0, kLimitBlocks - kBatchBlocks};
  write_blocks(list_blocks(kRange));
  overwrite_randomly(kRange, 100);
  disks_.set_shelf_available(1, false);
  for (int round = 0; round < 200; ++round) {
    overwrite_randomly(kRange, 1);
    ASSERT_EQ(store_->get_disk_manager().get_redundancy_status().unprotected_bytes(), 0) << round;
  }
  disks_.replace_disk({0, 0});
  disks_.set_shelf_available(1, true);
  wait_for_redundancy();
  expect_consistent_store();
}

TEST_F(LogStoreSpaceTest, ShelfLossBeforeTheFirstAppendLeavesParity) {
  write_blocks(list_blocks({1, 0, 500}));
  reopen_store();  // The checkpoint now starts by reading tree pages.
  const MemoryDiskArray::Block block = make_test_block(1);
  const CheckpointBatch batch{.zeroed_ranges = {{1, 0, 10}}, .writes = {{1, 10, block.data()}}};
  Task<Result<std::string>> checkpoint = store_->write_checkpoint(batch);
  disks_.set_shelf_available(1, false);
  ASSERT_TRUE(bed_.run_task(std::move(checkpoint)));
  EXPECT_EQ(store_->get_disk_manager().get_redundancy_status().unprotected_bytes(), 0);
}

TEST_F(LogStoreSpaceTest, FullPoolOfScatteredBlocksIsRefilledAfterTrimsAndDeletes) {
  constexpr uint64_t kStride = 1'000'003;
  for (VolumeId volume_id = 1; volume_id <= 12; ++volume_id) {
    write_blocks(list_blocks({volume_id, 0, kLimitBlocks * kStride}, kStride));
    EXPECT_EQ(get_used_blocks(), kLimitBlocks);
    commit_changes(volume_id % 2 == 0 ? Changes{.volume_operations = {{volume_id, 0}}}
                                      : Changes{.zeroed_ranges = {{volume_id, 0, kVolumeBlocks}}});
    EXPECT_GT(finish_background_work(), 0);
    EXPECT_EQ(get_used_blocks(), 0);
  }
  expect_consistent_store();
}

TEST_F(LogStoreSpaceTest, DeferredTrimSurvivesTakeoverWritesAndCopies) {
  constexpr BlockRange kSparseRange{1, 0, 1500 * 100};
  write_blocks(list_blocks(kSparseRange, 100));
  commit_changes({.volume_operations = {{2, 1}}, .zeroed_ranges = {{1, 5, kVolumeBlocks - 5}}});
  reopen_store();
  commit_changes({.written_blocks = choose_blocks(kSparseRange, 30)});
  commit_changes({.volume_operations = {{3, 1}, {2, 0}}, .zeroed_ranges = {{1, 0, 100'000}}});
  EXPECT_GT(get_used_blocks(), 500);
  expect_consistent_store();
  EXPECT_EQ(get_used_blocks(), 31);
}

TEST_F(LogStoreSpaceTest, SharedBlockIsFreedWhenItsLastReaderOverwritesIt) {
  write_blocks(list_blocks({1, 0, 100}));
  commit_changes({.volume_operations = {{2, 1}, {3, 2}}});
  EXPECT_EQ(get_used_blocks(), 100);
  write_blocks(list_blocks({1, 0, 100}));
  write_blocks(list_blocks({2, 0, 100}));
  EXPECT_EQ(get_used_blocks(), 300);
  write_blocks(list_blocks({3, 0, 100}));
  EXPECT_EQ(get_used_blocks(), 300);
  expect_consistent_store();
}

TEST_F(LogStoreSpaceTest, CopyOfAFullVolumeWritesNoMoreThanAnEmptyCheckpoint) {
  write_blocks(list_blocks(kFullRange));
  const uint64_t initial_bytes = disks_.get_counters().written_bytes;
  commit_changes({});
  const uint64_t empty_checkpoint_bytes = disks_.get_counters().written_bytes - initial_bytes;
  commit_changes({.volume_operations = {{2, 1}}});
  EXPECT_LE(disks_.get_counters().written_bytes - initial_bytes, 2 * empty_checkpoint_bytes);
  expect_consistent_store();
}

TEST_F(LogStoreSpaceTest, DeepCloneChainKeepsSharingThroughGarbageCollection) {
  constexpr VolumeId kChainLength = 200;
  write_blocks(list_blocks({1, 0, 100}));
  for (VolumeId volume_id = 2; volume_id <= kChainLength; ++volume_id) {
    commit_changes({.volume_operations = {{volume_id, volume_id - 1}},
                    .written_blocks = choose_blocks({volume_id, 0, 100}, 8)});
  }
  overwrite_randomly({kChainLength, 0, 100}, 200);
  expect_consistent_store();

  Changes deletions;
  for (VolumeId volume_id = 1; volume_id < kChainLength; ++volume_id) {
    deletions.volume_operations.push_back({volume_id, 0});
  }
  commit_changes(deletions);
  expect_consistent_store();
  EXPECT_EQ(get_used_blocks(), 100);
}

}  // namespace
}  // namespace pairstore
