#pragma once

#include "host/gateway/device_attachment.h"
#include "host/gateway/volume_claims.h"

namespace pairstore {

struct GatewayOptions {
  std::string socket_path;
  std::optional<Address> metrics_address;
  // That with which the volumes were claimed. It replaces the socket's file.
  SocketRecord earlier_record;
};

// Both serve until SIGTERM or SIGINT, and must be called before any other thread exists.
Status run_socket_gateway(std::span<const ClaimedVolume> volumes, const GatewayOptions& options,
                          const std::function<void()>& on_listening);
Status run_device_gateway(const ClaimedVolume& claimed, const GatewayOptions& options,
                          DeviceAttachment& attachment, const std::function<void()>& on_listening);

}  // namespace pairstore
