// The operator's side of a rotation of the key file. docs/encryption.md has the steps.
#pragma once

#include <functional>

#include "base/task.h"
#include "config/cluster_config.h"
#include "runtime/runtime.h"

namespace pairstore {

// Has every controller load its new key file, and then wraps each pool's key with that. Changes no
// pool unless all controllers have the same new key. Waits for at most timeout for each step of a
// pool. Repeating it is harmless.
Task<Status> rotate_master_key(Runtime& runtime, const ClusterConfig& cluster, Duration timeout,
                               std::function<void(const std::string&)> report_progress);

}  // namespace pairstore
