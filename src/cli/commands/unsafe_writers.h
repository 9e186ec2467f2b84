#pragma once

#include "base/task.h"
#include "config/cluster_config.h"
#include "runtime/runtime.h"

namespace pairstore {

// Precedes an upgrade of pools to feature level 5. Fails, and names them, if they have attached
// writers that could not attach again at that level. Passes to report_warning the mappings and
// gateways for which that is unknown.
Task<Status> check_upgraded_writers(Runtime& runtime, std::vector<PoolLocator> pools,
                                    std::function<void(const std::string&)> report_warning);

}  // namespace pairstore
