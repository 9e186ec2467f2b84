#include "base/crc32c.h"

#include <isa-l/crc.h>

namespace pairstore {

uint32_t compute_crc32c(ByteSpan data, uint32_t prefix_crc) {
  // ISA-L applies neither the initial nor the final inversion.
  auto* input = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(data.data()));
  return ~crc32_iscsi(input, static_cast<int>(data.size()), ~prefix_crc);
}

}  // namespace pairstore
