#pragma once

#include <map>

#include "copier/copy_channel.h"

namespace pairstore {

// Outlasts a takeover. Only commands and queries have a timeout: a copy waits for a slow link.
inline constexpr Duration kReplicationRequestTimeout = std::chrono::seconds(15);

// The pool whose replications a SenderSet sends, and the threads that copy their large ranges.
struct SendingPool {
  PoolLocator locator;
  std::span<const std::unique_ptr<WorkerLoop>> lane_threads;
};

// The connections from a local pool to one pool of another cluster, which its replications share.
//
// Once the remote pool has lost data, get_control() fails. So no update is committed whose writes
// that pool has acknowledged and then lost.
class RemotePool {
 public:
  RemotePool(Runtime& runtime, const SendingPool& local_pool,
             std::shared_ptr<const ClusterConfig> remote_config, const PoolLocator& remote_pool);

  [[nodiscard]] const std::string& get_name() const { return remote_pool_.get_pool().name; }
  [[nodiscard]] PoolClient& get_control() const { return *control_; }
  // Connects at the first call.
  CopyChannel& get_channel();
  [[nodiscard]] bool has_failed() const;

 private:
  Runtime& runtime_;
  SendingPool local_pool_;
  std::shared_ptr<const ClusterConfig> remote_config_;
  PoolLocator remote_pool_;
  std::unique_ptr<PoolClient> control_;
  std::unique_ptr<PoolClient> source_;
  std::optional<CopyChannel> channel_;
};

// What a remote pool has answered to ReplicationQuery.describe.
struct RemoteReplication {
  // Has no membership if the pool lacks the replication.
  [[nodiscard]] const proto::ReplicationState& get_state() const {
    const auto& states = result.replication().replications();
    return states.empty() ? proto::ReplicationState::default_instance() : states[0];
  }

  std::shared_ptr<RemotePool> pool;
  proto::MoveQueryResult result;
};

Task<Result<RemoteReplication>> describe_remote_replication(std::shared_ptr<RemotePool> pool,
                                                            proto::MoveQuery query);

// Another cluster, as the senders of one local pool see it.
class RemoteCluster {
 public:
  RemoteCluster(Runtime& runtime, const SendingPool& local_pool, ClusterConfig config)
      : runtime_(runtime),
        local_pool_(local_pool),
        config_(std::make_shared<const ClusterConfig>(std::move(config))) {}

  // Asks every pool. Returns the one that has the replication, or else the one in which to create
  // it. That, and checks_names, need all pools to answer that they lack query's volume names.
  // If had_replica, a new one is created only if the credential lists every member pair.
  Task<Result<RemoteReplication>> locate_replication(proto::MoveQuery query, bool checks_names,
                                                     bool had_replica);
  // Closes the connections that no sender holds or has recently requested.
  void close_unused_pools();

 private:
  struct CachedPool {
    std::shared_ptr<RemotePool> pool;
    TimePoint request_time;
  };

  std::shared_ptr<RemotePool> open_pool(const PoolLocator& pool);

  Runtime& runtime_;
  SendingPool local_pool_;
  std::shared_ptr<const ClusterConfig> config_;
  std::map<std::string, CachedPool> pools_;  // By name.
};

}  // namespace pairstore
