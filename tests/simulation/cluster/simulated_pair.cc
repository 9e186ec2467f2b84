#include "simulation/cluster/simulated_pair.h"

#include <algorithm>

namespace pairstore::simulation {

SimulatedPair::SimulatedPair(World& world, const std::string& name, uint64_t capacity_bytes,
                             uint64_t journal_size_bytes, const std::string& site_name,
                             uint32_t controller_core_count, bool has_portals)
    : administrator_process(world.add_process(name + "-administrator")),
      config(world.retain_value(make_cluster_config(capacity_bytes))) {
  config.secret += site_name;
  PairConfig& pair = config.pairs[0];
  pair.pools[0].name = name;
  pair.journal_size_bytes = journal_size_bytes;
  for (ControllerConfig& node : pair.controllers) {
    node.address.host = node.link_address.host = node.name.insert(0, name + "-");
    if (!has_portals) continue;
    node.nvme_address = {.host = node.name, .port = 4420};
    node.iscsi_address = {.host = node.name, .port = 3260};
  }
  for (ShelfConfig& node : pair.shelves) node.address.host = node.name.insert(0, name + "-");
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    shelves.emplace_back(world, get_pool(), index).power_on();
  }
  for (size_t index = 0; index < kControllerCount; ++index) {
    const PoolNodeOptions options{.pool = get_pool(),
                                  .controller_index = index,
                                  .master_key = std::string(32, 'k') + site_name,
                                  .core_count = controller_core_count};
    controllers.emplace_back(world, options).power_on();
  }
  connect_administrator();
  start_pool_creation(administrator_process, get_pool());
}

SimulatedController& SimulatedPair::get_owner() {
  return controllers[controllers[0].get_status().is_serving() ? 0 : 1];
}

bool SimulatedPair::is_in_sync() const {
  return std::ranges::any_of(controllers, [](const SimulatedController& controller) {
    const proto::PoolStatus status = controller.get_status();
    return status.is_serving() && status.record().mirror_state() == proto::MIRROR_STATE_IN_SYNC;
  });
}

void SimulatedPair::connect_administrator() {
  administrator_process.kill();
  administrator =
      &administrator_process.adopt_object(create_pool_client(administrator_process, get_pool()));
}

}  // namespace pairstore::simulation
