// The main functions of the long-running processes. Each blocks until SIGTERM or SIGINT, or returns
// the error that prevented startup. Each takes over the process's signal mask and logging, so call
// it before starting any thread.
#pragma once

#include "config/cluster_config.h"
#include "daemon/daemon_options.h"

namespace pairstore {

Status run_controller(const ClusterConfig& cluster, const DaemonOptions& options);
Status run_shelf(const ClusterConfig& cluster, const DaemonOptions& options);
Status run_watchdog(const ClusterConfig& cluster, const DaemonOptions& options);

}  // namespace pairstore
