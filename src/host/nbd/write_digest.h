#pragma once

#include <array>

#include "base/bytes.h"
#include "base/error.h"
#include "base/sector_checksum.h"
#include "base/types.h"

namespace pairstore::nbd {

// Stands for any write. compute_write_digest() never returns it.
inline constexpr uint64_t kAnyWriteDigest = 0;
// A client has resent its writes within this time of its first write on a new connection.
inline constexpr Duration kResendPeriod = std::chrono::seconds(60);

inline Status make_resend_error() {
  return make_error(ErrorCode::kReservationConflict,
                    "the write repeats one from before the reconnection, and could undo the write "
                    "of another process");
}

// Identifies a repeated write, also in another process. data is empty for a trim or write-zeroes.
inline uint64_t compute_write_digest(uint64_t offset, uint64_t length, ByteSpan data) {
  // A CRC would be equal for all pages that end with their own.
  const std::array fields{offset, length, data.empty() ? 0 : compute_sector_hash(data)};
  const uint64_t digest = compute_sector_hash(std::as_bytes(std::span(fields)));
  return digest == kAnyWriteDigest ? 1 : digest;
}

}  // namespace pairstore::nbd
