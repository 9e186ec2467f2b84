#pragma once

#include "host/nbd/nbd_protocol.h"
#include "protocol/host.pb.h"

namespace pairstore::nbd {

// Returns how much of the range of a kBlockStatus request the reply describes.
uint32_t get_mapped_length(const RequestHeader& request);

// Returns an upper bound of the size of encode_block_status().
size_t get_max_block_status_size(const RequestHeader& request);

// Returns the base:allocation descriptors. map covers get_mapped_length() bytes of request.
Bytes encode_block_status(const RequestHeader& request, const proto::AllocationMap& map);

}  // namespace pairstore::nbd
