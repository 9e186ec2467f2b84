// The copy of one recovery point to a replica.
#pragma once

#include "protocol/feature_level.h"
#include "replication/remote_cluster.h"

namespace pairstore {

struct UpdateTransfer {
  Clock& clock;
  PoolClient& local_client;
  const proto::ReplicationState& local;
  FeatureLevel local_level;
  const proto::ReplicationState::Point& point;  // Of local.
  RemoteReplication remote;
  Callback<> on_begin;  // The replica has accepted the update.
  Callback<uint64_t> on_copied;
  // Precedes the commit of an update that creates volumes.
  std::function<Task<Status>()> check_new_names;
};

// Begins or resumes the update, sends the differences from the newest point that both sites have,
// and commits it. transfer must outlive the task.
Task<Status> transfer_update(UpdateTransfer& transfer);

// Returns the newest point of remote that local has too, as an element of local, or null.
const proto::ReplicationState::Point* find_common_point(const proto::ReplicationState& local,
                                                        const proto::ReplicationState& remote);

// Returns one part of the differences between two local snapshots. base_id may be 0.
Task<Result<proto::MoveQueryResult>> find_snapshot_changes(PoolClient& client, VolumeId snapshot_id,
                                                           VolumeId base_id, uint64_t offset);

proto::MoveQuery make_describe_query(const std::string& name);
Task<Status> execute_replication_command(PoolClient& client, const std::string& name,
                                         proto::ReplicationCommand command);

}  // namespace pairstore
