// The snapshot operations of ClusterClient.
#include <set>

#include "client/cluster_client.h"
#include "protocol/volume_rules.h"

namespace pairstore {
namespace {

Status validate_snapshot_set(const SnapshotSet& snapshots) {
  if (snapshots.volume_names.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "no volume is given for snapshot '{}'; add --volume", snapshots.name);
  }
  for (const std::string& volume_name : snapshots.volume_names) {
    if (Status status = validate_volume_name(volume_name); !status) return status;
  }
  return validate_volume_name(snapshots.name, "snapshot");
}

void encode_snapshot_set(const SnapshotSet& snapshots, proto::Command::SnapshotSet& message) {
  message.set_name(snapshots.name);
  message.mutable_volume_names()->Add(snapshots.volume_names.begin(), snapshots.volume_names.end());
}

}  // namespace

Task<Status> ClusterClient::create_snapshots(const SnapshotSet& snapshots, int64_t unix_time) {
  proto::Command command;
  encode_snapshot_set(snapshots, *command.mutable_create_snapshot());
  command.mutable_create_snapshot()->set_unix_time(unix_time);
  return execute_in_common_pool(snapshots, command);
}

Task<Status> ClusterClient::restore_snapshots(const SnapshotSet& snapshots) {
  proto::Command command;
  encode_snapshot_set(snapshots, *command.mutable_restore_snapshot());
  return execute_in_common_pool(snapshots, command);
}

Task<Status> ClusterClient::delete_snapshots(SnapshotSet snapshots) {
  if (Status status = validate_snapshot_set(snapshots); !status) co_return status;
  std::set<std::string> names;
  for (const std::string& volume_name : snapshots.volume_names) {
    const auto snapshot = co_await find_volume(make_snapshot_name(volume_name, snapshots.name));
    if (!snapshot) co_return forward_error(snapshot);
    names.insert(snapshot->name);
  }
  for (const std::string& name : names) {
    const auto result = co_await delete_volume(name);
    if (!result) co_return forward_error(result);
  }
  co_return Status();
}

Task<Status> ClusterClient::execute_in_common_pool(SnapshotSet snapshots, proto::Command command) {
  if (Status status = validate_snapshot_set(snapshots); !status) co_return status;
  std::optional<VolumeDescription> first;
  for (const std::string& volume_name : snapshots.volume_names) {
    const auto volume = co_await find_volume(volume_name);
    if (!volume) co_return forward_error(volume);
    if (!first) first = *volume;
    if (volume->pool.get_pool().name == first->pool.get_pool().name) continue;
    co_return make_error(ErrorCode::kInvalidArgument,
                         "volume '{0}' is in pool {1} but '{2}' is in pool {3}, and only one pool "
                         "has a consistent point; handle them separately, or copy '{2}' to a "
                         "volume created with --beside {0}",
                         first->name, first->pool.get_pool().name, volume->name,
                         volume->pool.get_pool().name);
  }
  co_return co_await execute_command(first->pool, command);
}

}  // namespace pairstore
