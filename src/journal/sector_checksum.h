#pragma once

#include <cstdint>

namespace pairstore {

// Returns the CRC32C of a prefix followed by one sector, from the CRC32C of each, without reading
// either. So one pass over a write yields the checksums of its sectors, its blocks and its record.
uint32_t append_sector_crc(uint32_t prefix_crc, uint32_t sector_crc);

// True if one flipped bit in the last size_bytes of a message changes its CRC32C from expected_crc
// to actual_crc.
bool is_single_bit_error(uint32_t actual_crc, uint32_t expected_crc, uint64_t size_bytes);

}  // namespace pairstore
