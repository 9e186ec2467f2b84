#include "manager/routes/uuid_conflicts.h"

#include "config/topology.h"
#include "host/client/pool_client.h"
#include "manager/routes/replication_queries.h"
#include "replication/remote_site.h"

namespace pairstore {
namespace {

// Bounds the delay that a pool adds whose answer is not required.
constexpr Duration kOptionalAnswerTimeout = std::chrono::seconds(1);

using UuidHolders = std::vector<proto::ReplicatedVolume>;

// PoolGateway keeps its clients by pool name, which a remote's pools share with this cluster's.
Task<Result<UuidHolders>> fetch_remote_holders(Runtime& runtime, const ClusterConfig& config,
                                               proto::MoveQuery query) {
  std::vector<std::unique_ptr<PoolClient>> clients;
  std::vector<Task<Result<proto::MoveQueryResult>>> tasks;
  for (const PoolLocator& pool : list_pools(config)) {
    clients.push_back(create_pool_client(
        runtime, pool, {.request_timeout = kOptionalAnswerTimeout, .is_logging_enabled = false}));
    tasks.push_back(clients.back()->query_move(query));
  }
  UuidHolders holders;
  for (auto& task : tasks) {
    const Result<proto::MoveQueryResult> result = co_await task;
    if (result && result->replication().has_uuid_holder()) {
      holders.push_back(result->replication().uuid_holder());
    }
  }
  co_return holders;
}

// Only a replica gets a UUID that the cluster may already have. A deleted host's record remains.
Result<bool> has_accepted_remote(Manager& manager, Duration timeout) {
  const Result<HostRecords> remotes = manager.hosts.list_hosts(timeout, kRemoteHostPrefix);
  return remotes ? Result<bool>(!remotes->empty()) : forward_error(remotes);
}

proto::MoveQuery make_uuid_query(const LocatedVolume& volume) {
  proto::MoveQuery query;
  query.mutable_replication()->mutable_describe()->add_volume_uuids(volume.info.identity().uuid());
  return query;
}

}  // namespace

Status check_hosts_lack_uuid(Manager& manager, const std::string& volume_name,
                             const std::set<std::string>& host_names, Duration timeout) {
  const Result<bool> has_remote = has_accepted_remote(manager, timeout);
  if (!has_remote) return forward_error(has_remote);
  if (!*has_remote || is_snapshot_name(volume_name)) return {};
  const Result<LocatedVolume> volume = fetch_volume(manager, volume_name, timeout);
  if (!volume)
    return volume.error().code == ErrorCode::kNotFound ? Status() : forward_error(volume);
  const Result<Membership> membership = manager.catalog.read_membership();
  if (!membership) return forward_error(membership);
  for (const auto& result :
       manager.pools.query_moves(membership->list_member_pools(), make_uuid_query(*volume),
                                 std::min(timeout, kOptionalAnswerTimeout))) {
    const std::string name = result ? result->replication().uuid_holder().name() : "";
    if (name.empty() || name == volume_name) continue;
    const Result<LocatedVolume> other = fetch_volume(manager, name, timeout);
    if (!other) continue;
    for (const proto::VolumeAccess::Mapping& mapping : other->info.access().mappings()) {
      if (!host_names.contains(mapping.host_name())) continue;
      return make_error(ErrorCode::kFailedPrecondition,
                        "host '{}' has volume '{}', which has the UUID of '{}', and would take "
                        "both for one disk; replace either by a clone",
                        mapping.host_name(), name, volume_name);
    }
  }
  return {};
}

Status check_uuid_is_free(Manager& manager, const LocatedVolume& deleted, Duration timeout) {
  const Result<Membership> membership = manager.catalog.read_membership();
  const Result<bool> has_remote =
      membership ? has_accepted_remote(manager, timeout) : forward_error(membership);
  if (!has_remote) return forward_error(has_remote);
  const std::vector<PoolLocator> pools = membership->list_member_pools();
  const auto results =
      manager.pools.query_moves(pools, make_uuid_query(deleted),
                                *has_remote ? timeout : std::min(timeout, kOptionalAnswerTimeout));
  for (size_t index = 0; index < pools.size(); ++index) {
    const auto& result = results[index];
    if (!result && *has_remote) {
      return make_error(result.error().code,
                        "cannot tell whether a replica has the UUID of the deleted volume '{}': {}",
                        deleted.info.name(), result.error().message);
    }
    if (!result || !result->replication().has_uuid_holder()) continue;
    return make_error(ErrorCode::kAlreadyExists,
                      "volume '{}' in pool {} has the UUID of the deleted volume '{}', and hosts "
                      "would take both for one disk; delete that first",
                      result->replication().uuid_holder().name(), pools[index].get_pool().name,
                      deleted.info.name());
  }
  return {};
}

Status check_remote_uuids(Manager& manager, const std::string& replication_name,
                          const std::string& remote_name,
                          const std::vector<std::string>& volume_names, Duration timeout) {
  if (volume_names.size() > kMaxReplicatedVolumeCount) return {};  // The caller refuses that.
  const Result<StoredValues> remotes = read_remote_records(manager, timeout);
  if (!remotes) return forward_error(remotes);
  proto::RemoteSite site;
  const auto record = remotes->find(remote_name);
  if (record == remotes->end() || !site.ParseFromString(record->second.value)) return {};
  const auto config = make_remote_config(manager.cluster_file.load_config().secret, site);
  if (!config) return forward_error(config);
  proto::MoveQuery query;
  proto::ReplicationQuery::Describe& description = *query.mutable_replication()->mutable_describe();
  description.set_name(replication_name);
  std::map<std::string, std::string> names_by_uuid;
  for (const std::string& name : volume_names) {
    const Result<LocatedVolume> volume = fetch_volume(manager, name, timeout);
    if (!volume) return forward_error(volume);
    description.add_volume_uuids(volume->info.identity().uuid());
    names_by_uuid[volume->info.identity().uuid()] = name;
  }
  const Result<UuidHolders> holders = manager.pools.run_task<UuidHolders>(
      [&](Runtime& runtime) { return fetch_remote_holders(runtime, *config, query); });
  if (!holders) return forward_error(holders);
  for (const proto::ReplicatedVolume& holder : *holders) {
    const auto entry = names_by_uuid.find(holder.uuid());
    // The replication waits until a volume of the same name has been deleted there.
    if (entry == names_by_uuid.end() || entry->second == holder.name()) continue;
    return make_error(ErrorCode::kAlreadyExists,
                      "volume {:?} of remote '{}' has the UUID of '{}', which its replica needs; "
                      "there, clone that volume to keep its data, and delete it",
                      holder.name(), remote_name, entry->second);
  }
  return {};
}

}  // namespace pairstore
