#pragma once

#include <deque>
#include <map>

#include "host/client/pool_client.h"

namespace pairstore {

// One host's clients, at most one per pool, because two with one instance name fence each other.
// Each is created by its first use.
class PoolClientSet {
 public:
  PoolClientSet(Runtime& runtime, const ClusterConfig& cluster, PoolClientOptions options)
      : runtime_(runtime), cluster_(cluster), options_(std::move(options)) {}

  PoolClient& get_client(const PoolLocator& pool) { return get_client(pool, options_); }
  // The destination need not be in the cluster file.
  Result<PoolClient*> get_destination_client(const proto::MoveQueryResult::Redirect& redirect);

  // Calls PoolClient::close_session() on every client.
  Task<Status> close_sessions(Duration timeout);

 private:
  PoolClient& get_client(const PoolLocator& pool, const PoolClientOptions& options);
  Result<PoolLocator> resolve_location(const proto::PoolLocation& location);

  Runtime& runtime_;
  const ClusterConfig& cluster_;
  PoolClientOptions options_;
  std::deque<ClusterConfig> unlisted_pools_;  // One for each destination that cluster_ lacks.
  std::map<std::string, std::unique_ptr<PoolClient>> clients_;  // By pool name.
};

proto::PoolLocation make_pool_location(const PoolLocator& pool);

}  // namespace pairstore
