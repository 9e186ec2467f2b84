#include "base/sector_checksum.h"

#include <xxhash.h>
// Selects vector instructions at run time. Without it, Debian's build is several times slower.
#if defined(__x86_64__) && __has_include(<xxh_x86dispatch.h>)
#include <xxh_x86dispatch.h>
#endif

#include <array>
#include <bit>
#include <climits>

#include "base/crc32c.h"
#include "base/types.h"

namespace pairstore {
namespace {

constexpr uint32_t kReflectedPolynomial = 0x82F63B78;

constexpr uint32_t shift_by_bit(uint32_t crc) {
  return (crc >> 1U) ^ ((crc & 1U) * kReflectedPolynomial);
}

// Inverts shift_by_bit(), which sets the top bit exactly if it has added the polynomial.
uint32_t unshift_by_bytes(uint32_t crc, size_t byte_count) {
  for (size_t bit = 0; bit < byte_count * CHAR_BIT; ++bit) {
    const uint32_t top_bit = crc >> 31U;
    crc = ((crc ^ (top_bit * kReflectedPolynomial)) << 1U) | top_bit;
  }
  return crc;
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

uint32_t compute_sector_xxh3(ByteSpan sector) {
  return static_cast<uint32_t>(compute_sector_hash(sector));
}

}  // namespace

uint64_t compute_sector_hash(ByteSpan sector) { return XXH3_64bits(sector.data(), sector.size()); }

uint32_t append_sector_crc(uint32_t prefix_crc, uint32_t sector_crc) {
  for (const auto& table : kShiftTables) {
    sector_crc ^= table[prefix_crc % table.size()];
    prefix_crc /= table.size();
  }
  return sector_crc;
}

uint32_t compute_data_checksum(SectorChecksum algorithm, ByteSpan data, uint32_t prefix_crc) {
  if (algorithm == SectorChecksum::kCrc32c) return compute_crc32c(data, prefix_crc);
  for (; !data.empty(); data = data.subspan(kSectorSize)) {
    prefix_crc = append_sector_crc(prefix_crc, compute_sector_xxh3(data.first(kSectorSize)));
  }
  return prefix_crc;
}

bool is_checksum_correct(ByteSpan data, uint32_t expected_checksum, uint32_t prefix_crc) {
  return (data.size() % kSectorSize == 0 &&
          compute_data_checksum(SectorChecksum::kXxh3, data, prefix_crc) == expected_checksum) ||
         compute_crc32c(data, prefix_crc) == expected_checksum;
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

uint32_t compute_prefix_difference(uint32_t difference) {
  return unshift_by_bytes(difference, kSectorSize);
}

uint32_t compute_crc32c_suffix(uint32_t prefix_crc, uint32_t expected_crc) {
  return unshift_by_bytes(~expected_crc, sizeof(uint32_t)) ^ ~prefix_crc;
}

bool is_single_bit_xxh3_error(ByteSpan sector, uint32_t difference) {
  Bytes candidate = copy_bytes(sector);
  const uint32_t expected_checksum = compute_sector_xxh3(candidate) ^ difference;
  for (std::byte& value : candidate) {
    const std::byte original_value = value;
    for (unsigned bit = 0; bit < CHAR_BIT; ++bit) {
      value = original_value ^ (std::byte{1} << bit);
      if (compute_sector_xxh3(candidate) == expected_checksum) return true;
    }
    value = original_value;
  }
  return false;
}

}  // namespace pairstore
