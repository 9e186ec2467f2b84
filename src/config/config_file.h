// The TOML cluster file. docs/configuration.md describes its format.
#pragma once

#include <string>

#include "config/cluster_config.h"

namespace pairstore {

inline constexpr uint64_t kClusterFileVersion = 1;
inline constexpr std::string_view kDefaultSecretFileName = "secret";
inline constexpr std::string_view kDefaultKeyFileName = "encryption-key";

// Reads and validates the cluster file and its secret file. Every directory in the result is
// absolute.
Result<ClusterConfig> load_cluster_config(const std::string& path);

// Reads the key file, which only controllers need. The result is empty if encryption is disabled.
Result<std::string> load_master_key(const ClusterConfig& config);

// Returns the text of a cluster file to be stored in base_directory, which is absolute, beside a
// secret file named kDefaultSecretFileName. Paths inside base_directory are written as relative.
std::string format_cluster_config(const ClusterConfig& config, const std::string& base_directory);

}  // namespace pairstore
