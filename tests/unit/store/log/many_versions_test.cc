#include <gmock/gmock.h>

#include "unit/store/log/log_store_fixture.h"

namespace pairstore {
namespace {

constexpr BlockRange kSparseRange{1'000'000, 0, 300 * kBlocksPerChunk};

// Zeroes a copy of kSparseRange, which must have a block in each chunk. The checkpoint then defers
// every later long range, and gives each sweep one step.
void exhaust_reclaim_budget(auto& changes) {
  const VolumeId copy_id = kSparseRange.volume_id + 1;
  changes.volume_operations.push_back({copy_id, kSparseRange.volume_id});
  changes.zeroed_ranges.push_back({copy_id, 0, kSparseRange.block_count});
}

// One chunk with a version for each of many snapshots. Without caches, disk reads measure the work.
class ManyVersionsTest : public LogStoreFixture {
 protected:
  static constexpr VolumeId kSnapshotCount = 400;
  static constexpr VolumeId kLastSnapshotId = kSnapshotCount + 1;
  static constexpr uint64_t kColdBlock = 63;
  // The versions fill about 50 leaves, and a lookup passes through 4 to 5 pages.
  static constexpr uint64_t kMaxReadCount = 25;

  ManyVersionsTest() : LogStoreFixture(1, {.max_leaf_entries = 12, .max_children = 4}) {
    commit_changes({.written_blocks = {{1, kColdBlock}}});
    for (VolumeId snapshot_id = 2; snapshot_id <= kLastSnapshotId; ++snapshot_id) {
      commit_changes(
          {.volume_operations = {{snapshot_id, 1}}, .written_blocks = {{1, snapshot_id % 8}}});
    }
    cluster_.settings.store.map_cache_size = 1;
    cluster_.settings.store.read_cache_size = 0;
    reopen_store();
  }

  uint64_t count_disk_reads(const std::function<void()>& action) {
    const uint64_t initial_count = disks_.get_counters().read_count;
    action();
    return disks_.get_counters().read_count - initial_count;
  }

  VolumeDifference compare_volumes(VolumeId volume_id, VolumeId base_id) {
    return bed_.run_task(store_->compare_volumes({volume_id, 0, kVolumeBlocks}, base_id)).value();
  }
};

TEST_F(ManyVersionsTest, OnlyTheFirstReadOfAChunkScansItsVersions) {
  const auto read_cold_block = [this] { ASSERT_TRUE(read_range({1, kColdBlock, 1})); };
  EXPECT_GT(count_disk_reads(read_cold_block), 2 * kMaxReadCount);
  EXPECT_LT(count_disk_reads(read_cold_block), kMaxReadCount);
}

TEST_F(ManyVersionsTest, CachedViewsFollowEachKindOfChange) {
  const std::array<Changes, 4> all_changes{
      Changes{.written_blocks = {{1, 20}}}, Changes{.zeroed_ranges = {{1, 2, 3}}},
      Changes{.volume_operations = {{1, 50}}}, Changes{.volume_operations = {{60, 0}, {61, 0}}}};
  cluster_.settings.store.map_cache_size = 0;
  reopen_store();
  for (const Changes& changes : all_changes) {
    expect_model_contents();
    commit_changes(changes);
  }
  expect_consistent_store();
}

TEST_F(ManyVersionsTest, ConsecutiveSnapshotsAreComparedByTheirOwnLayers) {
  VolumeDifference difference;
  EXPECT_LT(count_disk_reads([&] { difference = compare_volumes(203, 202); }), kMaxReadCount);
  EXPECT_THAT(difference.written_ranges, testing::ElementsAre(testing::FieldsAre(203, 202 % 8, 1)));
  EXPECT_THAT(difference.zeroed_ranges, testing::IsEmpty());
  EXPECT_EQ(difference.end_block, kVolumeBlocks);

  commit_changes({.zeroed_ranges = {{1, kColdBlock, 1}}});
  difference = compare_volumes(1, kLastSnapshotId);
  EXPECT_THAT(difference.written_ranges,
              testing::ElementsAre(testing::FieldsAre(1, kLastSnapshotId % 8, 1)));
  EXPECT_THAT(difference.zeroed_ranges, testing::ElementsAre(testing::FieldsAre(1, kColdBlock, 1)));
  EXPECT_THAT(compare_volumes(202, 203).written_ranges,
              testing::ElementsAre(testing::FieldsAre(202, 202 % 8, 1)));
}

TEST_F(ManyVersionsTest, ASnapshotsOwnDifferenceIsReadWithoutAScan) {
  EXPECT_LT(count_disk_reads([this] { ASSERT_TRUE(read_range({203, 202 % 8, 1})); }),
            kMaxReadCount);
}

TEST_F(ManyVersionsTest, DeferredZeroingHidesTheBlocksOfTheParentLayer) {
  constexpr BlockRange kRange{1, 100 * kBlocksPerChunk, 1};
  write_blocks(list_blocks(kSparseRange, kBlocksPerChunk));
  write_blocks(list_blocks({1, 0, kRange.first_block + 1}, kBlocksPerChunk));
  Changes changes{.volume_operations = {{kLastSnapshotId + 1, 1}},
                  .later_changes = {{.zeroed_ranges = {{1, kRange.first_block, 1000}}}}};
  exhaust_reclaim_budget(changes);
  commit_changes(changes);
  EXPECT_TRUE(read_range(kRange) == Bytes(kBlockSize));
}

TEST_F(ManyVersionsTest, AnUnconfirmedCopyDoesNotChangeReadsOfItsSource) {
  write_blocks({{1, 0}});
  const Bytes expected = read_range({1, 0, 8}).value();
  reopen_store();  // Drops the cached view.
  before_confirmation_ = [&] { EXPECT_TRUE(read_range({1, 0, 8}) == expected); };
  commit_changes({.volume_operations = {{kLastSnapshotId + 1, 1}}});
}

TEST_F(ManyVersionsTest, ARunOfDeletionsFreesTheBlocksOfIdenticalSnapshots) {
  write_blocks({{1, 0}});
  Changes copies{.written_blocks = {{1, 0}}};
  Changes deletions;
  for (VolumeId index = 1; index <= 10; ++index) {
    copies.volume_operations.push_back({kLastSnapshotId + index, 1});
    deletions.volume_operations.push_back({kLastSnapshotId + index, 0});
  }
  commit_changes(copies);
  const uint64_t used_bytes = store_->get_usage().used_bytes;
  commit_changes(deletions);
  finish_background_work();
  EXPECT_EQ(store_->get_usage().used_bytes, used_bytes - kBlockSize);
}

TEST_F(ManyVersionsTest, SnapshotsInOneCheckpointScanAChunkOnce) {
  Changes changes{.written_blocks = {{1, 0}}};
  const uint64_t single_count = count_disk_reads([&] { commit_changes(changes); });
  for (VolumeId index = 1; index <= 20; ++index) {
    changes.later_changes.push_back({.volume_operations = {{kLastSnapshotId + index, 1}},
                                     .written_blocks = {{1, index % 8}, {1, 10 + index}}});
  }
  changes.volume_operations = {{2 * kLastSnapshotId, 1}};
  EXPECT_LT(count_disk_reads([&] { commit_changes(changes); }), 3 * single_count);
  cluster_.settings.store.map_cache_size = 0;
  reopen_store();
  expect_consistent_store();
}

// Checkpoints of many generations, which mostly extend a chain of copies as a move does.
class MergedCopiesTest : public LogStoreFixture, public testing::WithParamInterface<uint64_t> {
 protected:
  static constexpr uint64_t kBlockCount = 2 * kBlocksPerChunk;
  static constexpr size_t kMaxVolumeCount = 60;

  MergedCopiesTest() : LogStoreFixture(GetParam(), {.max_leaf_entries = 12, .max_children = 4}) {}

  Changes draw_changes() {
    Changes changes;
    if (volume_ids_.size() > kMaxVolumeCount || draw_one_in(25)) {
      for (size_t count = draw_one_in(2) ? 1 : 12; count > 0 && volume_ids_.size() > 1; --count) {
        const auto deleted = volume_ids_.begin() + (random_() % (volume_ids_.size() - 1));
        changes.volume_operations.push_back({*deleted, 0});
        volume_ids_.erase(deleted);
      }
    }
    while (!draw_one_in(3)) {
      changes.volume_operations.push_back({next_volume_id_, draw_volume_id()});
      // Either the copy or its source gets the next writes.
      volume_ids_.insert(volume_ids_.end() - (random_() % 2), next_volume_id_++);
    }
    if (draw_one_in(8)) {
      changes.zeroed_ranges.push_back(
          {draw_volume_id(), random_() % kBlockCount, draw_one_in(2) ? 1000U : 3U});
    }
    do {
      changes.written_blocks.merge(choose_blocks({draw_volume_id(), 56, 16}, 2));
    } while (draw_one_in(3));
    return changes;
  }

 private:
  bool draw_one_in(uint64_t count) { return random_() % count == 0; }
  VolumeId draw_volume_id() {
    return draw_one_in(8) ? volume_ids_[random_() % volume_ids_.size()] : volume_ids_.back();
  }

  std::vector<VolumeId> volume_ids_{1};
  VolumeId next_volume_id_ = 2;
};

TEST_P(MergedCopiesTest, MatchTheModel) {
  write_blocks(list_blocks(kSparseRange, kBlocksPerChunk));
  for (int checkpoint_index = 0; checkpoint_index < 20 && !HasFailure(); ++checkpoint_index) {
    Changes changes = draw_changes();
    if (checkpoint_index % 2 == 1) exhaust_reclaim_budget(changes);
    for (int count = 0; count < 12; ++count) changes.later_changes.push_back(draw_changes());
    commit_changes(changes);
    expect_model_contents();
    if (checkpoint_index % 3 == 0) expect_consistent_store();
    if (checkpoint_index % 7 == 0) reopen_store();
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, MergedCopiesTest, testing::Range<uint64_t>(1, 9));

// A sparse volume with more leaves than one comparison reads, and with enough snapshots that
// consecutive ones are compared by their layers.
class ManyChunksTest : public LogStoreFixture {
 protected:
  static constexpr uint64_t kChunkCount = 12'000;
  static constexpr VolumeId kLastSnapshotId = 41;

  explicit ManyChunksTest(FeatureLevel level = kSupportedFeatureLevel)
      : LogStoreFixture(make_pool_config(128 * kMiB), 1,
                        {.max_leaf_entries = 10, .max_children = 4}) {
    feature_level_ = level;
    write_blocks(list_blocks({1, 0, kChunkCount * kBlocksPerChunk}, kBlocksPerChunk));
    for (VolumeId snapshot_id = 2; snapshot_id <= kLastSnapshotId; ++snapshot_id) {
      Changes changes{.volume_operations = {{snapshot_id, 1}},
                      .zeroed_ranges = {{1, random_() % kChunkCount * kBlocksPerChunk, 1}},
                      .written_blocks = choose_blocks({1, 0, kChunkCount * kBlocksPerChunk}, 8)};
      changes.written_blocks.insert({{1, 5}, {1, (kChunkCount - 1) * kBlocksPerChunk}});
      commit_changes(changes);
    }
  }

  uint64_t get_compared_block_count() {
    return bed_.run_task(store_->compare_volumes({1, 0, kVolumeBlocks}, kLastSnapshotId))
        .value()
        .end_block;
  }
};

// With page stamps, a comparison of few changes skips most leaves, and needs no second page.
class PagedComparisonTest : public ManyChunksTest, public testing::WithParamInterface<bool> {
 protected:
  PagedComparisonTest()
      : ManyChunksTest(get_required_level(Feature::kPageStamps) - (GetParam() ? 0 : 1)) {}
};

INSTANTIATE_TEST_SUITE_P(HasStamps, PagedComparisonTest, testing::Bool());

TEST_P(PagedComparisonTest, PagedComparisonsMatchTheModel) {
  EXPECT_EQ(get_compared_block_count() < kChunkCount * kBlocksPerChunk, !GetParam());
  for (VolumeId snapshot_id = 3; snapshot_id <= kLastSnapshotId; snapshot_id += 4) {
    expect_model_difference(snapshot_id, snapshot_id - 1);
    expect_model_difference(snapshot_id + 2, snapshot_id - 1);
  }
  write_blocks(list_blocks({1, 1, 3000 * kBlocksPerChunk}, kBlocksPerChunk));
  EXPECT_LT(get_compared_block_count(), 3000 * kBlocksPerChunk);
  expect_model_difference(1, kLastSnapshotId);
}

TEST_F(ManyChunksTest, ComparisonReadsOnlyThePagesNearTheChanges) {
  commit_changes({.volume_operations = {{kLastSnapshotId + 1, 1}}});
  // The intermediate snapshots give the difference more layers than are looked up one by one.
  for (VolumeId index = 2; index < 12; ++index) {
    commit_changes({.volume_operations = {{kLastSnapshotId + index, 1}},
                    .written_blocks = {{1, index}, {1, (kChunkCount - index) * kBlocksPerChunk}}});
  }
  reopen_store();
  const uint64_t initial_count = disks_.get_counters().read_count;
  const VolumeDifference difference =
      bed_.run_task(store_->compare_volumes({1, 0, kVolumeBlocks}, kLastSnapshotId + 1)).value();
  // The map has over 1,200 leaves.
  EXPECT_LT(disks_.get_counters().read_count - initial_count, 200);
  EXPECT_EQ(difference.end_block, kVolumeBlocks);
  EXPECT_EQ(difference.written_ranges.size(), 11);
  expect_model_difference(1, kLastSnapshotId + 1);
}

TEST_F(LogStoreFixture, ComparisonSpansTheIntroductionOfPageStamps) {
  feature_level_ = get_required_level(Feature::kPageStamps) - 1;
  for (VolumeId snapshot_id = 2; snapshot_id < 8; ++snapshot_id) {
    if (snapshot_id == 5) feature_level_ = kSupportedFeatureLevel;
    commit_changes({.volume_operations = {{snapshot_id, 1}}});
    write_blocks(choose_blocks({1, 0, 100'000 * kBlocksPerChunk}, 200));
  }
  for (VolumeId snapshot_id = 2; snapshot_id < 8; ++snapshot_id) {
    expect_model_difference(1, snapshot_id);
  }
}

TEST_F(ManyChunksTest, ComparisonEndsAtTheLastEntryOfTheLayers) {
  commit_changes({.volume_operations = {{kLastSnapshotId, 1}}, .written_blocks = {{1, 700}}});
  EXPECT_EQ(get_compared_block_count(), kVolumeBlocks);
  expect_model_difference(1, kLastSnapshotId);
}

// Many clones of volume 1, whose versions fill about 50 leaves once each has written the chunk.
class ManyClonesTest : public LogStoreFixture {
 protected:
  static constexpr VolumeId kLastCloneId = 401;

  ManyClonesTest() : LogStoreFixture(1, {.max_leaf_entries = 12, .max_children = 4}) {
    commit_changes({.written_blocks = list_blocks({1, 0, 4})});
    Changes changes;
    for (VolumeId clone_id = 2; clone_id <= kLastCloneId; ++clone_id) {
      changes.volume_operations.push_back({clone_id, 1});
    }
    commit_changes(changes);
  }

  // Each clone zeroes a range if it has one, and writes block 0.
  static Changes make_clone_changes(uint64_t zeroed_block_count) {
    Changes changes;
    for (VolumeId clone_id = 2; clone_id <= kLastCloneId; ++clone_id) {
      if (zeroed_block_count > 0)
        changes.zeroed_ranges.push_back({clone_id, 1, zeroed_block_count});
      changes.written_blocks.emplace(clone_id, 0);
    }
    return changes;
  }
};

TEST_F(ManyClonesTest, OneCheckpointScansAChunkOnceForAllItsWritersAndOnceForAllItsTrims) {
  commit_changes(make_clone_changes(0));
  cluster_.settings.store.map_cache_size = 1;
  reopen_store();
  Changes changes = make_clone_changes(1);
  for (VolumeId clone_id = 2; clone_id <= kLastCloneId; ++clone_id) {
    changes.written_blocks.emplace(clone_id, 2);
  }
  const uint64_t initial_count = disks_.get_counters().read_count;
  commit_changes(changes);
  // A scan for each clone would read over 100 pages per clone.
  EXPECT_LT(disks_.get_counters().read_count - initial_count, 5 * kLastCloneId);
  cluster_.settings.store.map_cache_size = 0;
  reopen_store();
  expect_consistent_store();
}

TEST_F(ManyClonesTest, LongTrimsOfAllClonesKeepTheirLaterWrites) {
  commit_changes(make_clone_changes(0));
  commit_changes(make_clone_changes(1000));
  expect_model_contents();
  expect_consistent_store();
}

TEST_F(ManyClonesTest, AReadSkipsTheVersionsOfOtherClones) {
  commit_changes(make_clone_changes(0));
  cluster_.settings.store.map_cache_size = 1;
  cluster_.settings.store.read_cache_size = 0;
  reopen_store();
  const uint64_t initial_count = disks_.get_counters().read_count;
  ASSERT_TRUE(read_range({200, 1, 1}));
  EXPECT_LT(disks_.get_counters().read_count - initial_count, 30);
}

// A volume whose ownership entries fill more than 100 leaves, and the snapshots 2 to 4 of it. Only
// one block was written after snapshot 2.
class SnapshotDeletionTest : public LogStoreFixture {
 protected:
  static constexpr uint64_t kChunkCount = 1200;
  // Disk blocks, with parity, for map pages and one copy of the manifest.
  static constexpr uint64_t kMaxCheckpointBlocks = 32;

  SnapshotDeletionTest() : LogStoreFixture(1, {.max_leaf_entries = 12, .max_children = 4}) {
    write_blocks(list_blocks({1, 0, kChunkCount * kBlocksPerChunk}, kBlocksPerChunk));
    commit_changes({.volume_operations = {{2, 1}}, .written_blocks = {{1, 0}}});
    commit_changes({.volume_operations = {{3, 1}, {4, 1}}});
  }

  void expect_bounded_deletion_writes(uint64_t max_checkpoint_blocks) {
    const uint64_t initial_bytes = disks_.get_counters().written_bytes;
    commit_changes({.volume_operations = {{2, 0}}});
    const size_t checkpoint_count = 1 + finish_background_work();
    EXPECT_LT(disks_.get_counters().written_bytes - initial_bytes,
              checkpoint_count * max_checkpoint_blocks * kBlockSize);
    EXPECT_EQ(store_->get_used_bytes(), kChunkCount * kBlockSize);
    // The merged layer, and one for each of the volumes 1, 3 and 4.
    EXPECT_EQ(store_->get_latest_map().families.begin()->second->get_layers().size(), 4);
    expect_consistent_store();
  }
};

TEST_F(SnapshotDeletionTest, OldestSnapshotLeavesTheUnchangedEntriesInPlace) {
  feature_level_ = get_required_level(Feature::kFamilyRuns);
  expect_bounded_deletion_writes(kMaxCheckpointBlocks);
}

TEST_F(SnapshotDeletionTest, OldestSnapshotLeavesTheUnchangedEntriesInPlaceWithBlobCopies) {
  feature_level_ = get_required_level(Feature::kMetadataRedundancy);
  // The manifest, the metadata and the family each have one block. At worst each copy adds a stripe
  // of one row, which has a block on each of the 6 disks.
  expect_bounded_deletion_writes(kMaxCheckpointBlocks + (3 * 6));
}

TEST_F(SnapshotDeletionTest, SnapshotWithoutOwnChangesNeedsNoSweep) {
  commit_changes({.volume_operations = {{3, 0}}});
  EXPECT_FALSE(store_->is_reclaiming());
  commit_changes({.volume_operations = {{4, 0}}});
  EXPECT_TRUE(store_->is_reclaiming());
  expect_consistent_store();
}

using LayerLimitTest = LogStoreFixture;

TEST_F(LayerLimitTest, MergedBatchesOfDeferredTrimsDoNotExhaustTheLayerIds) {
  constexpr VolumeId kCloneCount = 8000;
  constexpr uint64_t kRoundCount = 9;
  constexpr uint64_t kTrimBlocks = 1024;
  write_blocks(list_blocks(kSparseRange, kBlocksPerChunk));
  write_blocks({{1, 0}, {1, kRoundCount * kTrimBlocks}});
  Changes changes;
  for (VolumeId clone_id = 2; clone_id < 2 + kCloneCount; ++clone_id) {
    changes.volume_operations.push_back({clone_id, 1});
  }
  exhaust_reclaim_budget(changes);
  for (uint64_t round = 0; round < kRoundCount; ++round) {
    Changes& trims = changes.later_changes.emplace_back();
    for (VolumeId clone_id = 2; clone_id < 2 + kCloneCount; ++clone_id) {
      trims.zeroed_ranges.push_back({clone_id, round * kTrimBlocks, kTrimBlocks});
    }
  }
  commit_changes(changes);
  finish_background_work();
  EXPECT_EQ(store_->get_volume_used_bytes(1), 2 * kBlockSize);
  EXPECT_EQ(store_->get_volume_used_bytes(1 + kCloneCount), kBlockSize);
  EXPECT_TRUE(read_range({2, 0, 1}) == Bytes(kBlockSize));
  EXPECT_THAT(bed_.run_task(store_->verify_contents()), testing::IsEmpty());
}

}  // namespace
}  // namespace pairstore
