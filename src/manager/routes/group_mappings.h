// The change of one host's mapping of one volume, as their current groups demand. See
// host_groups.h.
#pragma once

#include "manager/routes/route.h"

namespace pairstore {

// Returns null unless volume is mapped to the host group group_name.
const proto::HostGroupMapping* find_group_mapping(const proto::VolumeInfo& volume,
                                                  const std::string& group_name);
bool has_host_mapping(const proto::VolumeInfo& volume, const std::string& host_name);

// Maps the volume to host if it is mapped to the host's group.
Status grant_group_mapping(Manager& manager, const ApiRequest& request,
                           const std::string& volume_name, const proto::HostRecord& host);
// Unmaps the volume from host, unless it is mapped to the host's group: an unmapping fences the
// host. assumed_group_name replaces that group, for a change that has not been stored yet, unless
// another request has changed the group since host was read.
Status revoke_group_mapping(Manager& manager, const ApiRequest& request,
                            const std::string& volume_name, const proto::HostRecord& host,
                            const std::optional<std::string>& assumed_group_name = std::nullopt);

}  // namespace pairstore
