// The machines that the nodes of a cluster run on.
#pragma once

#include "config/cluster_config.h"

namespace pairstore {

// Fails if two controllers or shelves of a pair, or two etcd members, are on one machine. Host
// names are resolved, so that two names of one address count as one machine.
Status check_failure_domains(const ClusterConfig& config);

}  // namespace pairstore
