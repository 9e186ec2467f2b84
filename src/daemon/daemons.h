// The main functions of the long-running processes. Each blocks until SIGTERM or SIGINT, or returns
// the error that prevented startup. Each takes over the process's signal mask and logging, so call
// it before starting any thread.
#pragma once

#include <string>

#include "config/cluster_config.h"

namespace pairstore {

// Marker files for fault injection, in a node's directory. Read at startup and on SIGUSR1.
inline constexpr std::string_view kLinkCutMarkerName = "link-cut";
// Holds bytes per second for the whole shelf, which its pools share equally.
inline constexpr std::string_view kWriteLimitMarkerName = "write-limit";

struct DaemonOptions {
  // A watchdog's name is its controller's name followed by "-watchdog". An unknown name is
  // reported as ErrorCode::kNotFound.
  std::string node_name;
  // If not empty, the process ID is written to this path once the node is listening.
  std::string pid_file;
  // For a watchdog: a service manager restarts the controller whenever it exits.
  bool is_controller_supervised = false;
};

Status run_controller(const ClusterConfig& cluster, const DaemonOptions& options);
Status run_shelf(const ClusterConfig& cluster, const DaemonOptions& options);
Status run_watchdog(const ClusterConfig& cluster, const DaemonOptions& options);

}  // namespace pairstore
