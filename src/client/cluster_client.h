#pragma once

#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "client/pool_client.h"

namespace pairstore {

struct VolumeDescription {
  PoolLocator pool;
  VolumeId id = 0;
  std::string name;
  uint64_t size_bytes = 0;
  uint64_t used_bytes = 0;  // As of the pool's last checkpoint.
};

struct VolumeListing {
  std::vector<VolumeDescription> volumes;  // Of the pools that answered, sorted by name.
  std::vector<Error> pool_errors;          // One for each other pool, with its name and the reason.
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

  // Returns as soon as one pool reports the volume. kNotFound means that every pool has answered.
  Task<Result<VolumeDescription>> find_volume(std::string name);
  Task<VolumeListing> list_volumes();
  // Chooses the pool with the fewest provisioned bytes, among the home pools of controller_name
  // unless that is empty. Every pool must answer, because names are unique in the cluster.
  Task<Result<VolumeDescription>> create_volume(std::string name, uint64_t size_bytes,
                                                std::string controller_name);
  // Volumes only grow.
  Task<Result<VolumeDescription>> resize_volume(std::string name, uint64_t size_bytes);
  Task<Status> delete_volume(std::string name);

  // Returns the client for reads and writes on pool, which is created by the first call. The
  // operations above use temporary clients, and leave no connection or session behind.
  PoolClient& get_pool_client(const PoolLocator& pool);
  // Calls PoolClient::close_session() on every client that get_pool_client() has returned.
  Task<Status> close_sessions(Duration timeout = std::chrono::seconds(2));

 private:
  class PoolSurvey;

  [[nodiscard]] std::unique_ptr<PoolClient> create_control_client(const PoolLocator& pool) const;
  Task<Status> execute_command(PoolLocator pool, proto::Command command);
  Task<Result<PoolLocator>> choose_pool(std::string volume_name, std::string controller_name);
  Task<Result<VolumeDescription>> confirm_unique_name(PoolLocator pool, std::string name);

  Runtime& runtime_;
  const ClusterConfig& cluster_;
  ClusterClientOptions options_;
  // The key is the pair index and the pool index.
  std::map<std::pair<size_t, size_t>, std::unique_ptr<PoolClient>> pool_clients_;
};

}  // namespace pairstore
