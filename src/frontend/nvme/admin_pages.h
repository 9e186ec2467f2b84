// The data structures that Identify and Get Log Page return.
#pragma once

#include <set>

#include "frontend/nvme/host_access.h"
#include "frontend/nvme/subsystem.h"

namespace pairstore::nvme {

inline constexpr uint16_t kWarningTemperatureKelvin = 343;  // As the specification recommends.

Bytes encode_controller(const SubsystemName& subsystem, uint16_t controller_id, bool is_discovery,
                        uint32_t max_namespace_count);
Bytes encode_command_set_limits();
// used_bytes is absent on a path that is not optimized.
Bytes encode_namespace(const Namespace& volume, std::optional<uint64_t> used_bytes,
                       bool has_reservations);
Bytes encode_inactive_namespace();
Bytes encode_namespace_identifiers(const Namespace& volume);
Bytes encode_active_namespaces(const NamespaceMap& namespaces, uint32_t after_id);

Bytes encode_error_log(const HostStatistics& statistics);
Bytes encode_health_log(const HostStatistics& statistics, Duration uptime);
Bytes encode_firmware_log();
Bytes encode_changed_namespaces(const std::set<uint32_t>& namespace_ids);
// state is that of the namespaces that are not in standby. has_ids is false for only the groups.
// The log has room for max_namespace_count NSIDs, all of which nvme-cli reads, 4 KiB at a time.
Bytes encode_ana_log(const NamespaceMap& namespaces, size_t max_namespace_count, AnaState state,
                     uint64_t change_count, bool has_ids);
// The NQNs by pool index: that of each pool of the pair if it is known, and those that the host's
// moved volumes need.
using DiscoveredSubsystems = std::set<std::pair<size_t, std::string>>;
DiscoveredSubsystems list_discovered_subsystems(const Subsystem& subsystem,
                                                const std::string& host_nqn);
// Lists each of them on both controllers.
Bytes encode_discovery_log(PoolLocator pool, const DiscoveredSubsystems& subsystems,
                           uint64_t generation, bool requires_tls);

}  // namespace pairstore::nvme
