// Validation of transmission requests and encoding of their replies.
#pragma once

#include "host/nbd/nbd_protocol.h"
#include "host/nbd/negotiation.h"
#include "runtime/network.h"

namespace pairstore::nbd {

Status validate_request(const RequestHeader& request, const NegotiatedExport& negotiated);

// result holds the data of kRead or the descriptors of kBlockStatus, and is otherwise empty.
void send_reply(Stream& stream, const RequestHeader& request, const NegotiatedExport& negotiated,
                const Result<ByteSpan>& result);
// If both contexts were negotiated, this precedes the reply, which describes the allocation.
void send_dirty_bitmap_chunk(Stream& stream, const RequestHeader& request, ByteSpan descriptors);

}  // namespace pairstore::nbd
