#pragma once

#include <string>

#include "base/error.h"
#include "protocol/writer_identity.h"

namespace pairstore {

// Two gateways cannot listen on one path in one boot, so an equal identity implies a restart.
struct GatewayIdentity {
  WriterIdentity writer;
  // See PoolClientOptions. The instance names are prefixes, which a volume's name completes.
  std::string instance_name;
  std::string released_instance_name;
  std::string origin;
};

Result<GatewayIdentity> make_gateway_identity(const std::string& socket_path);

// Returns the socket of the gateway that serves a device, given a name such as nbd0.
std::string make_device_socket_path(std::string_view device_name);

// True if writer is another gateway of this boot that has exited and has left no
// device attached. The reconnect guard protects the volume from the clients of its socket.
bool is_abandoned_gateway(const GatewayIdentity& identity, const WriterIdentity& writer);

}  // namespace pairstore
