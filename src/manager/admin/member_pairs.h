// A node's cluster file can lack the pairs that were added after it, so a command for the whole
// cluster compares it with the membership record, which every pool stores.
#pragma once

#include "base/task.h"
#include "config/cluster_config.h"
#include "protocol/host.pb.h"
#include "runtime/runtime.h"

namespace pairstore {

inline constexpr const char* kMembershipKey = "pairs";
// For a relayed proto::Query. A manager answers it with fetch_membership_replica().
inline constexpr const char* kMembershipSelector = "/membership";

// Returns the pool's manager records without any but the membership.
Task<Result<proto::QueryResult>> fetch_membership_replica(Runtime& runtime, PoolLocator pool,
                                                          Duration timeout);

// Fails with kFailedPrecondition if the newest record of the pools that answer has a pair that
// cluster lacks. Fails with another code if none answers, or unless all do with needs_every_pool.
Task<Status> check_cluster_file_is_complete(Runtime& runtime, const ClusterConfig& cluster,
                                            Duration timeout, bool needs_every_pool = false);

}  // namespace pairstore
