#pragma once

#include "runtime/linux/event_loop.h"
#include "runtime/network.h"
#include "runtime/tls/openssl_handle.h"

namespace pairstore {

// Returns a stream whose bytes session encrypts and sends through transport.
std::unique_ptr<Stream> create_tls_stream(EventLoop& loop, std::unique_ptr<Stream> transport,
                                          OpenSslHandle<SSL> session,
                                          const Address& server_address);

}  // namespace pairstore
