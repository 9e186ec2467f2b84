#pragma once

#include "io/network.h"
#include "tls/openssl_handle.h"
#include "uring/event_loop.h"

namespace pairstore {

// Returns a stream whose bytes session encrypts and sends through transport.
std::unique_ptr<Stream> create_tls_stream(EventLoop& loop, std::unique_ptr<Stream> transport,
                                          OpenSslHandle<SSL> session,
                                          const Address& server_address);

}  // namespace pairstore
