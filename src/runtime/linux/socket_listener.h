#pragma once

#include "runtime/linux/detached_stream.h"
#include "runtime/linux/event_loop.h"
#include "runtime/linux/socket_sampler.h"
#include "runtime/network.h"

namespace pairstore {

// Blocks while a host name resolves, and listens on each of its addresses that this machine
// has. A Unix socket gets mode 0600, replaces a stale socket file, and is removed with the
// Listener.
Result<std::unique_ptr<Listener>> listen_on_socket(
    EventLoop& loop, SocketSampler& sampler, const Address& address,
    Callback<std::unique_ptr<TransportStream>> on_accept);

// Fails if this machine has none of the IP addresses of address, whose port may be in use. Blocks.
Status check_local_address(const Address& address);

}  // namespace pairstore
