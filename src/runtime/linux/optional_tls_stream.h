#pragma once

#include "runtime/linux/tls_stream.h"

namespace pairstore {

// Returns the server's stream for an accepted connection. With TlsOptions::find_pre_shared_key, it
// is plaintext unless the client's first byte begins a TLS handshake, and its user must not send
// before it has received.
std::unique_ptr<DetachableStream> accept_tls_stream(
    EventLoop& loop, std::unique_ptr<TransportStream> transport,
    const std::shared_ptr<SSL_CTX>& context, const Address& server_address,
    const std::shared_ptr<JobPool::Queue>& handshaker);

}  // namespace pairstore
