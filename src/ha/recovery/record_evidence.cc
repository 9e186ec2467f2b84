#include "ha/recovery/record_evidence.h"

#include <climits>
#include <cstddef>

#include "base/sector_checksum.h"
#include "protocol/host_protocol.h"
#include "runtime/condition.h"

namespace pairstore {
namespace {

constexpr size_t kSearchedSectorsPerYield = 16;     // About 2 ms.
constexpr uint64_t kMaxVerifiedPayloadSize = kMiB;  // Exceeds the largest command.

bool is_consistent_write_header(const RecordHeader& header) {
  return header.has_sectors() && header.length > 0 && header.length <= kMaxTransferSize &&
         header.volume_id != 0 && header.volume_offset % kSectorSize == 0 &&
         header.volume_offset < kMaxVolumeSize && header.get_allocation_bytes() % kBlockSize == 0 &&
         header.get_allocation_bytes() <= header.length + (2 * kBlockSize) &&
         std::to_underlying(header.status) == std::to_underlying(header.get_sector_checksum());
}

Task<bool> is_genuine_header(JournalCopy& copy, RecordHeader header, uint64_t offset) {
  if (header.type == RecordType::kWrite) co_return is_consistent_write_header(header);
  if (header.type != RecordType::kCommand) co_return header.crc == compute_prefix_crc(header);
  if (header.length > kMaxVerifiedPayloadSize) co_return false;
  const uint64_t end_offset = get_record_end(header, offset).offset;
  co_await copy.load_bytes(offset, end_offset, end_offset);
  co_return copy.compute_crc(header, offset) == header.crc;
}

}  // namespace

Task<bool> is_host_data_header(JournalCopy& copy, RecordHeader header, uint64_t offset,
                               JournalPosition head) {
  if (offset == head.offset && header.previous_crc == head.crc) co_return false;
  bool is_genuine = co_await is_genuine_header(copy, header, offset);
  if (!is_genuine && offset == head.offset) {
    header.previous_crc = static_cast<uint32_t>(head.crc);  // It may be the damaged field.
    is_genuine = co_await is_genuine_header(copy, header, offset);
  }
  co_return !is_genuine;
}

bool has_flipped_bit(const JournalCopy& copy, const JournalPosition& head, Epoch min_epoch) {
  const std::optional<RecordHeader> header = copy.find_header(head.offset);
  if (!header) return false;
  for (size_t bit = 0; bit < sizeof(RecordHeader) * CHAR_BIT; ++bit) {
    auto bytes = std::bit_cast<std::array<std::byte, sizeof(RecordHeader)>>(*header);
    bytes[bit / CHAR_BIT] ^= std::byte{1} << (bit % CHAR_BIT);
    const auto corrected = std::bit_cast<RecordHeader>(bytes);
    if (is_successor(corrected, head) && corrected.epoch >= min_epoch &&
        copy.compute_crc(corrected, head.offset) == corrected.crc) {
      return true;
    }
  }
  return false;
}

std::optional<RecordHeader> find_next_write_header(const JournalCopy& copy,
                                                   const JournalPosition& head) {
  const std::optional<RecordHeader> header = copy.find_header(head.offset);
  if (!header || !is_successor(*header, head) || !is_consistent_write_header(*header) ||
      !has_valid_header_checksum(*header) || has_flipped_bit(copy, head, head.epoch)) {
    return std::nullopt;
  }
  return header;
}

Task<bool> has_flipped_payload_bit(Clock& clock, const JournalCopy& copy, RecordHeader header,
                                   uint64_t offset) {
  const std::optional<uint32_t> crc = copy.compute_crc(header, offset);
  if (!crc) co_return false;
  if (header.get_sector_checksum() == SectorChecksum::kCrc32c) {
    co_return is_single_bit_error(*crc, header.crc, header.get_payload_size());
  }
  uint32_t difference = *crc ^ header.crc;
  const uint64_t end_offset = get_record_end(header, offset).offset;
  for (size_t sector_count = 1; sector_count <= header.length / kSectorSize; ++sector_count) {
    const auto sector = copy.find_bytes(end_offset - (sector_count * kSectorSize), kSectorSize);
    if (sector && is_single_bit_xxh3_error(*sector, difference)) co_return true;
    difference = compute_prefix_difference(difference);
    if (sector_count % kSearchedSectorsPerYield == 0) co_await yield_to_event_loop(clock);
  }
  co_return false;
}

}  // namespace pairstore
