// Finds replications and remotes. Only the pools know the replications.
#pragma once

#include "manager/routes/protection_queries.h"
#include "protocol/replication_rules.h"

namespace pairstore {

struct LocatedReplication {
  PoolLocator pool;
  proto::ReplicationState state;
};

struct ReplicationListing {
  std::vector<LocatedReplication> replications;  // By name.
  std::vector<Error> errors;                     // Of the pools that did not answer.
};

// Asks every member pool. An empty name selects all.
Result<ReplicationListing> select_replications(Manager& manager, const std::string& name,
                                               Duration timeout);
// Fails with kNotFound only if every pool has answered.
Result<LocatedReplication> fetch_replication(Manager& manager, const std::string& name,
                                             Duration timeout);
// Fails if two pools have volumes of the replication. A source of release 0.2.0 creates a second
// replica once the first has moved to a pair that its credential lacks.
Status check_single_replica(Manager& manager, const std::string& name, Duration timeout);
Json describe_located_replication(const LocatedReplication& replication);

// Returns the serialized proto::RemoteSite of each remote that has been added, by name.
Result<StoredValues> read_remote_records(Manager& manager, Duration timeout);

}  // namespace pairstore
