#pragma once

#include <filesystem>

#include "config/cluster_config.h"

namespace pairstore {

// Each is also the name of the subcommand that runs such a node.
inline constexpr std::string_view kControllerRole = "controller";
inline constexpr std::string_view kShelfRole = "shelf";
inline constexpr std::string_view kWatchdogRole = "watchdog";
inline constexpr std::string_view kManagerRole = "manager";
inline constexpr std::string_view kEtcdRole = "etcd";

struct ClusterNode {
  std::string name;
  std::string_view role;
  std::filesystem::path directory;
  std::string machine;
  std::string systemd_unit;
};

std::vector<ClusterNode> list_nodes(const ClusterConfig& config);

}  // namespace pairstore
