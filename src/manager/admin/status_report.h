#pragma once

#include <span>

#include "manager/admin/pool_view.h"
#include "protocol/api/json.h"

namespace pairstore {

inline constexpr uint64_t kNearlyFullPercent = 80;

// Returns the document of `pairstore status --json`. views is the result of fetch_pool_views().
Json describe_cluster(const ClusterConfig& config, std::span<const PoolView> views);

// Asks each manager, and blocks for up to timeout.
Json describe_managers(const ClusterConfig& config, Duration timeout);

}  // namespace pairstore
