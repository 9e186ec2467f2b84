#pragma once

#include <filesystem>

#include "config/cluster_config.h"

namespace pairstore {

// Writes the cluster file, after any certificates that it needs.
Status write_cluster_file(const ClusterConfig& config, const std::filesystem::path& path);

// Writes config.path, and the secret, key file and certificates that do not exist yet.
Status write_new_cluster_files(const ClusterConfig& config);

}  // namespace pairstore
