#include "journal/journal_ring.h"

#include <gtest/gtest.h>

#include <limits>

#include "base/crc32c.h"

namespace pairstore {
namespace {

constexpr uint64_t kCapacity = 8 * kBlockSize;
constexpr uint64_t kAllBytes = std::numeric_limits<uint64_t>::max();

class JournalRingTest : public testing::Test {
 public:
  JournalRecord append_write(uint32_t length, uint8_t fill = 1, Epoch epoch = 1) {
    const Bytes payload(length, std::byte{fill});
    return ring.append_record({.epoch = epoch, .length = length, .type = RecordType::kWrite},
                              payload);
  }

  // Returns the end of the chain that a restarted controller would find after position.
  JournalPosition recover_head(const JournalPosition& position = {}) {
    JournalRing recovered(memory);
    recovered.reset(position);
    while (recovered.extend_chain(kAllBytes)) {
    }
    return recovered.get_head();
  }

  Bytes memory = Bytes(kCapacity);
  JournalRing ring{memory};
};

TEST(Crc32cTest, MatchesTheStandardCheckValueInPieces) {
  EXPECT_EQ(compute_crc32c(view_as_bytes("6789"), compute_crc32c(view_as_bytes("12345"))),
            0xE3069283U);
}

TEST_F(JournalRingTest, EmptyMemoryHasNoRecords) { EXPECT_EQ(recover_head(), JournalPosition()); }

TEST_F(JournalRingTest, RecoversEveryAppendedRecord) {
  append_write(512);
  append_write(4096);
  EXPECT_EQ(recover_head(), ring.get_head());
  EXPECT_EQ(ring.get_head().lsn, 2);
}

TEST_F(JournalRingTest, TornPayloadEndsTheChain) {
  const JournalRecord first = append_write(512);
  const JournalRecord second = append_write(4096);
  append_write(512);
  memory[second.payload_offset + 4095] ^= std::byte{1};
  EXPECT_EQ(recover_head(), first.end);
}

TEST_F(JournalRingTest, DamageToAnyHeaderByteEndsTheChain) {
  const JournalRecord first = append_write(512);
  append_write(512);
  for (size_t index = 0; index < sizeof(RecordHeader); ++index) {
    memory[first.end.offset + index] ^= std::byte{0x80};
    EXPECT_EQ(recover_head(), first.end) << "header byte " << index;
    memory[first.end.offset + index] ^= std::byte{0x80};
  }
}

TEST_F(JournalRingTest, RecordsOfAnEarlierLapAreNotRecovered) {
  for (int count = 0; count < 20; ++count) {
    ring.truncate_prefix(ring.get_head());
    append_write(kBlockSize - sizeof(RecordHeader));
    EXPECT_EQ(recover_head(ring.get_tail()), ring.get_head());
  }
}

TEST_F(JournalRingTest, SuccessorOfAReplacedRecordIsNotRecovered) {
  const JournalRecord first = append_write(512);
  const JournalRecord abandoned = append_write(512);
  append_write(512);
  ring.truncate_suffix(first.end);
  const JournalRecord replacement = append_write(512, 2);
  EXPECT_EQ(recover_head(), replacement.end);
  append_write(512);
  EXPECT_TRUE(ring.contains(replacement.end));
  EXPECT_FALSE(ring.contains(abandoned.end));
}

TEST_F(JournalRingTest, RecordThatWouldWrapStartsTheNextLap) {
  append_write(7 * kBlockSize);
  ring.truncate_prefix(ring.get_head());
  const JournalRecord record = append_write(kBlockSize);
  EXPECT_EQ(record.payload_offset, kCapacity + sizeof(RecordHeader));
  EXPECT_EQ(record.header.lsn, 3);
  EXPECT_EQ(recover_head(ring.get_tail()), record.end);
}

TEST_F(JournalRingTest, HeadStopsBeforeTheBlockOfTheTail) {
  ring.truncate_prefix(append_write(512).end);
  EXPECT_EQ(ring.get_head().offset + ring.get_free_bytes(), kCapacity);
  EXPECT_FALSE(ring.store_bytes(kCapacity - 63, Bytes(64)));
  EXPECT_FALSE(ring.store_bytes(0, Bytes(64)));
}

TEST_F(JournalRingTest, CopyAcceptsARecordOnlyWhenItsLastByteHasArrived) {
  const JournalRecord record = append_write(512);
  Bytes copy_memory(kCapacity);
  JournalRing copy(copy_memory);
  for (uint64_t offset = 0; offset < record.end.offset; ++offset) {
    ASSERT_EQ(copy.extend_chain(offset).error(), ChainEnd::kIncomplete);
    ASSERT_TRUE(copy.store_bytes(offset, ring.get_contiguous_bytes(offset, offset + 1)));
  }
  EXPECT_TRUE(copy.extend_chain(record.end.offset).has_value());
  EXPECT_EQ(copy.get_head(), record.end);
}

}  // namespace
}  // namespace pairstore
