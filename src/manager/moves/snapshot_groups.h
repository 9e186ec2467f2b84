// The snapshots of one command are a group. Only one pool has a consistent point, so their volumes
// must stay in one pool. Below feature level 3 a pool does not record groups, and snapshots with
// one name and time are a possible group. A volume group and a schedule count as recorded groups.
#pragma once

#include <set>

#include "host/client/pool_client.h"

namespace pairstore {

using NameSet = std::set<std::string>;

enum class GroupScope : uint8_t { kRecorded, kRecordedOrPossible };

// Partitions the volumes of a pool's listing, deleted ones that have snapshots included.
std::vector<NameSet> group_volumes(const proto::QueryResult& contents, GroupScope scope);
// Returns names and the other volumes of their partitions.
NameSet add_group_members(const proto::QueryResult& contents, NameSet names, GroupScope scope);

// Fails with kFailedPrecondition if a move of moving_names would split a recorded group. Returns a
// warning if it would split a possible group, and otherwise an empty string.
Task<Result<std::string>> check_groups_of_volumes(PoolClient& source, NameSet moving_names);
// The same without the warning. Lists the pool only if items lack a member of one of their groups.
Task<Status> check_groups_of_items(PoolClient& source, NameSet moving_names,
                                   std::span<const proto::MoveItem> items);

}  // namespace pairstore
