#include "shelf/server/slot_pair.h"

#include <gmock/gmock.h>

#include "base/crc32c.h"
#include "base/types.h"

namespace pairstore {
namespace {

constexpr size_t kSlotSize = 4 * kBlockSize;
constexpr unsigned kAllSectors = 0xff;

class SlotPairTest : public testing::Test {
 protected:
  // Writes a one-block value, but only the sectors whose bits are set in sector_mask.
  void write_value(const std::string& value, unsigned sector_mask = kAllSectors) {
    const auto write = slots_.prepare_write(view_as_bytes(value));
    ASSERT_EQ(write.blocks.size(), kBlockSize);
    for (size_t sector = 0; sector < kSectorsPerBlock; ++sector) {
      if ((sector_mask >> sector & 1U) == 0) continue;
      std::copy_n(&write.blocks[sector * kSectorSize], kSectorSize,
                  &disk_[write.offset + sector * kSectorSize]);
    }
    if (sector_mask == kAllSectors) slots_.commit_write();
  }

  std::string load_value() {
    const auto value = slots_.load_value(disk_);
    if (!value) return "error: " + value.error().message;
    return std::string(view_as_text(value->value_or(view_as_bytes("none"))));
  }

  SlotPair slots_{{'T', 'E', 'S', 'T'}, kSlotSize};
  Bytes disk_ = Bytes(2 * kSlotSize);
};

TEST_F(SlotPairTest, EveryTornWriteLeavesThePreviousValue) {
  std::string expected = "none";
  for (const char fill : {'a', 'b', 'c', 'd'}) {
    const std::string value(4000, fill);
    const Bytes previous_disk = disk_;
    for (unsigned sector_mask = 0; sector_mask < kAllSectors; ++sector_mask) {
      disk_ = previous_disk;
      write_value(value, sector_mask);
      ASSERT_EQ(load_value(), expected) << "sector_mask " << sector_mask;
    }
    write_value(value);
    expected = value;
    ASSERT_EQ(load_value(), expected);
  }
}

TEST_F(SlotPairTest, TwoCorruptSlotsAreAnErrorAndNotAnEmptyValue) {
  write_value("a");
  write_value("b");
  disk_[32] = disk_[kSlotSize + 32] = std::byte{'x'};
  EXPECT_EQ(load_value(), "error: is missing or corrupt");
}

TEST_F(SlotPairTest, UnknownVersionIsAnErrorAlthoughTheOtherSlotIsValid) {
  write_value("");
  write_value("b");
  constexpr size_t kVersionOffset = 8;
  constexpr size_t kCrcOffset = 28;
  disk_[kVersionOffset] = std::byte{2};
  std::memset(&disk_[kCrcOffset], 0, sizeof(uint32_t));
  const uint32_t crc = compute_crc32c(ByteSpan(disk_).first(32));
  std::memcpy(&disk_[kCrcOffset], &crc, sizeof(crc));
  EXPECT_THAT(load_value(), testing::StartsWith("error: has format version 2"));
}

}  // namespace
}  // namespace pairstore
