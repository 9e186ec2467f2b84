#pragma once

#include "config/cluster_config.h"
#include "daemon/daemon_options.h"
#include "protocol/api/messages.h"

namespace pairstore {

// The main function of `pairstore manager`. See daemon/daemons.h.
Status run_manager(const ClusterConfig& cluster, const DaemonOptions& options);

// For a cluster without managers: handles request in this process, with a temporary catalog. Two
// concurrent calls can create one name in two pools.
Result<Json> handle_request_locally(const ClusterConfig& cluster, ApiRequest request);

}  // namespace pairstore
