#include <gmock/gmock.h>

#include <random>

#include "base/crc32c.h"
#include "base/sector_checksum.h"
#include "journal/journal_ring.h"

namespace pairstore {
namespace {

// Has a command, a write and a boundary.
class JournalChecksumTest : public testing::Test {
 public:
  JournalChecksumTest() {
    std::mt19937 random(1);  // NOLINT(cert-msc*)
    for (std::byte& value : data) value = static_cast<std::byte>(random());
    command =
        ring.append_record({.length = 64, .type = RecordType::kCommand}, ByteSpan(data).first(64));
    write = ring.append_record({.length = 2 * kBlockSize, .type = RecordType::kWrite}, data);
    ring.append_record({.type = RecordType::kBoundary});
  }

  Bytes data = Bytes(2 * kBlockSize);
  Bytes memory = Bytes(8 * kBlockSize);
  JournalRing ring{memory};
  JournalRecord command{};
  JournalRecord write{};
};

TEST_F(JournalChecksumTest, AFlippedBitIsToldFromAMissingSector) {
  const uint32_t expected_crc = compute_crc32c(data);
  for (const size_t bit : {size_t{0}, size_t{7}, size_t{12345}, (data.size() * CHAR_BIT) - 1}) {
    Bytes flipped = data;
    flipped[bit / CHAR_BIT] ^= std::byte{1} << (bit % CHAR_BIT);
    EXPECT_TRUE(is_single_bit_error(compute_crc32c(flipped), expected_crc, data.size())) << bit;
  }
  EXPECT_FALSE(is_single_bit_error(expected_crc, expected_crc, data.size()));
  std::fill_n(data.begin(), kSectorSize, std::byte{0});
  EXPECT_FALSE(is_single_bit_error(compute_crc32c(data), expected_crc, data.size()));
}

TEST_F(JournalChecksumTest, RecordAndBlockChecksumsAreThoseOfTheirBytes) {
  const ByteSpan covered = ByteSpan(memory).subspan(command.end.offset + sizeof(uint32_t),
                                                    sizeof(RecordHeader) - 4 + data.size());
  EXPECT_EQ(write.header.crc, compute_crc32c(covered));
  EXPECT_EQ(ring.get_sector_range(write.payload_offset + kSectorSize, kSectorsPerBlock).crc,
            compute_crc32c(ByteSpan(data).subspan(kSectorSize, kBlockSize)));
}

TEST_F(JournalChecksumTest, DamageToAnyByteIsLocatedAndCanBeRestored) {
  const Bytes intact = memory;
  const uint64_t end_offset = ring.get_head().offset;
  for (uint64_t offset = 0; offset < end_offset; ++offset) {
    memory[offset] ^= std::byte{0x10};
    ASSERT_FALSE(ring.verify_records(offset, offset + 1)) << offset;
    const auto ranges = ring.get_damage_table().list_nearby_ranges(0, end_offset, memory.size());
    ASSERT_EQ(ranges.size(), 1);
    ASSERT_LE(ranges[0].size, kSectorSize);
    const ByteSpan copy = ByteSpan(intact).subspan(ranges[0].offset, ranges[0].size);
    ASSERT_TRUE(ranges[0].is_content_correct(copy));
    ring.restore_bytes(ranges[0].offset, copy);
    ring.get_damage_table().resolve_damage(ranges[0].offset, copy);
    ASSERT_TRUE(ring.verify_records(0, end_offset));
  }
}

TEST_F(JournalChecksumTest, DamagedHeaderDoesNotChangeThePositionsOfTheRing) {
  std::ranges::fill(memory, std::byte{0});
  EXPECT_TRUE(ring.contains(command.end));
  EXPECT_FALSE(ring.read_record(write.header.lsn));
}

TEST_F(JournalChecksumTest, DamagedCommandIsNotReplayed) {
  memory[command.payload_offset] ^= std::byte{1};
  EXPECT_FALSE(ring.read_record(command.header.lsn));
}

TEST_F(JournalChecksumTest, DamagedCopyOfARecordOverwritesNothing) {
  const Bytes intact = memory;
  Bytes copy = copy_bytes(ring.get_contiguous_bytes(command.end.offset, write.end.offset));
  ring.truncate_suffix(command.end);
  copy.back() ^= std::byte{1};
  EXPECT_FALSE(ring.try_append_copy(copy));
  EXPECT_EQ(memory, intact);
  copy.back() ^= std::byte{1};
  EXPECT_TRUE(ring.try_append_copy(copy));
  EXPECT_EQ(ring.get_head(), write.end);
}

}  // namespace
}  // namespace pairstore
