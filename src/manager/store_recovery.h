// Brings a store that may have been restored or emptied up to date from the pools.
// docs/formats/catalog.md describes the steps.
#pragma once

#include <condition_variable>
#include <mutex>

#include "manager/catalog/change_executor.h"
#include "manager/catalog/record_replicator.h"
#include "manager/host_registry.h"

namespace pairstore {

// Which member pools the store has caught up with. Each level includes the earlier ones.
enum class RecoveryLevel : uint8_t {
  kNone,
  kOnePool,    // The store has every confirmed change of a host.
  kMajority,   // It has every confirmed change of a token or of the membership.
  kEveryName,  // It has every volume name, and the IDs of the destructive requests.
  kEveryPool,  // It has every change that is in effect anywhere.
};

// Identifies a period in which the store has certainly not lost data.
struct StoreEpoch {
  uint64_t interruption_count = 0;  // See KeyValueStore.
  std::string store_id;             // Differs after the keys have been deleted.

  bool operator==(const StoreEpoch&) const = default;
};

// Thread-safe.
class StoreRecovery {
 public:
  StoreRecovery(ClusterFile& cluster_file, KeyValueStore& store, PoolGateway& pools)
      : cluster_file_(cluster_file), store_(store), pools_(pools) {}

  bool has_started(const StoreEpoch& epoch);
  // Returns at once if the store has reached level in epoch. The result is meaningless if epoch has
  // ended meanwhile.
  Status reach_level(RecoveryLevel level, const StoreEpoch& epoch);

 private:
  // The outcome of the last attempt.
  struct Progress {
    StoreEpoch epoch;
    RecoveryLevel level = RecoveryLevel::kNone;  // The highest of all attempts in epoch.
    uint64_t attempt_count = 0;
    Duration timeout{};
    Status status;  // Tells why level is not kEveryPool.
  };

  // Requires mutex_.
  [[nodiscard]] Progress get_progress(const StoreEpoch& epoch) const;
  // Raises level as far as the pools that answer within timeout allow.
  Status attempt_recovery(RecoveryLevel& level, Duration timeout);
  // Its last step. availability tells why online_members lacks a member, if it does.
  Status make_names_exact(RecoveryLevel& level, const Membership& membership,
                          std::vector<PoolLocator> online_members, Status availability);
  // Fails unless the members that are not among online_pools belong to one pair, and the others
  // prove that the store knows their names.
  Status recover_without_offline_pair(const Membership& membership,
                                      const std::vector<PoolLocator>& online_pools);
  Status recover_volume_names(const std::vector<PoolLocator>& pools);

  ClusterFile& cluster_file_;
  KeyValueStore& store_;
  PoolGateway& pools_;
  // These use the store directly, whereas those of the Manager wait for this class.
  Catalog catalog_{cluster_file_, store_, pools_};
  ChangeWitness witness_{cluster_file_, store_, pools_};
  ChangeExecutor changes_{cluster_file_, store_, pools_, catalog_, witness_};
  HostRegistry hosts_{store_, pools_, catalog_};
  RecordReplicator records_{store_, pools_, catalog_};

  std::mutex mutex_;
  std::condition_variable attempt_finished_;
  bool is_attempt_running_ = false;
  Progress progress_;
};

}  // namespace pairstore
