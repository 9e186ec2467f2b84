#pragma once

#include "host/gateway/worker.h"

namespace pairstore {

// Starts event loop threads that serve the connections of listener_runtime, on which the result is
// used. An export index is an index into volumes, which is not empty.
//
// Each volume has a first thread, and these share the memory limit equally. A volume with several
// connections gets additional ones. metric_sources receives an entry for each first thread.
Result<std::unique_ptr<nbd::ConnectionServer>> start_worker_group(
    UringRuntime& listener_runtime, std::span<const ClaimedVolume> volumes,
    const GatewayIdentity& identity, const NbdLimits& limits,
    std::vector<MetricSource>& metric_sources);

}  // namespace pairstore
