#pragma once

#include "manager/access/access_metrics.h"
#include "manager/access/known_revocations.h"
#include "manager/catalog/change_executor.h"
#include "manager/contact_time.h"
#include "manager/host_registry.h"
#include "manager/known_pools.h"
#include "manager/move_runner.h"
#include "manager/pending_refusals.h"
#include "manager/placer.h"
#include "manager/recovering_store.h"
#include "protocol/process_control.h"

namespace pairstore {

// What route handlers work with. Every member is thread-safe, and none holds state that a restart
// would lose.
struct Manager {
  Manager(ClusterConfig config, std::unique_ptr<KeyValueStore> key_value_store,
          std::unique_ptr<UringRuntime> runtime, const std::string& directory = "")
      : cluster_file(std::move(config)),
        known_pools(directory),
        known_revocations(directory),
        pools(std::move(runtime), std::bind_front(&KnownPools::add_pool, &known_pools)),
        unrecovered_store(*key_value_store),
        // Without managers, the store is new and private to one command.
        store(cluster_file.load_config().managers.empty()
                  ? std::move(key_value_store)
                  : std::make_unique<RecoveringStore>(cluster_file, std::move(key_value_store),
                                                      pools)),
        refusals(directory, catalog, pools) {}

  ClusterFile cluster_file;
  KnownPools known_pools;
  KnownRevocations known_revocations;
  PoolGateway pools;
  // Can be outdated, but is readable while no pool exists. store owns it.
  KeyValueStore& unrecovered_store;
  const std::unique_ptr<KeyValueStore> store;
  Catalog catalog{cluster_file, *store, pools};
  ChangeWitness witness{cluster_file, *store, pools};
  ChangeExecutor changes{cluster_file, *store, pools, catalog, witness};
  HostRegistry hosts{*store, pools, catalog};
  RecordReplicator records{*store, pools, catalog};
  Placer placer{cluster_file, pools};
  MoveRunner moves{*store, pools, catalog, witness};
  PendingRefusals refusals;
  AccessMetrics access_metrics;
  // Probed only if the cluster has several managers, among which clients choose.
  ContactTime etcd_contact;
  ContactTime controller_contact;
  // Of the manager that this process runs. Empty in a command.
  ManagerConfig node;
  ProcessControl* process = nullptr;
};

}  // namespace pairstore
