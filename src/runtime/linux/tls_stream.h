#pragma once

#include "runtime/job_pool.h"
#include "runtime/linux/detached_stream.h"
#include "runtime/linux/event_loop.h"
#include "runtime/tls/openssl_handle.h"

namespace pairstore {

// Returns a stream whose bytes session encrypts and sends through transport. Only a server's
// session needs handshaker.
std::unique_ptr<DetachableStream> create_tls_stream(
    EventLoop& loop, std::unique_ptr<TransportStream> transport, OpenSslHandle<SSL> session,
    const Address& server_address, const std::shared_ptr<JobPool::Queue>& handshaker = nullptr);

// Continues the TLS connection of detached on the paused transport, which has taken its socket and
// its ciphertext. The stream is paused.
std::unique_ptr<DetachableStream> continue_tls_stream(EventLoop& loop,
                                                      std::unique_ptr<TransportStream> transport,
                                                      DetachedStream detached);

}  // namespace pairstore
