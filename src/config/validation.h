#pragma once

#include "config/cluster_config.h"

namespace pairstore {

inline constexpr size_t kMaxPoolsPerPair = 64;

// Checks names, ports, directories, sizes and the relations between timeouts.
Status validate_cluster_config(const ClusterConfig& config);

}  // namespace pairstore
