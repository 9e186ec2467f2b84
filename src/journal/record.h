// The journal's record format. docs/formats/journal.md describes it.
#pragma once

#include <utility>

#include "base/bytes.h"
#include "base/sector_checksum.h"
#include "base/types.h"
#include "pairstore/error.h"
#include "protocol/feature_level.h"

namespace pairstore {

inline constexpr uint64_t kRecordAlignment = 64;

enum class RecordType : uint8_t {
  kPadding = 1,   // Skips to a block boundary or to the ring's end. The payload is undefined.
  kBoundary = 2,  // Ends the records of one checkpoint.
  kWrite = 3,     // The payload is the data.
  kZero = 4,
  kCommand = 5,        // The payload is a proto::JournalCommand.
  kRefusal = 6,        // A request failed with status. Its duplicates must fail too.
  kCommandResult = 7,  // status is the owner's result of the preceding kCommand.
};

// Returns the feature level that a pool needs before its owner writes a record of this type.
constexpr FeatureLevel get_required_feature_level(RecordType type) {
  return type == RecordType::kCommandResult ? get_required_level(Feature::kResultRecords)
                                            : kFirstFeatureLevel;
}

// Returns the algorithm for the host data that the owner of a pool at this level writes.
constexpr SectorChecksum select_sector_checksum(FeatureLevel level) {
  return supports_feature(level, Feature::kXxh3Checksums) ? SectorChecksum::kXxh3
                                                          : SectorChecksum::kCrc32c;
}

// The status of a write whose data an accepted data loss has discarded. Needs feature level 4.
inline constexpr uint8_t kLostWriteStatus = 2;

// The bits of allocation_bytes that a write needs. A write with XXH3 checksums stores a checksum of
// its header in the other 24.
inline constexpr uint32_t kWriteAllocationMask = kMiB - kBlockSize;

struct RecordHeader {
  // CRC32C of the rest of the header, continued over the payload with get_sector_checksum(). It
  // omits the payload of kPadding.
  uint32_t crc;
  uint32_t previous_crc;
  Lsn lsn;
  Epoch epoch;
  ClientId client_id;  // 0 if the record is not a host's request.
  uint64_t sequence_number;
  uint64_t volume_offset;
  uint32_t length;  // Of the zeroed range for kZero, otherwise of the payload.
  VolumeId volume_id;
  // Pool space reserved for the record until it is checkpointed. In an appended record, this field
  // can also hold the header checksum, so read it with get_allocation_bytes().
  uint32_t allocation_bytes;
  uint16_t unanswered_count;  // sequence_number minus the client's first unanswered one.
  RecordType type;
  ErrorCode status;  // A write has no status, and stores its SectorChecksum here.

  [[nodiscard]] bool is_lost_write() const {
    return type == RecordType::kWrite && std::to_underlying(status) == kLostWriteStatus;
  }
  [[nodiscard]] bool has_sectors() const {
    return type == RecordType::kWrite && length % kSectorSize == 0 && !is_lost_write();
  }
  [[nodiscard]] SectorChecksum get_sector_checksum() const {
    return has_sectors() && std::to_underlying(status) == std::to_underlying(SectorChecksum::kXxh3)
               ? SectorChecksum::kXxh3
               : SectorChecksum::kCrc32c;
  }
  void set_sector_checksum(SectorChecksum algorithm) {
    status = static_cast<ErrorCode>(std::to_underlying(algorithm));
  }
  [[nodiscard]] uint32_t get_allocation_bytes() const {
    const bool has_header_checksum =
        is_lost_write() || get_sector_checksum() == SectorChecksum::kXxh3;
    return has_header_checksum ? allocation_bytes & kWriteAllocationMask : allocation_bytes;
  }
  [[nodiscard]] uint32_t get_payload_size() const { return type == RecordType::kZero ? 0 : length; }
  // For padding that ends a group: the end of the last group that was durable by then. Otherwise 0.
  [[nodiscard]] uint64_t get_durable_offset() const {
    return type == RecordType::kPadding ? volume_offset : 0;
  }
};
static_assert(FixedLayout<RecordHeader> && sizeof(RecordHeader) == kRecordAlignment);

constexpr uint64_t get_record_size(uint64_t payload_size) {
  return sizeof(RecordHeader) + align_up(payload_size, kRecordAlignment);
}

// The end of a record, which identifies the whole chain up to it. The default is the start of a new
// pool's journal. Of two chains, the one with the greater end is the newer.
struct JournalPosition {
  Epoch epoch = 0;
  Lsn lsn = 0;
  uint64_t offset = 0;  // Bytes journaled since the pool was created.
  uint64_t crc = 0;

  auto operator<=>(const JournalPosition&) const = default;
};
static_assert(FixedLayout<JournalPosition> && sizeof(JournalPosition) == 32);

// Returns the CRC of the part of the header that the record's CRC covers.
uint32_t compute_prefix_crc(const RecordHeader& header);
uint32_t compute_record_crc(const RecordHeader& header, ByteSpan payload, uint32_t prefix_crc);

// Does nothing unless header is that of a write with XXH3 checksums. Covers every field but crc.
void store_header_checksum(RecordHeader& header);
// True if header has a checksum of its own, and matches it.
bool has_valid_header_checksum(const RecordHeader& header);

// Returns an intact record that replaces the write of header, which has sectors, with a lost write.
// It has the same CRC, so the later records still link to it.
Bytes make_lost_write(RecordHeader header);

// True if header links to the record that ends at position. Does not verify header.crc.
inline bool is_successor(const RecordHeader& header, const JournalPosition& position) {
  return header.lsn == position.lsn + 1 && header.previous_crc == position.crc &&
         header.epoch >= position.epoch;
}

inline JournalPosition get_record_end(const RecordHeader& header, uint64_t header_offset) {
  return {.epoch = header.epoch,
          .lsn = header.lsn,
          .offset = header_offset + get_record_size(header.get_payload_size()),
          .crc = header.crc};
}

// A record in a JournalRing. payload is valid until the record is truncated.
struct JournalRecord {
  RecordHeader header;
  ByteSpan payload;
  uint64_t payload_offset;
  JournalPosition end;
};

}  // namespace pairstore
