#include "base/sector_checksum.h"

#include <gmock/gmock.h>

#include <climits>

#include "unit/base/self_checksummed_data.h"

namespace pairstore {
namespace {

TEST(SectorChecksumTest, Xxh3DistinguishesBlocksWithEqualCrc) {
  const Bytes block = make_self_checksummed_sectors(kSectorsPerBlock, 1);
  const uint32_t checksum = compute_data_checksum(SectorChecksum::kXxh3, block);
  for (uint64_t seed = 2; seed < 1000; ++seed) {
    const Bytes other_block = make_self_checksummed_sectors(kSectorsPerBlock, seed);
    ASSERT_EQ(compute_crc32c(other_block), compute_crc32c(block));
    ASSERT_FALSE(is_checksum_correct(other_block, checksum)) << seed;
  }
}

TEST(SectorChecksumTest, Xxh3DependsOnTheOrderOfSectors) {
  Bytes block = make_self_checksummed_sectors(kSectorsPerBlock, 1);
  const uint32_t checksum = compute_data_checksum(SectorChecksum::kXxh3, block);
  std::ranges::rotate(block, block.begin() + kSectorSize);
  EXPECT_FALSE(is_checksum_correct(block, checksum));
}

TEST(SectorChecksumTest, EitherAlgorithmVerifiesItsData) {
  for (const SectorChecksum algorithm : {SectorChecksum::kCrc32c, SectorChecksum::kXxh3}) {
    Bytes block = make_self_checksummed_sectors(kSectorsPerBlock, 1);
    const uint32_t checksum = compute_data_checksum(algorithm, block, /*prefix_crc=*/7);
    EXPECT_TRUE(is_checksum_correct(block, checksum, /*prefix_crc=*/7));
    block[1000] ^= std::byte{1};
    EXPECT_FALSE(is_checksum_correct(block, checksum, /*prefix_crc=*/7));
  }
}

TEST(SectorChecksumTest, AFlippedBitIsLocatedInItsSector) {
  const Bytes intact = make_self_checksummed_sectors(3, 1);
  const uint32_t expected_checksum = compute_data_checksum(SectorChecksum::kXxh3, intact);
  for (const size_t bit : {size_t{0}, size_t{5000}, (intact.size() * CHAR_BIT) - 1}) {
    Bytes data = intact;
    data[bit / CHAR_BIT] ^= std::byte{1} << (bit % CHAR_BIT);
    uint32_t difference = compute_data_checksum(SectorChecksum::kXxh3, data) ^ expected_checksum;
    for (size_t end_offset = data.size(); end_offset > 0; end_offset -= kSectorSize) {
      const size_t offset = end_offset - kSectorSize;
      EXPECT_EQ(is_single_bit_xxh3_error(ByteSpan(data).subspan(offset, kSectorSize), difference),
                offset == align_down(bit / CHAR_BIT, kSectorSize));
      difference = compute_prefix_difference(difference);
    }
  }
}

}  // namespace
}  // namespace pairstore
