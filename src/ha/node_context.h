#pragma once

#include "ha/detection/partner_monitor.h"
#include "ha/replica.h"
#include "store/worker/store_worker.h"

namespace pairstore {

// The parts of a controller's pool node that outlive every epoch.
struct NodeContext {
  Runtime& runtime;
  PoolLocator pool;
  size_t controller_index;
  uint64_t incarnation;
  std::string master_key;
  Logger logger;
  Replica& replica;
  ShelfClients& shelves;
  StoreWorker& store_worker;
  PartnerMonitor& partner;

  [[nodiscard]] const Settings& get_settings() const { return pool.get_settings(); }
  [[nodiscard]] const std::string& get_name() const {
    return pool.get_pair().controllers[controller_index].name;
  }
  [[nodiscard]] const std::string& get_partner_name() const {
    return pool.get_pair().controllers[1 - controller_index].name;
  }
  [[nodiscard]] bool is_home_owner() const {
    return controller_index == pool.get_pool().home_owner_index;
  }
};

}  // namespace pairstore
