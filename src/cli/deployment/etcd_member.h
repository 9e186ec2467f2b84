#pragma once

#include "config/cluster_config.h"

namespace pairstore {

// Replaces this process with etcd, which listens for its peers on the port after its client port.
// Returns only on failure.
Status run_etcd_member(const ClusterConfig& config, const std::string& node_name);

}  // namespace pairstore
