// Each sector's data follows from the ID of its write and its number, and names both.
#pragma once

#include <array>
#include <cstring>

#include "record_check/load/backend.h"

namespace pairstore::record_check {

// The sectors of a write whose ID has this bit end with 128 to 496 zero bytes.
inline constexpr uint64_t kCompressibleBit = uint64_t{1} << (kClientIdShift - 1);

using SectorWords = std::array<uint64_t, kSectorSize / sizeof(uint64_t)>;

inline SectorWords make_sector(uint64_t write_id, uint64_t sector) {
  if (write_id == 0) return {};
  SectorWords words = {write_id, sector};
  const size_t word_count = (write_id & kCompressibleBit) != 0 ? 2 + write_id % 47 : words.size();
  uint64_t state = write_id * 0x9E3779B97F4A7C15 ^ sector * 0xC2B2AE3D27D4EB4F;
  for (size_t index = 2; index < word_count; ++index) {
    state = state * 6364136223846793005 + 1442695040888963407;
    words[index] = state ^ state >> 32;
  }
  return words;
}

inline void fill_sector(uint8_t* destination, uint64_t write_id, uint64_t sector) {
  std::memcpy(destination, make_sector(write_id, sector).data(), kSectorSize);
}

inline uint64_t decode_sector(const uint8_t* source, uint64_t sector) {
  SectorWords words;
  std::memcpy(words.data(), source, kSectorSize);
  return words == make_sector(words[0], sector) ? words[0] : kCorruptValue;
}

}  // namespace pairstore::record_check
