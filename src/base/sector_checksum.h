// The checksums of host data. docs/checksums.md describes them.
#pragma once

#include <cstdint>

#include "base/bytes.h"

namespace pairstore {

// The checksum of one sector. The values are stored in journal records.
enum class SectorChecksum : uint8_t {
  // Linear, so it is equal for all sectors or blocks that end with their own CRC32C.
  kCrc32c = 0,
  kXxh3 = 1,  // The low 32 bits of XXH3-64.
};

// Returns the XXH3-64 of sector, without a seed.
uint64_t compute_sector_hash(ByteSpan sector);

// Returns the checksum of a prefix followed by one sector, from the checksum of each, without
// reading either. So one pass over a write yields the checksums of its sectors, its blocks and its
// record. If both are CRC32Cs, the result is the CRC32C of the concatenation.
uint32_t append_sector_crc(uint32_t prefix_crc, uint32_t sector_crc);

// Returns prefix_crc after append_sector_crc() of each sector of data, which has whole sectors.
uint32_t compute_data_checksum(SectorChecksum algorithm, ByteSpan data, uint32_t prefix_crc = 0);

// True if data has expected_checksum with either algorithm, so that a block pointer need not name
// one. This does not weaken a kXxh3 checksum, which is independent of the CRC32C of any other data.
// Only kCrc32c applies unless data has whole sectors.
bool is_checksum_correct(ByteSpan data, uint32_t expected_checksum, uint32_t prefix_crc = 0);

// True if one flipped bit in the last size_bytes of a message changes its CRC32C from expected_crc
// to actual_crc.
bool is_single_bit_error(uint32_t actual_crc, uint32_t expected_crc, uint64_t size_bytes);

// Returns the XOR difference of prefix_crc that changes the result of append_sector_crc() by
// difference.
uint32_t compute_prefix_difference(uint32_t difference);

// Returns the 4 bytes that give data with the CRC32C prefix_crc the CRC32C expected_crc.
uint32_t compute_crc32c_suffix(uint32_t prefix_crc, uint32_t expected_crc);

// True if flipping one bit of sector changes its kXxh3 checksum by the XOR difference. Tries each.
bool is_single_bit_xxh3_error(ByteSpan sector, uint32_t difference);

}  // namespace pairstore
