#include "cli/bench/sector_pattern.h"

#include <gtest/gtest.h>

#include <set>

#include "base/types.h"
#include "cli/bench/fast_random.h"

namespace pairstore {
namespace {

TEST(SectorPatternTest, EachSectorDescribesItself) {
  Bytes data(2 * kSectorSize);
  fill_sectors({7, 100, 3}, data);
  EXPECT_EQ(decode_sector(std::span(data).first(kSectorSize)), (SectorLabel{7, 100, 3}));
  EXPECT_EQ(decode_sector(std::span(data).last(kSectorSize)), (SectorLabel{7, 101, 3}));
}

TEST(SectorPatternTest, RejectsZeroesAndEveryBitFlip) {
  Bytes data(kSectorSize);
  EXPECT_FALSE(decode_sector(data));
  fill_sectors({1, 2, 3}, data);
  for (size_t bit = 0; bit < kSectorSize * 8; ++bit) {
    Bytes damaged = data;
    damaged[bit / 8] ^= std::byte{1} << (bit % 8);
    EXPECT_FALSE(decode_sector(damaged)) << "bit " << bit;
  }
}

TEST(SectorPatternTest, DecodesTheSectorsOfEarlierReleases) {
  constexpr uint64_t kSeed = 0x49de95eb0c5fcc1a;  // What they wrote for this label.
  constexpr SectorLabel kLabel{7, 100, 3};
  std::array<uint64_t, kSectorSize / sizeof(uint64_t)> words{kSeed, kLabel.volume_key,
                                                             kLabel.sector, kLabel.value};
  FastRandom stream(kSeed);
  for (uint64_t& word : std::span(words).subspan(1)) word ^= stream.generate_word();
  ASSERT_EQ(words[4], 0x9d2c7e4768021b51);
  EXPECT_EQ(decode_sector(view_struct_bytes(words)), kLabel);
  words.back() ^= 1U;
  EXPECT_FALSE(decode_sector(view_struct_bytes(words)));
}

TEST(SectorPatternTest, NoWordRepeatsAcrossSectorsOrValues) {
  std::set<uint64_t> words;
  Bytes data(64 * kKiB);
  for (uint64_t value = 1; value <= 8; ++value) {
    fill_sectors({0, 0, value}, data);
    ByteSpan remaining = data;
    while (const auto word = consume_struct<uint64_t>(remaining)) {
      ASSERT_TRUE(words.insert(*word).second);
    }
  }
}

}  // namespace
}  // namespace pairstore
