// Linux's NVMe/TCP driver, through /dev/nvme-fabrics and sysfs. Every function blocks.
#pragma once

#include <set>

#include "config/cluster_config.h"

namespace pairstore {

// What this machine states to a target, and how its driver can prove that.
struct NvmeIdentity {
  std::string host_nqn;
  std::string host_id;
  bool has_chap = false;
  bool has_tls = false;
};

// Returns the link that udev creates for a namespace.
inline std::string format_nvme_device_path(const std::string& uuid) {
  return "/dev/disk/by-id/nvme-uuid." + uuid;
}

// Reads /etc/nvme. Also fails if this process cannot use the driver.
Result<NvmeIdentity> load_nvme_identity();

// Creates the path to a subsystem at portal, which is an IP address, unless the driver has it.
// Fails if the path is not live afterwards. The driver reconnects a created path without limit.
// It uses TLS if the driver has it and tlshd runs.
Status connect_nvme_path(const NvmeIdentity& identity, const ClusterConfig& host_config,
                         const std::string& subsystem_nqn, const Address& portal);

// Returns the NQNs of the subsystems to which the driver has a path through portal.
std::set<std::string> list_connected_subsystems(const Address& portal);
// Blocks. The driver shuts the path's controller down in order, if it can reach it. Skips a
// reconnecting path that the kernel still considers accessible, so call it again later.
Status disconnect_nvme_path(const std::string& subsystem_nqn, const Address& portal);

}  // namespace pairstore
