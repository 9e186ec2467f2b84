#include <gmock/gmock.h>

#include "protocol/log_store.pb.h"
#include "unit/store/log/log_store_fixture.h"

namespace pairstore {
namespace {

using testing::Contains;
using testing::HasSubstr;

class LogStoreReadTest : public LogStoreFixture {
 protected:
  static constexpr BlockRange kRange{1, 0, kCapacityBlocks};

  LogStoreReadTest() { write_blocks(list_blocks(kRange)); }

  uint64_t count_disk_reads(const std::function<void()>& action) {
    const uint64_t initial_count = disks_.get_counters().read_count;
    action();
    return disks_.get_counters().read_count - initial_count;
  }

  uint64_t count_disk_reads(BlockRange range) {
    return count_disk_reads([&] { EXPECT_TRUE(read_range(range)); });
  }

  // Corrupts the block and every other block of its row. All disks allocate the same extents.
  void destroy_row_of(BlockRange block) {
    const Bytes contents = read_range(block).value();
    for (const DiskAddress disk : disks_.list_disks()) {
      for (const auto& [block_index, stored] : disks_.get_disk_image(disk)) {
        if (!std::ranges::equal(*stored, contents)) continue;
        for (const DiskAddress other : disks_.list_disks())
          disks_.corrupt_block(other, block_index);
        return;
      }
    }
    FAIL() << "no disk holds block " << block.first_block;
  }

  size_t count_unreadable_blocks(BlockRange range) {
    return std::ranges::count_if(list_blocks(range), [&](const auto& block) {
      return !read_range({block.first, block.second, 1});
    });
  }
};

TEST_F(LogStoreReadTest, OpenReadsOnlyTheManifest) {
  overwrite_randomly(kRange, 100);
  EXPECT_LE(count_disk_reads([&] { reopen_store(); }), 4);
  EXPECT_LT(root_.size(), kBlockSize);
}

TEST_F(LogStoreReadTest, HolesNeedNoDiskRead) {
  EXPECT_EQ(count_disk_reads(BlockRange{1, kCapacityBlocks, 100}), 0);
  EXPECT_EQ(read_range({7, kVolumeBlocks - 2, 2}), Bytes(2 * kBlockSize));
}

TEST_F(LogStoreReadTest, ReadCacheKeepsTheMostRecentlyUsedBlocks) {
  cluster_.settings.store.read_cache_size = 2 * kCachedBlockSize;
  reopen_store();
  for (const uint64_t block_index : {0, 0, 1, 1, 0, 2, 2})
    ASSERT_TRUE(read_range({1, block_index, 1}));
  EXPECT_EQ(count_disk_reads(BlockRange{1, 0, 1}), 0);
  EXPECT_EQ(count_disk_reads(BlockRange{1, 2, 1}), 0);
  EXPECT_EQ(count_disk_reads(BlockRange{1, 1, 1}), 1);
}

TEST_F(LogStoreReadTest, ScanInSmallReadsEvictsNothing) {
  constexpr BlockRange kHotRange{1, 0, 4};
  cluster_.settings.store.read_cache_size = 8 * kCachedBlockSize;
  reopen_store();
  for (int count = 0; count < 2; ++count) ASSERT_TRUE(read_range(kHotRange));
  for (uint64_t block_index = 4; block_index < 200; ++block_index) {
    ASSERT_TRUE(read_range({1, block_index, 1}));
  }
  EXPECT_EQ(count_disk_reads(kHotRange), 0);
}

TEST_F(LogStoreReadTest, BlockWithoutANeededSectorIsNeitherReadNorChanged) {
  const Bytes expected = read_range({1, 0, 3}).value();
  destroy_row_of({1, 1, 1});
  reopen_store();
  Bytes blocks(3 * kBlockSize, std::byte{7});
  Completion<Status> completion;
  store_->read_sectors({1, 0, 3}, {0, kAllSectors, 0}, blocks, completion.make_callback());
  ASSERT_TRUE(
      bed_.run_task([](auto& result) -> Task<Status> { co_return co_await result; }(completion)));
  Bytes expected_blocks = expected;
  std::fill_n(&expected_blocks[kBlockSize], kBlockSize, std::byte{7});
  EXPECT_TRUE(blocks == expected_blocks);
}

TEST_F(LogStoreReadTest, ReadInALongIterationIsNotCached) {
  struct IterationClock : Clock {
    [[nodiscard]] TimePoint get_time() const override { return TimePoint(elapsed_time); }
    [[nodiscard]] TimePoint get_wake_time() const override { return {}; }
    std::unique_ptr<Timer> create_timer(Callback<> /*on_expiry*/) override { return nullptr; }
    Duration elapsed_time = std::chrono::milliseconds(1);
  } clock;
  StoreCaches caches(bed_.make_environment().pool);
  PageStore pages(const_cast<SegmentArray&>(store_->get_array()), caches.pages);
  BlockReader reader(clock, pages, caches.data, [](FamilyId, BlockInterval) {});
  const auto pin = store_->pin_latest_checkpoint();
  Bytes block(kBlockSize);
  const StoreRead read{.range = {1, 0, 1}, .destination = block};
  const auto read_block = [&] {
    Completion<Status> completion;
    reader.read_sectors(*pin->view, read, completion.make_callback());
    EXPECT_TRUE(
        bed_.run_task([](auto& result) -> Task<Status> { co_return co_await result; }(completion)));
  };
  read_block();
  read_block();
  clock.elapsed_time = {};
  EXPECT_EQ(count_disk_reads(read_block), 1);
  EXPECT_EQ(count_disk_reads(read_block), 1);
  EXPECT_EQ(count_disk_reads(read_block), 0);
}

TEST_F(LogStoreReadTest, CacheReleaseOutlivesTheStore) {
  ASSERT_EQ(count_unreadable_blocks({1, 0, 200}), 0);
  Task<> first_release = store_->release_caches();
  EXPECT_TRUE(first_release.is_running());
  EXPECT_GT(count_disk_reads(BlockRange{1, 0, 1}), 1);

  Task<> second_release = store_->release_caches();
  reopen_store();
  bed_.run_task(std::move(second_release));
}

TEST_F(LogStoreReadTest, RandomOverwritesReadNoLocationLeaf) {
  reopen_store();
  // At most the roots of the three trees.
  EXPECT_LE(count_disk_reads([&] { overwrite_randomly(kRange, 1); }), 3);
}

TEST_F(LogStoreReadTest, AllocatedRangesAreMaximalAndClipped) {
  commit_changes({.zeroed_ranges = {{1, 60, 10}, {1, 1000, 2000}}});
  const auto ranges = bed_.run_task(store_->find_allocated_ranges({1, 50, 900}));
  ASSERT_TRUE(ranges);
  EXPECT_THAT(*ranges,
              testing::ElementsAre(testing::FieldsAre(1, 50, 10), testing::FieldsAre(1, 70, 880)));
}

TEST_F(LogStoreReadTest, LostBlockFailsAloneAndSurvivesGarbageCollectionAsAnError) {
  destroy_row_of({1, 5, 1});
  reopen_store();
  EXPECT_EQ(read_range({1, 5, 1}).error().code, ErrorCode::kCorruption);
  EXPECT_EQ(count_unreadable_blocks({1, 0, 10}), 1);

  overwrite_randomly({1, 10, kCapacityBlocks - 10}, 100);
  write_blocks(list_blocks({1, 7, 100}));
  write_blocks(list_blocks({1, 0, 4}));
  overwrite_randomly({1, 10, kCapacityBlocks - 10}, 200);
  EXPECT_EQ(read_range({1, 5, 1}).error().code, ErrorCode::kCorruption);
  EXPECT_EQ(count_unreadable_blocks(kRange), 1);
  EXPECT_THAT(bed_.run_task(store_->verify_contents()), Contains(HasSubstr("offset 20480")));

  write_blocks({{1, 5}});
  ASSERT_TRUE(bed_.run_until([this] { return store_->get_loss_report()->ranges.empty(); }));
  expect_consistent_store();
}

TEST_F(LogStoreReadTest, SegmentWithALostStripeHeaderKeepsItsOtherBlocks) {
  destroy_row_of({1, 0, 1});
  reopen_store();
  const size_t lost_count = count_unreadable_blocks(kRange);
  ASSERT_EQ(lost_count, 3);
  // Leaves the first segment nearly empty, so that garbage collection chooses it.
  write_blocks(list_blocks({1, 2, 100}));
  overwrite_randomly({1, 2, kCapacityBlocks - 2}, 100);
  write_blocks({{1, 0}});
  expect_model_contents();

  write_blocks(list_blocks(kRange));
  expect_consistent_store();
}

TEST_F(LogStoreReadTest, ReadKeepsTheSegmentsOfItsCheckpoint) {
  const Bytes expected = read_range(kRange).value();
  cluster_.settings.store.map_cache_size = 1;
  cluster_.pairs[0].journal_size_bytes = kGiB;  // So that one checkpoint frees the whole volume.
  reopen_store();
  Bytes actual(expected.size());
  std::optional<Status> status;
  before_confirmation_ = [&] {
    store_->read_blocks(kRange, actual, [&](const Status& result) { status = result; });
  };
  commit_changes({.volume_operations = {{1, 0}}});
  ASSERT_EQ(store_->get_usage().used_bytes, 0);
  ASSERT_FALSE(status);

  before_confirmation_ = [] {};
  commit_changes({.written_blocks = list_blocks({2, 0, 1000})});
  ASSERT_TRUE(status && *status);
  EXPECT_TRUE(actual == expected);
}

TEST_F(LogStoreReadTest, RootOfAnotherVersionOrOfGarbageIsRefused) {
  proto::StoreRoot root;
  ASSERT_TRUE(root.ParseFromString(root_));
  root.set_format_version(99);
  LogStore store(bed_.make_environment());
  EXPECT_THAT(bed_.run_task(store.open(root.SerializeAsString())).error().message,
              HasSubstr("format version 99"));
  EXPECT_EQ(bed_.run_task(store.open("\xff\xff")).error().code, ErrorCode::kCorruption);
}

}  // namespace
}  // namespace pairstore
