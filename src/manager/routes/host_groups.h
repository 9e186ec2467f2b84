// A host names its group, and a volume the groups to which it is mapped. The pools enforce only the
// mappings of single hosts, which these functions derive. Each is several changes, and a repetition
// of its request completes it.
//
// A change of a group's hosts and one of its volumes each write their own fact before they read the
// other, so of two concurrent ones, at least one sees both.
#pragma once

#include "manager/routes/route.h"

namespace pairstore {

// Unmaps host from the volumes of the group group_name. Needs every pool.
Status unmap_group_volumes(Manager& manager, const ApiRequest& request,
                           const proto::HostRecord& host, const std::string& group_name);
// Maps the volumes of its group to host. Needs every pool.
Status map_group_volumes(Manager& manager, const ApiRequest& request,
                         const proto::HostRecord& host);

}  // namespace pairstore
