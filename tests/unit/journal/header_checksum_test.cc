#include <gtest/gtest.h>

#include <array>
#include <bit>
#include <climits>

#include "journal/journal_ring.h"
#include "protocol/host_protocol.h"

namespace pairstore {
namespace {

constexpr uint32_t kMaxWriteAllocationBytes = kMaxTransferSize + kBlockSize;

RecordHeader make_appended_write_header(FeatureLevel level) {
  Bytes memory(2 * kBlockSize);
  JournalRing ring(memory);
  ring.set_sector_checksum(select_sector_checksum(level));
  const RecordHeader header{.volume_offset = kMiB,
                            .length = kBlockSize,
                            .volume_id = 1,
                            .allocation_bytes = kMaxWriteAllocationBytes,
                            .type = RecordType::kWrite};
  return ring.append_record(header, Bytes(kBlockSize)).header;
}

TEST(HeaderChecksumTest, ThirdLevelStoresNone) {
  const RecordHeader header = make_appended_write_header(get_required_level(Feature::kLogGroups));
  EXPECT_EQ(header.allocation_bytes, kMaxWriteAllocationBytes);
  EXPECT_FALSE(has_valid_header_checksum(header));
}

TEST(HeaderChecksumTest, WriteAndLostWriteKeepTheirAllocation) {
  const RecordHeader header =
      make_appended_write_header(get_required_level(Feature::kXxh3Checksums));
  EXPECT_TRUE(has_valid_header_checksum(header));
  EXPECT_EQ(header.get_allocation_bytes(), kMaxWriteAllocationBytes);
  const Bytes record = make_lost_write(header);
  ByteSpan bytes = record;
  EXPECT_EQ(consume_struct<RecordHeader>(bytes).value_or(RecordHeader()).get_allocation_bytes(),
            kMaxWriteAllocationBytes);
}

TEST(HeaderChecksumTest, DetectsEveryWrongByteAndEveryTwoWrongBits) {
  using HeaderBytes = std::array<uint8_t, sizeof(RecordHeader)>;
  const auto intact = std::bit_cast<HeaderBytes>(
      make_appended_write_header(get_required_level(Feature::kXxh3Checksums)));
  for (size_t index = sizeof(RecordHeader::crc); index < intact.size(); ++index) {
    for (unsigned mask = 1; mask <= UCHAR_MAX; ++mask) {
      HeaderBytes damaged = intact;
      damaged[index] ^= static_cast<uint8_t>(mask);
      ASSERT_FALSE(has_valid_header_checksum(std::bit_cast<RecordHeader>(damaged))) << index;
      if (!std::has_single_bit(mask)) continue;
      for (size_t bit = (index + 1) * CHAR_BIT; bit < intact.size() * CHAR_BIT; ++bit) {
        HeaderBytes bytes = damaged;
        bytes[bit / CHAR_BIT] ^= static_cast<uint8_t>(1U << (bit % CHAR_BIT));
        ASSERT_FALSE(has_valid_header_checksum(std::bit_cast<RecordHeader>(bytes))) << bit;
      }
    }
  }
}

}  // namespace
}  // namespace pairstore
