#pragma once

#include "replication/replication_sender.h"
#include "runtime/periodic_timer.h"

namespace pairstore {

// What a pool's owner has to send.
struct SenderAssignment {
  bool operator==(const SenderAssignment&) const = default;

  std::string remote_name;
  std::string remote_record;  // A serialized proto::RemoteSite, or empty if there is none.
  std::string fingerprint;    // A change restarts the sender, which then acts on it at once.
};
using SenderAssignments = std::map<std::string, SenderAssignment>;  // By replication name.

// The senders of one pool, and the connections that they share.
class SenderSet {
 public:
  // core_count is that of the controller.
  SenderSet(Runtime& runtime, const PoolLocator& pool, size_t core_count);

  // Starts, restarts and stops senders.
  void assign_replications(const SenderAssignments& assignments);

 private:
  struct RunningSender {
    SenderAssignment assignment;
    uint64_t sent_bytes = 0;
    std::unique_ptr<ReplicationSender> sender;
  };

  std::shared_ptr<PoolClient> get_local_client();
  Result<std::shared_ptr<RemoteCluster>> open_remote_cluster(const SenderAssignment& assignment);
  void close_unused_connections();

  Runtime& runtime_;
  PoolLocator pool_;
  std::vector<std::unique_ptr<WorkerLoop>> lane_threads_;
  std::shared_ptr<PoolClient> local_client_;
  std::map<std::string, std::shared_ptr<RemoteCluster>> remote_clusters_;  // By remote_record.
  std::map<std::string, RunningSender> senders_;                           // By name.
  PeriodicTimer cleanup_timer_;
};

}  // namespace pairstore
