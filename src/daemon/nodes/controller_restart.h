// The restart of a controller's process at an operator's request.
#pragma once

#include "base/task.h"
#include "config/cluster_config.h"
#include "daemon/process_restart.h"
#include "runtime/clock.h"

namespace pairstore {

// Fails if that controller's keys, certificate or journal would end its startup. Changes nothing.
Status check_controller_startup(const ClusterConfig& cluster, size_t pair_index,
                                size_t controller_index);

// Stops the process if the program at its path has passed the startup check, and the key files of
// cluster unwrap wrapped_pool_key, unless that is empty.
Task<Status> restart_controller(ProcessRestart& restart, Clock& clock, const ClusterConfig& cluster,
                                std::string wrapped_pool_key);

}  // namespace pairstore
