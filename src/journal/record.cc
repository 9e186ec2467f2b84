#include "journal/record.h"

#include "base/crc32c.h"

namespace pairstore {

uint32_t compute_prefix_crc(const RecordHeader& header) {
  return compute_crc32c(view_struct_bytes(header).subspan(sizeof(header.crc)));
}

uint32_t compute_record_crc(const RecordHeader& header, ByteSpan payload, uint32_t prefix_crc) {
  return header.type == RecordType::kPadding ? prefix_crc : compute_crc32c(payload, prefix_crc);
}

}  // namespace pairstore
