#include "base/bytes.h"

#include <isa-l/mem_routines.h>

namespace pairstore {

void append_bytes(Bytes& destination, ByteSpan source) {
  destination.insert(destination.end(), source.begin(), source.end());
}

size_t get_total_size(std::span<const ByteSpan> parts) {
  size_t size = 0;
  for (const ByteSpan part : parts) size += part.size();
  return size;
}

Bytes concatenate_bytes(std::span<const ByteSpan> parts) {
  Bytes bytes;
  for (const ByteSpan part : parts) append_bytes(bytes, part);
  return bytes;
}

bool is_all_zero(ByteSpan bytes) {
  return isal_zero_detect(const_cast<std::byte*>(bytes.data()), bytes.size()) == 0;
}

}  // namespace pairstore
