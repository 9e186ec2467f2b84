#include "cli/deployment/node_list.h"

#include "config/topology.h"

namespace pairstore {

std::vector<ClusterNode> list_nodes(const ClusterConfig& config) {
  std::vector<ClusterNode> nodes;
  const auto add_node = [&nodes](const auto& node, std::string_view role) {
    nodes.push_back({node.name, role, node.directory, node.address.host,
                     fmt::format("pairstore-{}@{}", role, node.name)});
  };
  for (const PairConfig& pair : config.pairs) {
    for (const ControllerConfig& controller : pair.controllers) {
      add_node(controller, kControllerRole);
      add_node(controller, kWatchdogRole);
      nodes.back().name = get_watchdog_name(controller);
    }
    for (const ShelfConfig& shelf : pair.shelves) add_node(shelf, kShelfRole);
  }
  for (const ManagerConfig& manager : config.managers) add_node(manager, kManagerRole);
  for (const EtcdMemberConfig& member : config.etcd_members) add_node(member, kEtcdRole);
  return nodes;
}

}  // namespace pairstore
