#pragma once

#include <deque>
#include <map>

#include "host/client/pool_client.h"

namespace pairstore {

// One host's clients, at most one per pool, because two with one instance name fence each other.
// Each is created by its first use, and replaced by the first use after a data loss.
class PoolClientSet {
 public:
  PoolClientSet(Runtime& runtime, const ClusterConfig& cluster, PoolClientOptions options);

  [[nodiscard]] bool has_client(const PoolLocator& pool) const {
    return clients_.contains(pool.get_pool().name);
  }
  [[nodiscard]] std::optional<Duration> get_request_timeout() const {
    return options_.request_timeout;
  }
  PoolClient& get_client(const PoolLocator& pool) { return get_client(pool, options_); }
  // Returns the present client of a pool that this set has used. If the pool has been replaced, a
  // namesake there is newer than this process, and fences it.
  PoolClient& renew_client(const std::string& pool_name);
  // The destination need not be in the cluster file.
  Result<PoolClient*> get_destination_client(const proto::MoveQueryResult::Redirect& redirect);

  // Call before the first use of pool, because a first session fences every namesake there, also
  // this process's successor. Fails if pool has had a namesake, and another pool cannot confirm
  // within timeout that this process has not been fenced.
  Task<Status> check_first_use(PoolLocator pool, std::optional<Duration> timeout);
  // Calls PoolClient::close_session() on every client.
  Task<Status> close_sessions(Duration timeout);

 private:
  PoolClient& get_client(const PoolLocator& pool, const PoolClientOptions& options);
  // Lets each pool report within timeout that a successor has fenced this process, after which
  // every client fails with kFenced. Returns the name of a pool that has not answered, if any.
  Task<std::optional<std::string>> check_sessions(Duration timeout);
  void replace_failed_client(std::unique_ptr<PoolClient>& client, ClientId last_older_client_id);
  Result<PoolLocator> resolve_location(const proto::PoolLocation& location);

  Runtime& runtime_;
  const ClusterConfig& cluster_;
  PoolClientOptions options_;
  std::deque<ClusterConfig> unlisted_pools_;  // One for each destination that cluster_ lacks.
  // The volumes that were opened through these keep failing.
  std::vector<std::unique_ptr<PoolClient>> failed_clients_;
  std::map<std::string, std::unique_ptr<PoolClient>> clients_;  // By pool name.
};

proto::PoolLocation make_pool_location(const PoolLocator& pool);

}  // namespace pairstore
