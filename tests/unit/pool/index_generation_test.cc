#include "pool/state/index_generation.h"

#include <gtest/gtest.h>

#include <random>

#include "base/test_hooks.h"

namespace pairstore {
namespace {

constexpr uint64_t kBlockCount = 32;
constexpr uint64_t kSectorCount = kBlockCount * kSectorsPerBlock;
using VolumeModel = std::array<SectorRef, kSectorCount>;

VolumeModel resolve_volume(const IndexGeneration& index, VolumeId volume_id) {
  VolumeModel sectors{};
  for (uint64_t block = 0; block < kBlockCount; ++block) {
    BlockRefs refs{};
    index.resolve_block(volume_id, block, refs);
    std::ranges::copy(refs, &sectors[block * kSectorsPerBlock]);
  }
  return sectors;
}

TEST(IndexGenerationTest, MatchesASectorArrayUnderRandomWritesAndZeroes) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    std::mt19937_64 random(seed);
    IndexGeneration index;
    std::array<VolumeModel, 3> expected{};
    for (SectorRef step = 1; step <= 40; ++step) {
      const auto volume_id = static_cast<VolumeId>(1 + (random() % 2));
      const uint64_t first = random() % kSectorCount;
      const uint64_t count = 1 + (random() % std::min<uint64_t>(kSectorCount - first, 60));
      const auto sectors = std::span(expected[volume_id]).subspan(first, count);
      if (random() % 2 == 0) {
        index.add_zeroes(volume_id, first, count);
        std::ranges::fill(sectors, kZeroSector);
      } else {
        SectorRef ref = step * 1000;
        index.add_sectors(volume_id, first, count, ref);
        for (SectorRef& sector : sectors) sector = std::exchange(ref, ref + kSectorRefStride);
      }
      ASSERT_EQ(resolve_volume(index, 1), expected[1]) << "seed " << seed;
      ASSERT_EQ(resolve_volume(index, 2), expected[2]) << "seed " << seed;
    }
  }
}

TEST(IndexGenerationTest, BatchMergesZeroedRangesAndMarksPartialBlocks) {
  Bytes memory(4 * kBlockSize);
  const JournalRing ring(memory);
  IndexGeneration index;
  index.add_zeroes(1, 80, 8);
  index.add_zeroes(1, 96, 8);
  index.add_zeroes(1, 88, 8);
  index.add_sectors(1, 8, 9, make_sector_ref(ring, 128));

  CheckpointBatch batch = index.make_batch(ring);
  std::ranges::sort(batch.writes, {}, &BlockWrite::get_key);
  ASSERT_EQ(batch.zeroed_ranges.size(), 1);
  EXPECT_EQ(batch.zeroed_ranges[0].first_block, 10);
  EXPECT_EQ(batch.zeroed_ranges[0].block_count, 3);
  ASSERT_EQ(batch.writes.size(), 2);
  EXPECT_EQ(batch.writes[0].data, &memory[128]);
  EXPECT_EQ(batch.writes[1].block_index, 2);
  EXPECT_EQ(batch.writes[1].data, nullptr);
}

TEST(IndexGenerationTest, FollowsVolumeOperationsBackwards) {
  IndexGeneration index;
  index.add_volume_operation({.target_id = 2, .source_id = 1});
  index.add_volume_operation({.target_id = 3, .source_id = 2});
  index.add_volume_operation({.target_id = 1, .source_id = 0});
  EXPECT_EQ(index.get_source_volume(3), 1);
  EXPECT_EQ(index.get_source_volume(1), 0);
  EXPECT_EQ(index.get_source_volume(4), 4);
}

TEST(IndexGenerationTest, ZeroingVisitsOnlyTheBlocksInItsRange) {
  constexpr uint64_t kCount = 100'000;
  constexpr uint64_t kRangeSectors = 1 * kGiB / kSectorSize;
  IndexGeneration index;
  index.add_sectors(1, 0, kCount * kSectorsPerBlock, kZeroSector);
  index.add_sectors(2, kRangeSectors, kSectorsPerBlock, kZeroSector);
  uint64_t visit_count = 0;
#ifdef PAIRSTORE_TEST_HOOKS
  get_test_hooks().on_probe = [&](std::string_view /*name*/) { ++visit_count; };
#endif
  for (uint64_t range = 0; range < kCount; ++range) {
    index.add_zeroes(2, range % 1000 * kRangeSectors, kRangeSectors);
  }
#ifdef PAIRSTORE_TEST_HOOKS
  get_test_hooks().on_probe = nullptr;
#endif
  EXPECT_EQ(visit_count, kHasTestHooks ? 1 : 0);
  EXPECT_TRUE(index.find_blocks(2, 0, kMaxVolumeSize / kBlockSize).empty());
  EXPECT_EQ(index.find_blocks(1, 62, 66), (std::vector<uint64_t>{62, 63, 64, 65}));
  EXPECT_EQ(index.find_blocks(1, 0, kMaxVolumeSize / kBlockSize).size(), kCount);
}

}  // namespace
}  // namespace pairstore
