#include "base/bytes.h"

#include <isa-l/mem_routines.h>

namespace pairstore {

void append_bytes(Bytes& destination, ByteSpan source) {
  destination.insert(destination.end(), source.begin(), source.end());
}

bool is_all_zero(ByteSpan bytes) {
  return isal_zero_detect(const_cast<std::byte*>(bytes.data()), bytes.size()) == 0;
}

}  // namespace pairstore
