#pragma once

#include "config/cluster_config.h"
#include "protocol/api/messages.h"

namespace pairstore {

// Sends request to the first manager that answers, with the administrator token, and blocks. If
// that manager fails, the next gets the same request ID, so a change is applied once.
Result<Json> send_api_request(const ClusterConfig& config, ApiRequest request);

}  // namespace pairstore
