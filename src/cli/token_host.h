#pragma once

#include "config/cluster_config.h"
#include "protocol/api/json.h"

namespace pairstore {

// Returns cluster as it is, unless it has a token. The result is then the host file of that token's
// host, which may use the volumes of body. See POST /v1/attachments.
Result<ClusterConfig> exchange_token_for_host(const ClusterConfig& cluster, Json body);

}  // namespace pairstore
