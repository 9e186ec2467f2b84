#include "ha/recovery/journal_copy.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <functional>

namespace pairstore {
namespace {

constexpr uint64_t kRingCapacity = 16 * kBlockSize;
constexpr uint64_t kGroupOffset = kRingCapacity - (2 * kBlockSize);

// A group whose checkpointed part wraps around the end of the ring.
class PartlyCheckpointedGroupTest : public testing::Test {
 protected:
  PartlyCheckpointedGroupTest() {
    ring_.reset({.offset = kGroupOffset});
    for (const std::byte value : {std::byte{1}, std::byte{2}, std::byte{3}}) {
      ring_.append_record({.epoch = 1, .length = kBlockSize, .type = RecordType::kWrite},
                          Bytes(kBlockSize, value));
    }
    const JournalPosition checkpoint = ring_.get_head();
    ring_.pad_with_parity(/*epoch=*/1, /*durable_offset=*/0, kGroupOffset);
    group_end_offset_ = ring_.get_head().offset;
    ring_.reset(checkpoint);
    disk_ = memory_;
  }

  Task<Status> read_disk(uint64_t offset, MutableByteSpan destination) {
    PAIRSTORE_CHECK((offset % kRingCapacity) + destination.size() <= kRingCapacity);
    copy_into(destination, std::span(disk_).subspan(offset % kRingCapacity, destination.size()));
    co_return Status();
  }

  void damage_sector(uint64_t offset) {
    std::ranges::fill(std::span(disk_).subspan(offset % kRingCapacity, kSectorSize),
                      std::byte{0xff});
  }

  // read_disk() never suspends, so each task completes synchronously.
  bool try_repair_group() {
    const Task<> load = copy_.load_bytes(get_tail_sector_offset(), group_end_offset_);
    return copy_.try_repair_group(copy_.find_parity_descriptor(group_end_offset_).value())
        .take_result();
  }

  [[nodiscard]] uint64_t get_tail_sector_offset() const {
    return align_down(ring_.get_tail().offset, kSectorSize);
  }

  Bytes memory_ = Bytes(kRingCapacity, std::byte{0});
  JournalRing ring_{memory_};
  Bytes disk_;
  uint64_t group_end_offset_ = 0;
  JournalCopy copy_{ring_, std::bind_front(&PartlyCheckpointedGroupTest::read_disk, this),
                    /*max_concurrent_read_count=*/1};
};

TEST_F(PartlyCheckpointedGroupTest, SectorAtTheTailIsRebuiltOnce) {
  const uint64_t offset = get_tail_sector_offset();
  damage_sector(offset);
  ASSERT_TRUE(try_repair_group());
  EXPECT_TRUE(std::ranges::equal(copy_.find_bytes(offset, kSectorSize).value(),
                                 ring_.get_contiguous_bytes(offset, offset + kSectorSize)));
  EXPECT_FALSE(try_repair_group());
}

// Recovery repeats until no group is repaired, so reporting this sector would never end.
TEST_F(PartlyCheckpointedGroupTest, CheckpointedSectorDoesNotCountAsRepaired) {
  damage_sector(kGroupOffset);
  EXPECT_FALSE(try_repair_group());
}

TEST_F(PartlyCheckpointedGroupTest, BytesOfALaterLapPreventTheRepair) {
  damage_sector(get_tail_sector_offset());
  for (uint64_t start = 0; start < kBlockSize; start += kSectorSize) {
    damage_sector(kGroupOffset + start);
  }
  EXPECT_FALSE(try_repair_group());
}

}  // namespace
}  // namespace pairstore
