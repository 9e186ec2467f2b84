// Self-describing sector contents, which are incompressible by default.
//
// A sector is 64 words. Word 0 is a hash of the pattern's version and of the label. Each other
// word is that hash plus a pseudorandom constant. The label is XORed into words 1 to 3.
// A compressible sector has its redundancy XORed into that hash. Its later words are constant,
// except for kMaxRedundancy - redundancy of them, which have a pseudorandom half.
#pragma once

#include <cstdint>
#include <optional>

#include "base/bytes.h"

namespace pairstore {

struct SectorLabel {
  uint64_t volume_key = 0;  // Random for each volume in each run.
  uint64_t sector = 0;
  uint64_t value = 0;  // Identifies the write. Never 0.

  bool operator==(const SectorLabel&) const = default;
};

inline constexpr uint32_t kMaxRedundancy = 60;

// Fills data, a whole number of sectors, with first_label and the following sector numbers. From a
// redundancy of 1 to kMaxRedundancy, LZ4 compresses a block 1.2 to 12 times.
void fill_sectors(SectorLabel first_label, MutableByteSpan data, uint32_t redundancy = 0);

// Returns nullopt unless every byte of sector_data is as fill_sectors() wrote it, in this
// release or an earlier one.
std::optional<SectorLabel> decode_sector(ByteSpan sector_data);

}  // namespace pairstore
