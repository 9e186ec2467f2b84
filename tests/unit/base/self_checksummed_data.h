#pragma once

#include "base/bytes.h"
#include "base/crc32c.h"
#include "base/types.h"

namespace pairstore {

// Returns sectors that each end with the CRC32C of their other bytes. They differ for each seed,
// but their CRC32C does not.
inline Bytes make_self_checksummed_sectors(size_t sector_count, uint64_t seed) {
  Bytes data(sector_count * kSectorSize);
  for (size_t index = 0; index < sector_count; ++index) {
    const MutableByteSpan sector = std::span(data).subspan(index * kSectorSize, kSectorSize);
    copy_into(sector, view_struct_bytes(seed));
    copy_into(sector.subspan(sizeof(seed)), view_struct_bytes(index));
    const uint32_t crc = compute_crc32c(sector.first(kSectorSize - sizeof(uint32_t)));
    copy_into(sector.last(sizeof(crc)), view_struct_bytes(crc));
  }
  return data;
}

}  // namespace pairstore
