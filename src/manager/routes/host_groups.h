// A host names its group, and a volume the groups to which it is mapped. The pools enforce only the
// mappings of single hosts, which these functions derive. Each is several changes, and a repetition
// of its request completes it.
//
// A request changes its host or volume, then fences the pools, and then reads the mappings. Each
// change of a mapping is derived from the groups that its pool reports, and is refused after a
// fence. So a concurrent request's change either follows the new groups, or is among the mappings
// read.
#pragma once

#include "manager/routes/route.h"

namespace pairstore {

// Unmaps host from the volumes of its group that the group next_group_name lacks. Reports a pool
// that does not answer, after it has unmapped the volumes of all others.
Status begin_group_change(Manager& manager, const ApiRequest& request,
                          const proto::HostRecord& host, const std::string& next_group_name);
// Call once every pool has the record host. Unmaps it from the volumes that only the group
// former_group_name has, and maps those of its own group. Needs every pool.
// With keeps_mappings, the host's existing mappings and their options remain.
Status finish_group_change(Manager& manager, const ApiRequest& request,
                           const proto::HostRecord& host, const std::string& former_group_name,
                           bool keeps_mappings);

}  // namespace pairstore
