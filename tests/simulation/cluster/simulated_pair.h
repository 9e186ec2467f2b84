#pragma once

#include "simulation/cluster/simulated_cluster.h"

namespace pairstore::simulation {

// One of several pairs in a World. It has its own ClusterConfig, so a host that starts with one
// pair knows no other. Pairs with different site names have different secrets and keys.
struct SimulatedPair {
  SimulatedPair(World& world, const std::string& name, uint64_t capacity_bytes,
                uint64_t journal_size_bytes = 8 * kMiB, const std::string& site_name = "",
                uint32_t controller_core_count = 0, bool has_portals = false);

  [[nodiscard]] PoolLocator get_pool() const { return {.cluster = &config}; }
  SimulatedController& get_owner();
  [[nodiscard]] bool is_in_sync() const;
  // Replaces administrator, which fails for good once the pool has lost data.
  void connect_administrator();

  Process& administrator_process;
  ClusterConfig& config;
  std::deque<SimulatedShelf> shelves;
  std::deque<SimulatedController> controllers;
  PoolClient* administrator = nullptr;
};

}  // namespace pairstore::simulation
