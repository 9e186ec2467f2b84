#include "journal/sector_checksum.h"

#include <array>
#include <bit>
#include <climits>

#include "base/types.h"

namespace pairstore {
namespace {

constexpr uint32_t kReflectedPolynomial = 0x82F63B78;

constexpr uint32_t shift_by_bit(uint32_t crc) {
  return (crc >> 1U) ^ ((crc & 1U) * kReflectedPolynomial);
}

// Returns the CRC register after a sector of zeroes, which is linear in its previous value.
constexpr uint32_t shift_by_sector(uint32_t crc) {
  for (size_t bit = 0; bit < kSectorSize * CHAR_BIT; ++bit) crc = shift_by_bit(crc);
  return crc;
}

// shift_by_sector() of each value of each byte of the register.
constexpr auto kShiftTables = [] {
  std::array<std::array<uint32_t, 256>, sizeof(uint32_t)> tables{};
  for (size_t index = 0; index < tables.size(); ++index) {
    for (uint32_t value = 1; value < tables[index].size(); ++value) {
      const uint32_t top_bit = std::bit_floor(value);
      tables[index][value] = value == top_bit
                                 ? shift_by_sector(value << (index * CHAR_BIT))
                                 : tables[index][top_bit] ^ tables[index][value ^ top_bit];
    }
  }
  return tables;
}();

}  // namespace

uint32_t append_sector_crc(uint32_t prefix_crc, uint32_t sector_crc) {
  for (const auto& table : kShiftTables) {
    sector_crc ^= table[prefix_crc % table.size()];
    prefix_crc /= table.size();
  }
  return sector_crc;
}

bool is_single_bit_error(uint32_t actual_crc, uint32_t expected_crc, uint64_t size_bytes) {
  // The CRC is linear, so the difference depends only on the bit's distance from the end.
  uint32_t difference = 1;
  for (uint64_t distance = 0; distance < size_bytes * CHAR_BIT; ++distance) {
    difference = shift_by_bit(difference);
    if (difference == (actual_crc ^ expected_crc)) return true;
  }
  return false;
}

}  // namespace pairstore
