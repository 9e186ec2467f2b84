// The data structures that Identify and Get Log Page return.
#pragma once

#include <set>

#include "frontend/nvme/host_access.h"

namespace pairstore::nvme {

Bytes encode_controller(const PoolLocator& pool, uint16_t controller_id, bool is_discovery);
Bytes encode_command_set_limits();
// The result for a null volume, which is all zeros, describes an inactive namespace.
Bytes encode_namespace(const Namespace* volume);
Bytes encode_namespace_identifiers(const PoolLocator& pool, VolumeId volume_id);
Bytes encode_active_namespaces(const NamespaceMap& namespaces, VolumeId after_id);

Bytes encode_changed_namespaces(const std::set<VolumeId>& volume_ids);
Bytes encode_ana_log(const NamespaceMap& namespaces, bool is_optimized, uint64_t change_count);
// Lists each pool of pool's pair on both controllers.
Bytes encode_discovery_log(PoolLocator pool);

}  // namespace pairstore::nvme
