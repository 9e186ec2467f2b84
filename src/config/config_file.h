// The TOML cluster file. docs/configuration.md describes its format.
#pragma once

#include <string>

#include "config/cluster_config.h"

namespace pairstore {

inline constexpr int64_t kClusterFileVersion = 1;

// Reads and validates the cluster file and its secret file. Every directory in the result is
// absolute.
Result<ClusterConfig> load_cluster_config(const std::string& path);

// Returns the text of a cluster file for config that refers to secret_file for the secret.
std::string format_cluster_config(const ClusterConfig& config, const std::string& secret_file);

}  // namespace pairstore
