#pragma once

#include "base/sector_checksum.h"
#include "protocol/writer_identity.h"

namespace pairstore {

// The value of proto::LastWrites.writer_digest. It is equal for the successive gateways of one
// socket and boot.
inline uint64_t compute_writer_digest(const WriterIdentity& writer) {
  return writer.boot_id ^ compute_sector_hash(view_as_bytes(writer.socket_path));
}

}  // namespace pairstore
