#include "manager/access/token_revocation.h"

#include <future>

#include "manager/access/revocation_witness.h"
#include "manager/access/token_hosts.h"
#include "protocol/host_rules.h"

namespace pairstore {
namespace {

// For a first attempt, so that an offline pool delays the revocation in the others only briefly.
constexpr Duration kFirstRevocationTimeout = std::chrono::seconds(1);

proto::ManagerRecord make_revocation_record(const Revocation& revocation) {
  proto::ManagerRecord record;
  record.set_name(kTokenPrefix + revocation.token_name);
  record.set_version(revocation.version);
  return record;
}

// Includes the deleted ones.
Result<HostRecords> list_ended_hosts(Manager& manager, const Revocation& revocation,
                                     Duration timeout) {
  Result<HostRecords> hosts = manager.hosts.list_hosts(timeout, kTokenHostPrefix);
  if (!hosts) return hosts;
  std::erase_if(*hosts, [&revocation](const auto& entry) {
    const std::string token_name = entry.first.substr(kTokenHostPrefix.size());
    return std::ranges::count(revocation.ended_names, token_name) == 0;
  });
  return hosts;
}

void remember_revocation(Manager& manager, const Revocation& revocation) {
  // synchronize_known_revocations() repeats it, and logs the error.
  std::ignore =
      manager.known_revocations.add_revocations({{revocation.token_name, revocation.version}});
}

Status end_token_hosts(Manager& manager, const Revocation& revocation, Duration timeout) {
  const Status status = maintain_tokens(manager, timeout);
  const auto hosts =
      status ? list_ended_hosts(manager, revocation, timeout) : forward_error(status);
  if (!hosts) return forward_error(hosts);
  return hosts->empty() ? Status() : manager.hosts.confirm_hosts(timeout);
}

}  // namespace

Status distribute_revocation(Manager& manager, const Revocation& revocation, Duration timeout) {
  remember_revocation(manager, revocation);
  Status status;
  {
    const Duration first_timeout = std::min(kFirstRevocationTimeout, timeout);
    const auto deletion =
        std::async(std::launch::async, maintain_tokens, std::ref(manager), first_timeout);
    const auto publication =
        std::async(std::launch::async, publish_revocations, std::ref(manager), first_timeout);
    // Any one pool must be able to refuse a revoked token.
    status = manager.records.confirm_records(timeout, make_revocation_record(revocation),
                                             /*needs_every_pool=*/true);
  }
  if (!status) return status;
  status = end_token_hosts(manager, revocation, timeout);
  if (status) status = publish_revocations(manager, timeout);
  if (status) return status;
  return make_error(ErrorCode::kUnavailable,
                    "the revocation is in effect, and a manager completes it later: {}",
                    status.error().message);
}

Status distribute_unstored_revocation(Manager& manager, const Revocation& revocation,
                                      Duration timeout) {
  remember_revocation(manager, revocation);
  const Result<HostRecords> hosts = list_ended_hosts(manager, revocation, timeout);
  const auto membership = hosts ? manager.catalog.read_membership() : forward_error(hosts);
  if (!membership) return forward_error(membership);
  std::vector<proto::Command> commands(1);
  *commands.front().mutable_put_manager_record() = make_revocation_record(revocation);
  for (const auto& [name, host] : *hosts) {
    if (!is_token_host(host)) continue;
    proto::HostRecord& deleted = *commands.emplace_back().mutable_access()->mutable_put_host();
    deleted = host;
    mark_host_deleted(deleted);
    deleted.set_version(std::max(host.version() + 2, revocation.version));
  }
  Status first_error = membership->check_pairs_are_configured();
  std::vector<PoolLocator> pools = membership->list_member_pools();
  for (const proto::Command& command : commands) {
    const std::vector<Status> results = manager.pools.execute_commands(pools, command, timeout);
    std::vector<PoolLocator> online_pools;
    for (size_t index = 0; index < pools.size(); ++index) {
      if (results[index]) online_pools.push_back(pools[index]);
      if (first_error) first_error = results[index];
    }
    pools = std::move(online_pools);
  }
  return first_error;
}

}  // namespace pairstore
