// Volumes that have snapshots with the same name and time were snapshotted together. Only one pool
// has a consistent point, so such a group must stay in one pool.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "base/error.h"
#include "protocol/host.pb.h"

namespace pairstore {

// Partitions the volumes of a pool's listing, deleted ones that have snapshots included.
std::vector<std::set<std::string>> group_volumes(const proto::QueryResult& contents);

// Fails with kFailedPrecondition if moving_names has some, but not all, volumes of a group.
Status check_groups_stay_together(const proto::QueryResult& contents,
                                  const std::set<std::string>& moving_names);

}  // namespace pairstore
