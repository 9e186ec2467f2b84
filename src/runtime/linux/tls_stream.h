#pragma once

#include "runtime/linux/detached_stream.h"
#include "runtime/linux/event_loop.h"

namespace pairstore {

// Returns a stream whose bytes session encrypts and sends through transport.
std::unique_ptr<DetachableStream> create_tls_stream(EventLoop& loop,
                                                    std::unique_ptr<DetachableStream> transport,
                                                    OpenSslHandle<SSL> session,
                                                    const Address& server_address);

// The same for an established session and a paused transport. The stream is paused, and plaintext
// is its first input.
std::unique_ptr<DetachableStream> continue_tls_stream(EventLoop& loop,
                                                      std::unique_ptr<DetachableStream> transport,
                                                      OpenSslHandle<SSL> session,
                                                      const Address& server_address,
                                                      ByteSpan plaintext);

}  // namespace pairstore
