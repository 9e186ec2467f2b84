#pragma once

#include <cstdint>

#include "base/bytes.h"

namespace pairstore {

// Returns the CRC32C of data. To checksum a concatenation, pass the prefix's CRC as prefix_crc.
uint32_t compute_crc32c(ByteSpan data, uint32_t prefix_crc = 0);

}  // namespace pairstore
