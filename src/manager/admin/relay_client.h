// Reaches the nodes through a manager, for a ClusterConfig that has a token instead of the secret.
#pragma once

#include "base/task.h"
#include "config/cluster_config.h"
#include "protocol/relay.pb.h"
#include "runtime/clock.h"

namespace pairstore {

inline constexpr const char* kRelayedQueriesPath = "/v1/relay/queries";
inline constexpr const char* kRelayedChangesPath = "/v1/relay/changes";
inline constexpr size_t kMaxRelayedCallCount = 256;

inline bool needs_relay(const PoolLocator& pool) { return !pool.cluster->token.empty(); }

proto::RelayedCall make_relayed_call(const PoolLocator& pool, size_t node_index, Duration timeout);

// Returns the result of each of calls, which change nothing, or the error of the manager.
Task<Result<std::vector<proto::RelayedResult>>> relay_queries(
    Clock& clock, const ClusterConfig& cluster, std::vector<proto::RelayedCall> calls);
// Sends call once. Returns the error of the manager or of the node.
Task<Result<proto::RelayedResult>> relay_call(Clock& clock, const ClusterConfig& cluster,
                                              proto::RelayedCall call, bool is_change);

// True if error is that of relay_queries(), and so says nothing about any node.
bool is_relay_error(const Error& error);

}  // namespace pairstore
