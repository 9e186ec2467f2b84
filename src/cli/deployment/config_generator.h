// Derives a configuration from the options of `pairstore config generate` or `pairstore dev up`.
#pragma once

#include <filesystem>
#include <optional>

#include "config/cluster_config.h"

namespace pairstore {

inline constexpr std::string_view kClusterFileName = "cluster.toml";
inline constexpr uint64_t kDefaultBasePort = 7600;  // Below the range of ephemeral ports.
inline constexpr uint64_t kDefaultPoolSize = 4 * kGiB;
inline constexpr uint64_t kDefaultJournalSize = 512 * kMiB;

// The host names of a pair's controllers, and then of its shelves.
using PairMachines = std::vector<std::string>;

// An absent value means the default for a new cluster, and the current value for an existing one.
struct GeneratorOptions {
  std::optional<uint64_t> pair_count;
  std::optional<uint64_t> shelf_count;  // Of each pair, without pair_machines.
  std::optional<uint64_t> pools_per_controller;
  std::optional<uint64_t> pool_size_bytes;
  std::optional<uint64_t> journal_size_bytes;
  std::optional<uint64_t> base_port;
  std::vector<std::string> assignments;  // Each is "KEY=VALUE".
  // The rest places a new cluster on other machines. By default every node is on loopback.
  std::vector<PairMachines> pair_machines;
  // Empty, or by pair: the hosts on which its controllers serve NVMe/TCP, which is not encrypted.
  std::vector<std::array<std::string, kControllerCount>> nvme_hosts;
  std::vector<std::array<std::string, kControllerCount>> iscsi_hosts;  // The same for iSCSI.
  std::vector<std::string> manager_machines{"127.0.0.1"};
  std::filesystem::path data_directory;  // Relative to the cluster's directory.
};

// Returns a valid configuration without a secret.
Result<ClusterConfig> generate_cluster_config(const std::filesystem::path& directory,
                                              GeneratorOptions options);

// Appends a pair on loopback with the sizes of the first.
Result<ClusterConfig> append_pair(const std::filesystem::path& directory, ClusterConfig config);

// Appends a data shelf on loopback to the pair, with ports above all others.
Result<ClusterConfig> append_shelf(const std::filesystem::path& directory, ClusterConfig config,
                                   size_t pair_index);

// Applies base_port and assignments. Refuses any other option that differs from config.
Result<ClusterConfig> update_cluster_config(ClusterConfig config, const GeneratorOptions& options);

}  // namespace pairstore
