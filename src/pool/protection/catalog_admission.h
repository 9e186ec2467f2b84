// The owner's checks of a command that changes the catalog. They precede the command's record and
// any purge for its space, so a replay does not depend on them, and a refusal changes nothing.
#pragma once

#include "pool/state/pool_state.h"

namespace pairstore {

// Fails if the command would fail even after a purge of all deleted volumes, or would put a volume
// into service against a rule for its name, UUID, group, schedules or the pool's limits.
Status check_catalog_command(const PoolState& state, const proto::Command& command);

// Sets result.uuid_holder, if a volume that is in service, or is arriving, has a UUID of query.
void find_uuid_holder(const PoolState& state, const proto::ReplicationQuery::Describe& query,
                      proto::ReplicationQueryResult& result);

}  // namespace pairstore
