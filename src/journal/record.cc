#include "journal/record.h"

#include "base/crc32c.h"

namespace pairstore {

uint32_t compute_prefix_crc(const RecordHeader& header) {
  return compute_crc32c(view_struct_bytes(header).subspan(sizeof(header.crc)));
}

uint32_t compute_record_crc(const RecordHeader& header, ByteSpan payload, uint32_t prefix_crc) {
  if (header.type == RecordType::kPadding) return prefix_crc;
  return compute_data_checksum(header.get_sector_checksum(), payload, prefix_crc);
}

}  // namespace pairstore
