#pragma once

#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "client/pool_client.h"

namespace pairstore {

// A volume, or a snapshot with the name VOLUME@SNAPSHOT.
struct VolumeDescription {
  PoolLocator pool;
  VolumeId id = 0;
  std::string name;
  uint64_t size_bytes = 0;
  uint64_t used_bytes = 0;  // As of the pool's last checkpoint.
  int64_t snapshot_unix_time = 0;
};

struct VolumeListing {
  std::vector<VolumeDescription> volumes;    // Of the pools that answered, sorted by name.
  std::vector<VolumeDescription> snapshots;  // Likewise.
  std::vector<Error> pool_errors;  // One for each other pool, with its name and the reason.
};

// Restricts the pools in which a volume may be created. An empty member is no restriction.
struct VolumePlacement {
  std::string controller_name;     // The pool's home owner.
  std::string beside_volume_name;  // A volume or snapshot in the pool.
};

// The snapshots with one name of several volumes.
struct SnapshotSet {
  std::string name;
  std::vector<std::string> volume_names;
};

struct ClusterClientOptions {
  // How long a volume operation waits for each answer of a pool. The default outlasts a takeover.
  std::optional<Duration> control_timeout = std::chrono::seconds(15);
  // For the clients that get_pool_client() returns.
  PoolClientOptions pool_options;
};

// Volume operations by name across all pools of a cluster. Not thread-safe. cluster must outlive
// it, and it must outlive the tasks that it returns.
class ClusterClient {
 public:
  ClusterClient(Runtime& runtime, const ClusterConfig& cluster, ClusterClientOptions options = {});

  // Finds a volume or snapshot, and returns as soon as one pool reports it. kNotFound means that
  // every pool has answered.
  Task<Result<VolumeDescription>> find_volume(std::string name);
  Task<VolumeListing> list_volumes();
  // Chooses the allowed pool with the fewest provisioned bytes. Every pool must answer, because
  // names are unique in the cluster.
  Task<Result<VolumeDescription>> create_volume(std::string name, uint64_t size_bytes,
                                                VolumePlacement placement);
  // Creates a volume that shares the blocks of a snapshot or of another volume, in the same pool.
  Task<Result<VolumeDescription>> clone_volume(const std::string& name,
                                               const std::string& source_name);
  // Volumes only grow.
  Task<Result<VolumeDescription>> resize_volume(std::string name, uint64_t size_bytes);
  // Deletes a volume or snapshot. Returns the names of the volume's snapshots, which remain.
  Task<Result<std::vector<std::string>>> delete_volume(std::string name);

  // These two are atomic, and so need all volumes in one pool. unix_time is only for display.
  Task<Status> create_snapshots(const SnapshotSet& snapshots, int64_t unix_time);
  Task<Status> restore_snapshots(const SnapshotSet& snapshots);
  // Deletes nothing unless every snapshot exists.
  Task<Status> delete_snapshots(SnapshotSet snapshots);

  // Returns the client for reads and writes on pool, which is created by the first call. The
  // operations above use temporary clients, and leave no connection or session behind.
  PoolClient& get_pool_client(const PoolLocator& pool);
  // Calls PoolClient::close_session() on every client that get_pool_client() has returned.
  Task<Status> close_sessions(Duration timeout = std::chrono::seconds(2));

 private:
  class PoolSurvey;

  [[nodiscard]] std::unique_ptr<PoolClient> create_control_client(const PoolLocator& pool) const;
  Task<Status> execute_command(PoolLocator pool, proto::Command command);
  Task<Status> execute_in_common_pool(SnapshotSet snapshots, proto::Command command);
  Task<Result<VolumeDescription>> add_volume(std::string name, VolumePlacement placement,
                                             proto::Command command);
  Task<Result<VolumeDescription>> confirm_unique_name(PoolLocator pool, std::string name);

  Runtime& runtime_;
  const ClusterConfig& cluster_;
  ClusterClientOptions options_;
  // The key is the pair index and the pool index.
  std::map<std::pair<size_t, size_t>, std::unique_ptr<PoolClient>> pool_clients_;
};

}  // namespace pairstore
