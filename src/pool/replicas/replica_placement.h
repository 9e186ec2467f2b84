// Whether a pool takes new replicas. These rules depend on the pool's pair, so the owner applies
// them before a command is journaled, and no replay does.
#pragma once

#include "config/cluster_config.h"
#include "pool/state/pool_state.h"

namespace pairstore {

// Completes the result of a describe query of the remote with credential_id.
void add_replica_placement(const PoolState& state, const PoolLocator& pool,
                           CredentialId credential_id,
                           const proto::ReplicationQuery::Describe& query,
                           proto::MoveQueryResult& result);

// Fails if command begins a replica that the pool refuses, or a recovery point that would take the
// volume IDs that the pool keeps for other commands.
Status check_replica_admission(const PoolState& state, const PoolLocator& pool,
                               CredentialId credential_id, const proto::Command& command);

}  // namespace pairstore
