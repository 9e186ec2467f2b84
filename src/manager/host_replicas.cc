#include "manager/host_replicas.h"

#include <absl/container/flat_hash_map.h>

#include <bitset>
#include <numeric>

#include "protocol/host_rules.h"

namespace pairstore {
namespace {

bool is_unavailable(const Status& status) { return !status && status.error().is_retryable(); }

// Returns the names of the records of hosts that are newer than in replica.
std::vector<std::string> list_missing_hosts(const HostComparison& comparison,
                                            const proto::QueryResult& replica,
                                            const HostSnapshot& hosts) {
  absl::flat_hash_map<std::string, uint64_t> versions;
  for (const proto::HostRecord& host : replica.hosts()) versions[host.name()] = host.version();
  std::bitset<kHostBucketCount> is_equal;
  for (const uint32_t index : replica.equal_host_buckets()) {
    if (index < kHostBucketCount) is_equal.set(index);
  }
  std::vector<std::string> names;
  for (const uint32_t index : comparison.buckets) {
    const HostBucket& bucket = hosts.get_bucket(index);
    if (is_equal[index] && bucket.digest == comparison.compared.get_bucket(index).digest) continue;
    for (const auto& [name, host] : bucket.hosts) {
      const uint64_t version =
          is_equal[index] ? comparison.compared.get_host(name).version() : versions[name];
      if (version < host.version()) names.push_back(name);
    }
  }
  return names;
}

}  // namespace

std::vector<uint32_t> list_host_buckets() {
  std::vector<uint32_t> buckets(kHostBucketCount);
  std::iota(buckets.begin(), buckets.end(), 0);
  return buckets;
}

proto::Query make_host_query(const HostSnapshot& hosts, const std::vector<uint32_t>& buckets) {
  proto::Query query;
  query.set_volume_name(kHostRecordSelector);
  for (const uint32_t index : buckets) {
    (*query.mutable_host_digests())[index] = hosts.get_bucket(index).digest;
  }
  return query;
}

std::vector<Status> send_host(PoolGateway& gateway, const std::vector<PoolLocator>& pools,
                              const proto::HostRecord& host, Duration timeout) {
  proto::Command command;
  *command.mutable_access()->mutable_put_host() = host;
  return gateway.execute_commands(pools, command, timeout);
}

void add_sent_host(const proto::HostRecord& host, std::span<const Status> results,
                   std::span<Result<proto::QueryResult>> replicas) {
  for (size_t index = 0; index < results.size(); ++index) {
    if (is_unavailable(results[index])) replicas[index] = forward_error(results[index]);
    if (results[index] && replicas[index]) *replicas[index]->add_hosts() = host;
  }
}

Status send_missing_hosts(PoolGateway& gateway, const HostComparison& comparison,
                          const HostSnapshot& hosts, Duration timeout) {
  std::vector<Status> statuses(comparison.pools.size());
  std::map<std::string, std::vector<size_t>> pool_indices_by_host;
  for (size_t index = 0; index < statuses.size(); ++index) {
    const Result<proto::QueryResult>& replica = comparison.replicas[index];
    if (!replica) {
      statuses[index] = forward_error(replica);
      continue;
    }
    for (const std::string& name : list_missing_hosts(comparison, *replica, hosts)) {
      pool_indices_by_host[name].push_back(index);
    }
  }
  for (auto& [name, indices] : pool_indices_by_host) {
    // A record that a pool refuses must not keep the revocations of other hosts from it.
    std::erase_if(indices, [&](size_t index) { return is_unavailable(statuses[index]); });
    std::vector<PoolLocator> pools;
    pools.reserve(indices.size());
    for (const size_t index : indices) pools.push_back(comparison.pools[index]);
    const std::vector<Status> results = send_host(gateway, pools, hosts.get_host(name), timeout);
    for (size_t position = 0; position < indices.size(); ++position) {
      Status& status = statuses[indices[position]];
      if (status || is_unavailable(results[position])) status = results[position];
    }
  }
  const auto error = std::ranges::find(statuses, false, &Status::has_value);
  return error == statuses.end() ? Status() : *error;
}

}  // namespace pairstore
