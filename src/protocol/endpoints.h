#pragma once

#include "config/cluster_config.h"
#include "protocol/connection.h"

namespace pairstore {

Endpoint get_controller_endpoint(const PoolLocator& pool, size_t controller_index);
Endpoint get_link_endpoint(const PoolLocator& pool, size_t controller_index);
Endpoint get_shelf_endpoint(const PoolLocator& pool, size_t shelf_index);

}  // namespace pairstore
