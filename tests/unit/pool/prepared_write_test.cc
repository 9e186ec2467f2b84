#include <gtest/gtest.h>

#include <random>

#include "journal/journal_ring.h"
#include "pool/requests/write_preparer.h"

namespace pairstore {
namespace {

class PreparedWriteTest : public testing::Test {
 protected:
  static constexpr VolumeId kVolumeId = 5;

  PreparedWriteTest() {
    parameters_.key.emplace();
    std::ranges::generate(*parameters_.key, std::ref(random_));
  }

  RequestPayload prepare_write(uint64_t offset, uint32_t length) {
    plaintext_.resize(length);
    std::ranges::generate(plaintext_, [this] { return static_cast<std::byte>(random_()); });
    preparer_.set_parameters(std::make_shared<WriteParameters>(parameters_));
    return preparer_.prepare_payload(
        {.offset = offset, .length = length, .volume_id = kVolumeId, .opcode = HostOpcode::kWrite},
        plaintext_);
  }

  std::mt19937 random_{1};  // NOLINT(*-msc51-cpp,*-msc32-c,*-random-generator-seed)
  WriteParameters parameters_{.epoch = 3};
  WritePreparer preparer_;
  Bytes plaintext_;
};

TEST_F(PreparedWriteTest, GivesTheRecordThatTheLoopWouldWrite) {
  BlockCipher cipher(parameters_.key);
  for (const SectorChecksum algorithm : {SectorChecksum::kCrc32c, SectorChecksum::kXxh3}) {
    parameters_.algorithm = algorithm;
    for (const auto& [offset, length] :
         {std::pair(0U, 8192U), {512, 512}, {3584, 1024}, {1536, 12288}, {4096, 256 * 1024}}) {
      const RequestPayload payload = prepare_write(offset, length);
      const PreparedWrite& prepared = payload.get_prepared_write().value();
      const RecordHeader header{.length = length, .type = RecordType::kWrite};
      std::array<Bytes, 2> memories{Bytes(kMiB), Bytes(kMiB)};
      JournalRing expected_ring(memories[0]);
      JournalRing actual_ring(memories[1]);
      expected_ring.set_sector_checksum(algorithm);
      actual_ring.set_sector_checksum(algorithm);
      const JournalRecord record = expected_ring.append_record(header, [&](MutableByteSpan bytes) {
        cipher.encrypt_sectors(kVolumeId, offset, plaintext_, bytes);
      });
      actual_ring.append_record(
          header, [&](MutableByteSpan bytes) { copy_into(bytes, prepared.get_ciphertext()); },
          prepared.get_sector_checksums());
      EXPECT_TRUE(memories[0] == memories[1]);
      EXPECT_EQ(actual_ring.get_sector_range(record.payload_offset, length / kSectorSize).crc,
                expected_ring.get_sector_range(record.payload_offset, length / kSectorSize).crc);
      EXPECT_TRUE(prepared.decrypt_data(cipher, offset) == plaintext_);
    }
  }
}

TEST_F(PreparedWriteTest, UsesThePublishedLineage) {
  parameters_.lineage_ids[kVolumeId] = 2;
  const RequestPayload payload = prepare_write(0, kBlockSize);
  Bytes expected(kBlockSize);
  BlockCipher(parameters_.key).encrypt_sectors(2, 0, plaintext_, expected);
  EXPECT_TRUE(std::ranges::equal(payload.get_bytes(), expected));
  EXPECT_EQ(payload.get_prepared_write().value().get_format().lineage_id, 2);
}

TEST_F(PreparedWriteTest, DetectsDamageWhileItWaits) {
  RequestPayload payload = prepare_write(0, 2 * kBlockSize);
  payload.retain();
  EXPECT_TRUE(payload.is_intact());
  const_cast<std::byte&>(payload.get_bytes().back()) ^= std::byte{1};
  EXPECT_FALSE(payload.is_intact());
}

TEST_F(PreparedWriteTest, CopiesWhatThePoolWillRefuse) {
  for (const auto& [offset, length] :
       {std::pair(uint64_t{1}, 512U), {0, 100}, {0, 0}, {UINT64_MAX - 511, 1024}}) {
    const RequestPayload payload = prepare_write(offset, length);
    EXPECT_FALSE(payload.get_prepared_write());
    EXPECT_TRUE(std::ranges::equal(payload.get_bytes(), plaintext_));
  }
}

}  // namespace
}  // namespace pairstore
