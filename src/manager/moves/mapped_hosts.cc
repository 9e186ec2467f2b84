#include "manager/moves/mapped_hosts.h"

#include "manager/moves/concurrency.h"
#include "protocol/host_rules.h"

namespace pairstore {
namespace {

using HostsByName = std::map<std::string, proto::HostRecord>;

Task<Result<HostsByName>> fetch_hosts(MoveEndpoint& pool) {
  const auto listing = co_await pool.get_client().query_volumes(kHostRecordSelector);
  if (!listing) co_return forward_error(listing);
  HostsByName hosts;
  for (const proto::HostRecord& host : listing->hosts()) hosts[host.name()] = host;
  co_return hosts;
}

Task<Status> put_host(MoveEndpoint& pool, const proto::HostRecord& host) {
  proto::Command command;
  *command.mutable_access()->mutable_put_host() = host;
  return pool.get_client().execute_command(std::move(command));
}

}  // namespace

Task<Status> synchronize_mapped_hosts(MoveContext& context,
                                      const std::vector<proto::MoveItem>& items) {
  NameSet names;
  for (const proto::MoveItem& item : items) {
    for (const auto& mapping : item.access().mappings()) names.insert(mapping.host_name());
  }
  if (names.empty()) co_return Status();
  Result<HostsByName> source = co_await fetch_hosts(context.source);
  if (!source) co_return forward_error(source);
  Result<HostsByName> destination = co_await fetch_hosts(context.destination);
  if (!destination) co_return forward_error(destination);
  std::vector<std::pair<MoveEndpoint*, proto::HostRecord>> updates;
  for (const std::string& name : names) {
    const proto::HostRecord& source_host = (*source)[name];
    const proto::HostRecord& destination_host = (*destination)[name];
    if (source_host.version() > destination_host.version()) {
      updates.emplace_back(&context.destination, source_host);
    } else if (source_host.version() < destination_host.version()) {
      // If that removes the mapping, the source ends the round or logs the snapshot's change.
      updates.emplace_back(&context.source, destination_host);
    }
  }
  const Task<Status> execution = run_concurrently(updates.size(), [&updates](size_t index) {
    return put_host(*updates[index].first, updates[index].second);
  });
  co_return co_await execution;
}

}  // namespace pairstore
