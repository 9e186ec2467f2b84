#include "journal/record.h"

#include "base/crc32c.h"
#include "base/error.h"

namespace pairstore {

uint32_t compute_prefix_crc(const RecordHeader& header) {
  return compute_crc32c(view_struct_bytes(header).subspan(sizeof(header.crc)));
}

uint32_t compute_record_crc(const RecordHeader& header, ByteSpan payload, uint32_t prefix_crc) {
  if (header.type == RecordType::kPadding) return prefix_crc;
  return compute_data_checksum(header.get_sector_checksum(), payload, prefix_crc);
}

void store_header_checksum(RecordHeader& header) {
  if (header.get_sector_checksum() != SectorChecksum::kXxh3) return;
  PAIRSTORE_CHECK(header.allocation_bytes == header.get_allocation_bytes());
  header.allocation_bytes |= compute_prefix_crc(header) & ~kWriteAllocationMask;
}

bool has_valid_header_checksum(const RecordHeader& header) {
  if (header.get_sector_checksum() != SectorChecksum::kXxh3) return false;
  RecordHeader expected = header;
  expected.allocation_bytes = header.get_allocation_bytes();
  store_header_checksum(expected);
  return expected.allocation_bytes == header.allocation_bytes;
}

Bytes make_lost_write(RecordHeader header) {
  header.status = static_cast<ErrorCode>(kLostWriteStatus);
  Bytes record(get_record_size(header.length), std::byte{0});
  copy_into(record, view_struct_bytes(header));
  const MutableByteSpan payload = std::span(record).subspan(sizeof(header));
  // XORing the first word of the last sector is equivalent to XORing the CRC of all before it.
  const uint32_t correction = compute_prefix_difference(
      compute_record_crc(header, payload, compute_prefix_crc(header)) ^ header.crc);
  copy_into(payload.last(kSectorSize), view_struct_bytes(correction));
  return record;
}

}  // namespace pairstore
