#pragma once

#include <array>

#include "base/bytes.h"
#include "base/crc32c.h"

namespace pairstore::nbd {

// Stands for any write. compute_write_digest() never returns it.
inline constexpr uint64_t kAnyWriteDigest = 0;

// Identifies a repeated write, also in another process. data is empty for a trim or write-zeroes.
inline uint64_t compute_write_digest(uint64_t offset, uint64_t length, ByteSpan data) {
  const std::array range{offset, length};
  const uint64_t range_crc = compute_crc32c(std::as_bytes(std::span(range)));
  const uint64_t digest = range_crc << 32 | compute_crc32c(data);
  return digest == kAnyWriteDigest ? 1 : digest;
}

}  // namespace pairstore::nbd
