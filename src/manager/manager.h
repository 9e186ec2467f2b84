#pragma once

#include "manager/catalog/change_executor.h"
#include "manager/host_registry.h"
#include "manager/move_runner.h"
#include "manager/placer.h"

namespace pairstore {

// What route handlers work with. Every member is thread-safe, and none holds state that a restart
// would lose.
struct Manager {
  Manager(ClusterConfig config, std::unique_ptr<KeyValueStore> key_value_store,
          std::unique_ptr<UringRuntime> runtime)
      : cluster_file(std::move(config)),
        store(std::move(key_value_store)),
        pools(std::move(runtime)) {}

  ClusterFile cluster_file;
  const std::unique_ptr<KeyValueStore> store;
  PoolGateway pools;
  Catalog catalog{cluster_file, *store, pools};
  ChangeExecutor changes{cluster_file, *store, pools, catalog};
  HostRegistry hosts{*store, pools, catalog};
  Placer placer{cluster_file, pools};
  MoveRunner moves{pools, catalog};
};

}  // namespace pairstore
