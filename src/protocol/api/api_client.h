#pragma once

#include "config/cluster_config.h"
#include "protocol/api/messages.h"

namespace pairstore {

// Sends request to the first manager that answers, with the token or the secret of config, and
// blocks. If that manager fails, the next gets the same request ID, so a change is applied once.
Result<Json> send_api_request(const ClusterConfig& config, ApiRequest request);
// Sends request only to the first manager that answers, without a request ID.
Result<Json> send_api_request_once(const ClusterConfig& config, const ApiRequest& request);
// Sends request to manager, and waits for at most timeout.
Result<Json> send_manager_request(const ClusterConfig& config, const ManagerConfig& manager,
                                  const ApiRequest& request, Duration timeout);

}  // namespace pairstore
