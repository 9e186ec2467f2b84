#include "pool/state/generation_filter.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace pairstore {
namespace {

TEST(GenerationFilterTest, NeverOverstatesAnAgeThroughCollisionsAndWraparound) {
  GenerationFilter filter(/*ring_capacity=*/64 * kKiB);
  std::mt19937 random(1);  // NOLINT(*-msc51-cpp,*-msc32-c,*-random-generator-seed)
  std::map<std::pair<VolumeId, uint64_t>, size_t> generation_numbers;
  for (size_t number = 0; number < 1000; ++number) {
    const auto volume_id = static_cast<VolumeId>(1 + (random() % 3));
    const uint64_t first_block = random() % 500;
    filter.add_blocks(volume_id, first_block, first_block + 1);
    generation_numbers[{volume_id, first_block}] = number;
    for (const auto& [key, written_number] : generation_numbers) {
      ASSERT_LE(filter.find_min_age(key.first, key.second, key.second + 2),
                number - written_number);
    }
    filter.seal_generation();
  }
}

TEST(GenerationFilterTest, SkipsTheGenerationsAfterTheLastWrite) {
  GenerationFilter filter(/*ring_capacity=*/kMiB);
  filter.add_blocks(1, 14, 18);
  for (int count = 0; count < 5; ++count) filter.seal_generation();
  EXPECT_EQ(filter.find_min_age(1, 17, 19), 5);
  EXPECT_GT(filter.find_min_age(1, 18, 20), 100);
  EXPECT_GT(filter.find_min_age(2, 14, 18), 100);
}

}  // namespace
}  // namespace pairstore
