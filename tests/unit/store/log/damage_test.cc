#include <gmock/gmock.h>

#include "protocol/log_store.pb.h"
#include "unit/store/log/damage_fixture.h"

namespace pairstore {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using enum LostRange::Cause;

class DataDamageTest : public DamageFixture {
 protected:
  static constexpr BlockRange kRange{1, 0, 1500};
  static constexpr uint64_t kBlock = 5;

  DataDamageTest() { write_range(kRange); }

  // Makes garbage collection visit every segment several times.
  void overwrite_other_blocks() {
    write_range({1, 0, kBlock});
    write_range({1, kBlock + 1, 100});
    for (int round = 0; round < 150; ++round) {
      Batch batch;
      for (const auto& [volume_id, block_index] :
           choose_blocks({1, 20, kRange.block_count - 20}, kBatchBlocks)) {
        batch.writes.push_back({volume_id, block_index});
      }
      commit_batch(batch);
    }
  }
};

TEST_F(DataDamageTest, PartialWriteKeepsItsSectorAndTheUnreadableBase) {
  damage_data_block(1, kBlock);
  commit_batch({.writes = {{1, kBlock, 0b10}}});
  commit_batch({.volume_operations = {{2, 1}}, .writes = {{1, kBlock, 0b100}}});
  commit_batch({.zeroed_ranges = {{2, 20, kRange.block_count}}});
  overwrite_other_blocks();
  reopen_store();
  run_background_work();
  EXPECT_EQ(get_reported_sectors(1, kBlock), 0b1111'1001);
  EXPECT_EQ(get_reported_sectors(2, kBlock), 0b1111'1101);
  EXPECT_EQ(find_unreadable_sectors(1, kBlock), 0b1111'1001);
  EXPECT_EQ(find_unreadable_sectors(2, kBlock), 0b1111'1101);
  restore_rows();
  expect_no_loss();
}

TEST_F(DataDamageTest, GarbageCollectionKeepsAnUnreadableBlock) {
  damage_data_block(1, kBlock);
  overwrite_other_blocks();
  run_background_work();
  EXPECT_EQ(get_reported_sectors(1, kBlock), kAllSectors);
  restore_rows();
  expect_no_loss();
}

TEST_F(DataDamageTest, RewritesOfOneSectorFormNoChain) {
  damage_data_block(1, kBlock);
  for (int round = 0; round < 20; ++round) commit_batch({.writes = {{1, kBlock, 0b1}}});
  EXPECT_LE(store_->get_latest_map().partial_blocks.blocks.size(), 2);
}

TEST_F(DataDamageTest, OverwritingEverySectorClearsTheLoss) {
  damage_data_block(1, kBlock);
  for_each_bit(kAllSectors, [this](uint32_t index) {
    commit_batch({.writes = {{1, kBlock, static_cast<SectorMask>(1U << index)}}});
  });
  EXPECT_EQ(find_unreadable_sectors(1, kBlock), 0);
  write_range({1, kBlock + 1, 100});
  write_range({1, 0, kBlock});
  store_->get_disk_manager().start_scrub();
  expect_no_loss();
}

TEST_F(DataDamageTest, ScrubReportsExactlyTheUnreadableBlocks) {
  damage_data_block(1, kBlock);
  store_->get_disk_manager().start_scrub();
  run_background_work();
  reopen_store();
  run_background_work();
  std::vector<SectorMask> reported;
  reported.reserve(kBatchBlocks);
  for (uint64_t index = 0; index < kBatchBlocks; ++index)
    reported.push_back(get_reported_sectors(1, index));
  EXPECT_EQ(reported[kBlock], kAllSectors);
  for (uint64_t index = 0; index < kBatchBlocks; ++index) {
    EXPECT_EQ(reported[index], find_unreadable_sectors(1, index)) << index;
  }
}

TEST_F(DataDamageTest, DestroyedSectorsFailAloneUntilTheyAreOverwritten) {
  commit_batch({.writes = {{1, 1, 0b111, 0b110}, {1, 3, kAllSectors, kAllSectors}}});
  run_background_work();
  EXPECT_THAT(store_->get_loss_report()->ranges,
              ElementsAre(LostRange{1, kBlockSize + kSectorSize, 2 * kSectorSize, kDestroyed},
                          LostRange{1, 3 * kBlockSize, kBlockSize, kDestroyed}));
  EXPECT_EQ(find_unreadable_sectors(1, 1), 0b110);
  commit_batch({.writes = {{1, 1, 0b110}, {1, 3}}});
  expect_no_loss();
}

TEST_F(DataDamageTest, BlocksThatFormatVersion1DiscardedAreReported) {
  commit_batch({.writes = {{1, 3, kAllSectors, kAllSectors}}});
  proto::StoreRoot root;
  ASSERT_TRUE(root.ParseFromString(root_));
  root.set_format_version(1);
  root_ = root.SerializeAsString();
  reopen_store();
  run_background_work();
  EXPECT_EQ(get_reported_sectors(1, 3), kAllSectors);
}

class MapDamageTest : public DamageFixture,
                      public testing::WithParamInterface<TreeState BlockMapState::*> {
 protected:
  static constexpr BlockRange kRange{1, 0, 900};

  MapDamageTest() {
    for (int round = 0; round < 3; ++round) write_range(kRange);
    commit_batch({.volume_operations = {{2, 1}}});
    damage_page((store_->get_latest_map().*GetParam()).root.pointer);
    commit_batch({});  // The manifest may have shared the row.
  }
};

TEST_P(MapDamageTest, LostRootLeavesThePoolWritableAndReturns) {
  commit_batch({.zeroed_ranges = {{1, 10, 5}}, .writes = {{1, 0, 0b1}, {1, 1}}});
  for (int round = 0; round < 8; ++round) write_range({3, 0, 500});
  reopen_store();
  EXPECT_EQ(find_unreadable_sectors(1, 0) & 0b1, 0);
  EXPECT_EQ(count_unreadable_blocks({1, 1, 1}) + count_unreadable_blocks({1, 10, 5}), 0);
  EXPECT_EQ(count_unreadable_blocks({3, 0, 500}), 0);
  run_background_work();
  for (const auto& [volume_id, block_index] : list_blocks({1, 0, 100})) {
    const SectorMask reported = get_reported_sectors(volume_id, block_index);
    EXPECT_EQ(reported, find_unreadable_sectors(volume_id, block_index)) << block_index;
  }
  restore_rows();
  expect_no_loss();
}

TEST_P(MapDamageTest, DeletingTheVolumesFreesTheirSpaceForGood) {
  write_range({1, 0, 10});
  commit_batch({.volume_operations = {{1, 0}, {2, 0}}});
  run_background_work();
  EXPECT_EQ(store_->get_used_bytes(), 0);
  EXPECT_THAT(store_->get_loss_report()->ranges, IsEmpty());
  for (int round = 0; round < 4; ++round) write_range({3, 0, kCapacityBlocks});
  EXPECT_EQ(count_unreadable_blocks({3, 0, kCapacityBlocks}), 0);
}

INSTANTIATE_TEST_SUITE_P(Trees, MapDamageTest,
                         testing::Values(&BlockMapState::ownership_tree,
                                         &BlockMapState::location_tree,
                                         &BlockMapState::dead_block_tree));

class CachedPageTest : public DamageFixture,
                       public testing::WithParamInterface<TreeState BlockMapState::*> {
 protected:
  CachedPageTest() : DamageFixture(1, {.max_leaf_entries = 12, .max_children = 4}) {
    cluster_.settings.store.map_cache_size = 0;
    reopen_store();
  }
};

TEST_P(CachedPageTest, PagesOfLostRowsAreWrittenAgainWithoutTheirStripeHeader) {
  Batch batch;
  for (const auto& [volume_id, block_index] :
       list_blocks({1, 0, kBatchBlocks * kBlocksPerChunk}, kBlocksPerChunk)) {
    batch.writes.push_back({volume_id, block_index});
  }
  for (int round = 0; round < 8; ++round) commit_batch(batch);
  const BlockPointer root = (store_->get_latest_map().*GetParam()).root.pointer;
  damage_stripe_header(root);
  damage_page(root);
  store_->get_disk_manager().start_scrub();
  run_background_work();
  EXPECT_NE((store_->get_latest_map().*GetParam()).root.pointer, root);
  reopen_store();
  expect_no_loss();
}

INSTANTIATE_TEST_SUITE_P(Trees, CachedPageTest,
                         testing::Values(&BlockMapState::ownership_tree,
                                         &BlockMapState::location_tree,
                                         &BlockMapState::dead_block_tree));

using DetachedPageTest = DamageFixture;

TEST_F(DetachedPageTest, VersionsThatAwaitTheReattachmentAreNoDefect) {
  constexpr BlockRange kRange{1, 0, 900};
  write_range(kRange);
  commit_batch({.volume_operations = {{2, 1}}});
  write_range(kRange);
  damage_page(store_->get_latest_map().ownership_tree.root.pointer);
  commit_batch({.volume_operations = {{2, 0}}});
  ASSERT_TRUE(store_->get_latest_map().ownership_tree.detached);
  restore_rows();
  EXPECT_THAT(bed_.run_task(store_->verify_contents()), IsEmpty());
  expect_no_loss();
}

TEST_F(DetachedPageTest, TrimDoesNotWaitForOneReadPerChunk) {
  constexpr uint64_t kChunkCount = 1024;
  write_range({1, 0, 900});
  commit_batch({.volume_operations = {{2, 1}}});
  damage_page(store_->get_latest_map().ownership_tree.root.pointer);
  commit_batch({.volume_operations = {{2, 0}}});
  const Batch trim{.zeroed_ranges = {{1, 0, kChunkCount * kBlocksPerChunk}}};
  commit_batch(trim);
  ASSERT_TRUE(store_->get_latest_map().ownership_tree.detached);
  const Duration max_latency = disks_.get_options().max_latency = std::chrono::milliseconds(10);
  const TimePoint start_time = bed_.get_runtime().get_time();
  commit_batch(trim);
  EXPECT_LT((bed_.get_runtime().get_time() - start_time) / max_latency, kChunkCount / 4);
  EXPECT_EQ(count_unreadable_blocks({1, 0, 900}), 0);
}

// Small pages make the trees deep, so that damage hits every level of each.
class RandomDamageTest : public DamageFixture, public testing::WithParamInterface<uint64_t> {
 protected:
  static constexpr VolumeId kVolumeCount = 4;
  static constexpr uint64_t kChunkCount = 24;

  // Seeds from 72 on also reach the limit on detached subtrees.
  RandomDamageTest()
      : DamageFixture(GetParam(), {.max_leaf_entries = 12,
                                   .max_children = 4,
                                   .max_detached_subtrees = GetParam() % 144 < 72 ? 8192U : 3U}) {
    is_compressed_ = GetParam() >= kFirstCompressedSeed;
  }

  VolumeId choose_volume() { return 1 + (random_() % kVolumeCount); }
  uint64_t choose_block() { return (random_() % kChunkCount * kBlocksPerChunk) + (random_() % 3); }

  Batch choose_batch() {
    Batch batch;
    if (random_() % 4 == 0) {
      const VolumeOperation operation{choose_volume(), random_() % 4 == 0 ? 0 : choose_volume()};
      if (operation.target_id != operation.source_id) batch.volume_operations.push_back(operation);
    }
    if (random_() % 4 == 0) {
      const uint64_t block_count = random_() % 6 == 0 ? kVolumeBlocks / 2 : 1 + (random_() % 200);
      batch.zeroed_ranges.push_back({choose_volume(), choose_block(), block_count});
    }
    BlockSet blocks;
    for (size_t count = random_() % 30; count > 0; --count)
      blocks.emplace(choose_volume(), choose_block());
    for (const auto& [volume_id, block_index] : blocks) {
      const SectorMask sectors = random_() % 4 == 0 ? 1 + (random_() % kAllSectors) : kAllSectors;
      batch.writes.push_back({volume_id, block_index, sectors});
    }
    return batch;
  }

  void run_batches(int batch_count) {
    for (int index = 0; index < batch_count && !HasFailure(); ++index) {
      const Batch batch = choose_batch();
      commit_batch(batch);
      if (random_() % 8 == 0) reopen_store();
      if (random_() % 4 == 0) bed_.run_for(std::chrono::seconds(1));
      for (int count = 0; count < 10; ++count)
        find_unreadable_sectors(choose_volume(), choose_block());
      for (const SectorWrite& write : batch.writes) {
        EXPECT_EQ(find_unreadable_sectors(write.volume_id, write.block_index) & write.sectors, 0);
      }
    }
  }
};

TEST_P(RandomDamageTest, NothingIsWrongOrLostOnceTheDisksReturn) {
  run_batches(30);
  for (int round = 0; round < 6 && !HasFailure(); ++round) {
    // The damage of one round can add to that of the previous one, or to its unfinished repair.
    const uint64_t damage_period = std::array{3, 10, 40}[random_() % 3];
    for (const uint64_t row_index : list_written_rows()) {
      if (random_() % damage_period == 0) damage_row(row_index);
    }
    commit_batch({});
    run_batches(8);
    if (random_() % 3 != 0) restore_rows();
    run_batches(static_cast<int>(random_() % 4));
  }
  restore_rows();
  expect_no_loss();
}

TEST_P(RandomDamageTest, NothingIsWrongOrLostAfterBadSectorsAndAnAbsentShelf) {
  run_batches(30);
  for (int round = 0; round < 3 && !HasFailure(); ++round) {
    const size_t absent_shelf_index = random_() % kQuorumShelfCount;
    const DiskAddress disk =
        disks_.list_shelf_disks((absent_shelf_index + 1) % kQuorumShelfCount).front();
    for (const auto& entry : disks_.get_disk_image(disk)) {
      if (random_() % 4 == 0) disks_.corrupt_block(disk, entry.first);
    }
    disks_.set_shelf_available(absent_shelf_index, false);
    commit_batch({});
    run_batches(8);
    EXPECT_THAT(store_->get_loss_report()->ranges, IsEmpty());
    disks_.set_shelf_available(absent_shelf_index, true);
    run_batches(static_cast<int>(random_() % 4));
    store_->get_disk_manager().start_scrub();
    expect_no_loss();
  }
}

// PAIRSTORE_STORE_SEEDS sets the number of seeds.
auto list_damage_seeds(uint64_t first_seed = 60, uint64_t default_count = 18) {
  const char* count = std::getenv("PAIRSTORE_STORE_SEEDS");
  return testing::Range<uint64_t>(
      first_seed, first_seed + (count == nullptr ? default_count : std::stoull(count)));
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomDamageTest, list_damage_seeds());
INSTANTIATE_TEST_SUITE_P(CompressedSeeds, RandomDamageTest,
                         list_damage_seeds(kFirstCompressedSeed + 64, 8));

}  // namespace
}  // namespace pairstore
