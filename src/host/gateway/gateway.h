#pragma once

#include "host/client/cluster_client.h"
#include "host/gateway/device_attachment.h"

namespace pairstore {

// Both serve until SIGTERM or SIGINT, and must be called before any other thread exists.
Status run_socket_gateway(std::span<const VolumeDescription> volumes,
                          const std::string& socket_path,
                          const std::optional<Address>& metrics_address);
Status run_device_gateway(const VolumeDescription& volume, DeviceAttachment& attachment,
                          const std::optional<Address>& metrics_address);

}  // namespace pairstore
