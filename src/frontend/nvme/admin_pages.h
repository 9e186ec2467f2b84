// The data structures that Identify and Get Log Page return.
#pragma once

#include <set>

#include "frontend/nvme/host_access.h"
#include "frontend/nvme/subsystem.h"

namespace pairstore::nvme {

Bytes encode_controller(const Subsystem& subsystem, uint16_t controller_id, bool is_discovery);
Bytes encode_command_set_limits();
// The result for a null volume, which is all zeros, describes an inactive namespace.
Bytes encode_namespace(const Namespace* volume);
Bytes encode_namespace_identifiers(const Namespace& volume);
Bytes encode_active_namespaces(const NamespaceMap& namespaces, VolumeId after_id);

Bytes encode_changed_namespaces(const std::set<VolumeId>& volume_ids);
Bytes encode_ana_log(const NamespaceMap& namespaces, bool is_optimized, uint64_t change_count);
// Lists on both controllers each pool of the pair whose NQN is known.
Bytes encode_discovery_log(const Subsystem& subsystem);

}  // namespace pairstore::nvme
