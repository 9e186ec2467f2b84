#include "journal/group_parity.h"

#include <gtest/gtest.h>

#include <random>

#include "journal/journal_ring.h"

namespace pairstore {
namespace {

constexpr uint64_t kParityRingSize = 16 * kBlockSize;

class GroupParityTest : public testing::Test {
 public:
  // Frees all earlier records, and appends a group with one record.
  void append_group(uint32_t payload_size) {
    ring.truncate_prefix(ring.get_head());
    begin_offset = ring.get_head().offset;
    append_command(payload_size);
    ring.pad_with_parity(1, begin_offset, begin_offset);
  }

  void append_command(uint32_t payload_size) {
    ring.append_record({.epoch = 1, .length = payload_size, .type = RecordType::kCommand},
                       [this](MutableByteSpan payload) { fill_randomly(payload); });
  }

  void fill_randomly(MutableByteSpan bytes) {
    for (std::byte& value : bytes) value = static_cast<std::byte>(generator_());
  }

  MutableByteSpan get_sector(uint64_t offset) {
    return std::span(memory).subspan(offset % kParityRingSize, kSectorSize);
  }

  std::optional<ParityDescriptor> find_descriptor() {
    const uint64_t end_offset = ring.get_head().offset;
    return decode_parity_descriptor(get_sector(end_offset - kSectorSize), end_offset);
  }

  std::map<uint64_t, Bytes> rebuild_sectors(const ParityDescriptor& descriptor) {
    return rebuild_wrong_sectors(descriptor,
                                 [this](uint64_t offset) { return ByteSpan(get_sector(offset)); });
  }

  Bytes memory = Bytes(kParityRingSize);
  JournalRing ring{memory};
  uint64_t begin_offset = 0;

 private:
  std::mt19937 generator_;
};

TEST_F(GroupParityTest, FreeBytesExcludeTheCheckpointedStartOfALiveGroup) {
  append_command(5 * kBlockSize);
  const JournalPosition checkpoint = ring.get_head();
  ring.pad_with_parity(1, 0, 0);
  const JournalPosition group_end = ring.get_head();
  ring.truncate_prefix(checkpoint);
  EXPECT_EQ(group_end.offset + ring.get_free_bytes(), kParityRingSize);

  // A mirror and a restarted owner find the group's start in its descriptor.
  ring.reset(checkpoint);
  ASSERT_TRUE(ring.extend_chain(group_end.offset));
  EXPECT_EQ(group_end.offset + ring.get_free_bytes(), kParityRingSize);
  ring.truncate_prefix(group_end);
  EXPECT_EQ(ring.get_free_bytes(), kParityRingSize);
}

// The sizes end the record at every offset of a block, and the groups wrap many times.
TEST_F(GroupParityTest, RebuildsAnyRunOfOneSectorPerLane) {
  for (uint32_t size = 0; size < 3 * kBlockSize; size += kRecordAlignment) {
    append_group(size);
    const ParityDescriptor descriptor = find_descriptor().value_or(ParityDescriptor());
    ASSERT_GT(descriptor.lane_count, 0) << size;
    EXPECT_TRUE(rebuild_sectors(descriptor).empty());
    for (uint64_t start = begin_offset; start < descriptor.get_parity_offset();
         start += kSectorSize) {
      const uint64_t end =
          std::min(start + (descriptor.lane_count * kSectorSize), descriptor.get_parity_offset());
      std::map<uint64_t, Bytes> expected;
      for (uint64_t offset = start; offset < end; offset += kSectorSize) {
        expected[offset] = copy_bytes(get_sector(offset));
        fill_randomly(get_sector(offset));
      }
      ASSERT_EQ(rebuild_sectors(descriptor), expected) << size;
      for (const auto& [offset, sector] : expected) copy_into(get_sector(offset), sector);
    }
  }
}

TEST_F(GroupParityTest, RebuildsNothingInALaneWithTwoWrongSectors) {
  append_group(2 * kBlockSize);
  const ParityDescriptor descriptor = find_descriptor().value_or(ParityDescriptor());
  fill_randomly(get_sector(0));
  fill_randomly(get_sector(descriptor.lane_count * kSectorSize));
  fill_randomly(get_sector(kSectorSize));
  fill_randomly(get_sector(descriptor.get_parity_offset() + kSectorSize));
  EXPECT_TRUE(rebuild_sectors(descriptor).empty());
}

TEST_F(GroupParityTest, TakesNoFurtherBlockOfAFullRing) {
  append_command(kParityRingSize - kBlockSize - (2 * kRecordAlignment));
  ring.pad_with_parity(1, 0, 0);
  EXPECT_EQ(ring.get_free_bytes(), kBlockSize);
  EXPECT_FALSE(find_descriptor());
}

}  // namespace
}  // namespace pairstore
