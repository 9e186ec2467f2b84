#pragma once

#include <span>
#include <string>

#include "base/error.h"
#include "host/client/pool_client.h"
#include "protocol/writer_identity.h"
#include "runtime/linux/file_descriptor.h"

namespace pairstore {

// Two gateways of one mount namespace cannot listen on one path, so a writer with an equal identity
// counts as a restart.
struct GatewayIdentity {
  WriterIdentity writer;
  // See PoolClientOptions. The instance names are prefixes, which a volume's name completes.
  std::string instance_name;
  std::string released_instance_name;
  std::string origin;
};

Result<GatewayIdentity> make_gateway_identity(const std::string& socket_path);

// Returns the options of a session that fences those of earlier gateways with this identity.
PoolClientOptions make_fencing_options(const GatewayIdentity& identity,
                                       std::string_view volume_name);

// Returns the socket of the gateway that serves a device, given a name such as nbd0.
std::string make_device_socket_path(std::string_view device_name);

enum class GatewayPresence : uint8_t {
  kPresent,  // It runs, has left a device attached, or is not a gateway of this boot.
  kExited,   // Its socket refuses connections.
  // Its socket has been removed, is in another mount namespace, or now serves other volumes.
  kUnknown,
};

// Makes probe_gateway() report this gateway as present until the result is closed. A starting
// gateway claims its volumes before it listens, and would otherwise be taken for one that has
// exited. volume_names are those that it may write.
[[nodiscard]] FileDescriptor announce_gateway(const GatewayIdentity& identity,
                                              std::span<const std::string> volume_names);
// True if a process, which may be paused, holds the result of announce_gateway() for this path.
bool is_gateway_announced(const GatewayIdentity& identity);

// Excludes other gateways that start on this socket path until the result is closed. They have one
// identity, so each would fence the other as its predecessor.
Result<FileDescriptor> lock_gateway_start(const GatewayIdentity& identity);

// True if writer has the machine, boot and socket path of identity.
bool is_same_gateway(const GatewayIdentity& identity, const WriterIdentity& writer);
GatewayPresence probe_gateway(const GatewayIdentity& identity, const WriterIdentity& writer,
                              std::string_view volume_name);

}  // namespace pairstore
