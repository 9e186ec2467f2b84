// Compares the pools' copies of the host records with a manager's, and completes them.
#pragma once

#include "manager/catalog/pool_gateway.h"
#include "manager/host_cache.h"

namespace pairstore {

std::vector<uint32_t> list_host_buckets();

// Returns a query for those records of buckets in which a pool may differ from hosts.
proto::Query make_host_query(const HostSnapshot& hosts, const std::vector<uint32_t>& buckets);

// The answers of pools to make_host_query(compared, buckets).
struct HostComparison {
  std::span<const PoolLocator> pools;
  std::span<const uint32_t> buckets;
  HostSnapshot compared;
  std::span<const Result<proto::QueryResult>> replicas;  // Begins with one for each pool.
};

// The result is in the order of pools.
std::vector<Status> send_host(PoolGateway& gateway, const std::vector<PoolLocator>& pools,
                              const proto::HostRecord& host, Duration timeout);

// Updates the pools' replicas by the results of a send_host() that ran concurrently with the query.
void add_sent_host(const proto::HostRecord& host, std::span<const Status> results,
                   std::span<Result<proto::QueryResult>> replicas);

// Sends each pool that has answered the records of hosts in the compared buckets that it lacks.
// Returns the first error of a pool, after it has updated all others.
Status send_missing_hosts(PoolGateway& gateway, const HostComparison& comparison,
                          const HostSnapshot& hosts, Duration timeout);

}  // namespace pairstore
