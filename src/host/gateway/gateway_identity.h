#pragma once

#include <string>

#include "base/error.h"

namespace pairstore {

// Two gateways cannot listen on one path of one machine, so an equal identity implies a restart.
struct GatewayIdentity {
  std::string instance_name;  // The prefix of PoolClientOptions::instance_name.
  std::string origin;         // For PoolClientOptions::origin.
};

Result<GatewayIdentity> make_gateway_identity(const std::string& socket_path);

// Returns the socket of the gateway that serves a device, given a name such as nbd0.
std::string make_device_socket_path(std::string_view device_name);

// True if writer_name is another gateway of this machine that has exited and has left no
// device attached. The reconnect guard protects the volume from the clients of its socket.
bool is_abandoned_gateway(const GatewayIdentity& identity, const std::string& writer_name);

}  // namespace pairstore
