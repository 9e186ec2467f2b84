#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "host/client/volume_client.h"
#include "pairstore/attach_mode.h"

namespace pairstore {

// A volume, or a snapshot with the name VOLUME@SNAPSHOT.
struct VolumeDescription {
  PoolLocator pool;
  VolumeId id = 0;
  std::string name;
  uint64_t size_bytes = 0;
  bool is_read_only = false;
  proto::VolumeIdentity identity;
  std::vector<WriterIdentity> writers;  // For a registered host, only its own.
  proto::VolumeAccess access;
  // See proto::VolumeInfo.
  uint64_t writer_change_count = 0;
  bool has_single_writers = false;
  // Set by the caller, for a snapshot whose export also describes its changes.
  std::optional<proto::SnapshotComparison> comparison;
  // Set by the caller, if other threads have clients of the volume.
  std::shared_ptr<MoveHistory> move_history;
};

using VolumeLocator = Task<Result<PoolLocator>> (*)(Clock&, const ClusterConfig&, std::string);

struct ClusterClientOptions {
  // How long find_volume() waits for each answer of a pool. The default outlasts a takeover.
  std::optional<Duration> control_timeout = std::chrono::seconds(15);
  // For the clients that get_pool_client() returns.
  PoolClientOptions pool_options;
  // Returns the pool of a volume, so that find_volume() need not connect to every pool.
  VolumeLocator locate_volume = nullptr;
};

// A host's access to volumes by name. Not thread-safe. cluster must outlive it, and it must outlive
// the tasks that it returns.
class ClusterClient {
 public:
  ClusterClient(Runtime& runtime, const ClusterConfig& cluster, ClusterClientOptions options = {});

  // Finds a volume or snapshot. If locate_volume is absent, fails or is out of date, asks every
  // pool. It then fails if two pools have different volumes of that name, but waits only briefly
  // for the other pools once one has reported it. If no pool has the volume and the lookup's error
  // is retryable, repeats both for control_timeout, and then fails with kUnavailable.
  Task<Result<VolumeDescription>> find_volume(std::string name);
  // Finds the volume and, unless it is read-only, takes its writer claim until close_sessions().
  Task<Result<VolumeDescription>> attach_volume(std::string name, AttachMode mode);
  // The two steps of attach_volume(). The second sets the volume_id and is_forced of conditions.
  Task<Result<VolumeDescription>> find_mapped_volume(std::string name);
  Task<Result<VolumeDescription>> claim_volume(VolumeDescription volume, AttachMode mode,
                                               proto::AccessCommand::AttachVolume conditions = {});

  // Returns the client for reads and writes on pool, which is created by the first call.
  // find_volume() uses temporary clients, and leaves no connection or session behind.
  PoolClient& get_pool_client(const PoolLocator& pool) { return pools_->get_client(pool); }
  // Returns a client for one volume, which follows its moves and shares the pools' sessions.
  PoolClient& get_volume_client(const VolumeDescription& volume);
  // Waits up to timeout for the requests of the volume clients, and then calls
  // PoolClient::close_session() on the client of every pool.
  Task<Status> close_sessions(Duration timeout = std::chrono::seconds(2));

 private:
  // The pool name, volume ID, UUID and content ID with which a client was created.
  using VolumeKey = std::tuple<std::string, VolumeId, std::string, uint64_t>;

  static VolumeKey make_volume_key(const VolumeDescription& volume);
  // Makes get_volume_client() return a client that reaches the volume where it has been found.
  Task<Status> renew_volume_client(VolumeDescription volume);
  Task<Result<VolumeDescription>> search_cluster(std::string name);
  Task<Result<VolumeDescription>> search_pools(std::vector<PoolLocator> pools, std::string name);

  Runtime& runtime_;
  const ClusterConfig& cluster_;
  ClusterClientOptions options_;
  TimePoint next_lookup_time_ = TimePoint::min();
  Status last_lookup_failure_;  // Applies to every name until next_lookup_time_.
  // The pools that did not answer the last search, for which the next one does not wait.
  std::set<std::string> silent_pool_names_;
  std::shared_ptr<PoolClientSet> pools_ =
      std::make_shared<PoolClientSet>(runtime_, cluster_, options_.pool_options);
  std::map<VolumeKey, MoveFollowingClient*> volume_clients_;
  // Includes the replaced ones, which their volumes' earlier handles still use.
  std::vector<std::unique_ptr<MoveFollowingClient>> owned_clients_;
  // By UUID, the latest client of each volume that was opened for writing. Two volumes can have
  // one UUID, as a promoted replica and a later replica of its source do.
  std::map<std::string, std::vector<MoveFollowingClient*>> writer_clients_;
};

}  // namespace pairstore
