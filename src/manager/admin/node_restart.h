// The processes of shelves, watchdogs and managers. See ProcessControl.
#pragma once

#include "base/task.h"
#include "config/cluster_config.h"
#include "protocol/api/messages.h"
#include "protocol/process.pb.h"
#include "runtime/runtime.h"

namespace pairstore {

// How to reach one process.
struct NodeProcess {
  std::string name;
  // The version is empty for a release that cannot restart on request.
  std::function<Task<Result<proto::ProcessStatus>>()> fetch_status;
  std::function<Task<Status>()> request_restart;
};

// Both need a pool of the node's pair.
NodeProcess locate_shelf_process(Runtime& runtime, const PoolLocator& pool, size_t shelf_index);
NodeProcess locate_watchdog_process(Runtime& runtime, const PoolLocator& pool,
                                    size_t controller_index);
// Its tasks block.
NodeProcess locate_manager_process(const ClusterConfig& config, const ManagerConfig& manager);

// Returns the status of the new process once it answers, or the unchanged one of a release that
// cannot restart on request.
Task<Result<proto::ProcessStatus>> restart_node(Clock& clock, NodeProcess node, Duration timeout);

// The response of GET /v1/process.
Json encode_process_status(const std::string& node_name, const proto::ProcessStatus& status);
// Both block for up to timeout. The description is that response, or empty for an earlier release.
Result<Json> fetch_manager_description(const ClusterConfig& config, const ManagerConfig& manager,
                                       Duration timeout);
Result<proto::ProcessStatus> fetch_manager_status(const ClusterConfig& config,
                                                  const ManagerConfig& manager, Duration timeout);

}  // namespace pairstore
