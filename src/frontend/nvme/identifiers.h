// The names under which hosts see pools and volumes. Both controllers derive the same ones.
#pragma once

#include "config/cluster_config.h"

namespace pairstore::nvme {

inline constexpr std::string_view kDiscoveryNqn = "nqn.2014-08.org.nvmexpress.discovery";

using Uuid = std::array<uint8_t, 16>;

std::vector<Address> list_target_addresses(const PoolLocator& pool);
std::string get_subsystem_nqn(const PoolLocator& pool);
// volume_id 0 gives the UUID of the subsystem.
Uuid get_namespace_uuid(const PoolLocator& pool, VolumeId volume_id);
std::string format_uuid(const Uuid& uuid);

}  // namespace pairstore::nvme
