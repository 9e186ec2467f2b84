#include <gmock/gmock.h>

#include "journal/journal_ring.h"
#include "unit/base/self_checksummed_data.h"

namespace pairstore {
namespace {

// Has a write of feature level 3 and one of level 4. All of their sectors have one CRC32C.
class EqualCrcTest : public testing::Test {
 public:
  EqualCrcTest() {
    old_write = append_write(get_required_level(Feature::kLogGroups));
    new_write = append_write(get_required_level(Feature::kXxh3Checksums));
  }

  JournalRecord append_write(FeatureLevel level) {
    ring.set_sector_checksum(select_sector_checksum(level));
    return ring.append_record({.length = kBlockSize, .type = RecordType::kWrite},
                              make_self_checksummed_sectors(kSectorsPerBlock, level));
  }

  // Returns the sector's offset.
  uint64_t replace_sector_of_new_write() {
    const uint64_t offset = new_write.payload_offset + kSectorSize;
    copy_into(std::span(memory).subspan(offset), old_write.payload.first(kSectorSize));
    return offset;
  }

  Bytes memory = Bytes(8 * kBlockSize);
  JournalRing ring{memory};
  JournalRecord old_write{};
  JournalRecord new_write{};
};

TEST_F(EqualCrcTest, ThirdLevelKeepsItsRecordFormat) {
  EXPECT_EQ(old_write.header.status, ErrorCode::kOk);
  EXPECT_EQ(old_write.header.crc,
            compute_crc32c(ByteSpan(memory).first(old_write.end.offset).subspan(sizeof(uint32_t))));
}

TEST_F(EqualCrcTest, ScanAcceptsBothAlgorithmsInOneChain) {
  JournalRing scanned_ring(memory);
  EXPECT_TRUE(scanned_ring.extend_chain(memory.size()));
  EXPECT_TRUE(scanned_ring.extend_chain(memory.size()));
  EXPECT_EQ(scanned_ring.get_head(), new_write.end);
  EXPECT_TRUE(scanned_ring.verify_records(0, new_write.end.offset));
  for (const JournalRecord& write : {old_write, new_write}) {
    EXPECT_TRUE(scanned_ring.get_sector_range(write.payload_offset, kSectorsPerBlock)
                    .is_content_correct(write.payload));
  }
}

TEST_F(EqualCrcTest, ScanEndsAtAStaleSector) {
  replace_sector_of_new_write();
  JournalRing scanned_ring(memory);
  EXPECT_TRUE(scanned_ring.extend_chain(memory.size()));
  EXPECT_FALSE(scanned_ring.extend_chain(memory.size()));
}

TEST_F(EqualCrcTest, SpliceWithAStaleSectorIsRefused) {
  replace_sector_of_new_write();
  const Bytes copy =
      copy_bytes(ring.get_contiguous_bytes(old_write.end.offset, new_write.end.offset));
  ring.truncate_suffix(old_write.end);
  EXPECT_FALSE(ring.try_append_copy(copy));
}

TEST_F(EqualCrcTest, StaleSectorOfALiveRecordIsLocated) {
  const uint64_t offset = replace_sector_of_new_write();
  EXPECT_FALSE(ring.get_sector_range(new_write.payload_offset, kSectorsPerBlock)
                   .is_content_correct(new_write.payload));
  EXPECT_FALSE(ring.verify_records(0, new_write.end.offset));
  EXPECT_THAT(ring.get_damage_table().list_nearby_ranges(0, memory.size(), memory.size()),
              testing::ElementsAre(testing::Field(&ChecksummedRange::offset, offset)));
}

}  // namespace
}  // namespace pairstore
