#pragma once

#include "host/client/cluster_client.h"
#include "host/gateway/gateway_identity.h"
#include "host/nbd/connection_server.h"
#include "runtime/linux/uring_runtime.h"
#include "telemetry/metrics/metrics_server.h"

namespace pairstore {

NbdExport make_export(ClusterClient& client, const VolumeDescription& volume);

// Starts event loop threads that serve the connections of listener_runtime, on which the result is
// used. An export index is an index into volumes, which is not empty.
//
// One thread serves all connections of a volume, so it can order their requests across a reconnect.
// Each volume has its own session, named after identity and the volume, so a restart fences
// the volume's earlier writes whichever thread sent them. The threads share the memory limit
// equally. metric_sources receives an entry for each thread.
Result<std::unique_ptr<nbd::ConnectionServer>> start_worker_group(
    UringRuntime& listener_runtime, std::span<const VolumeDescription> volumes,
    const GatewayIdentity& identity, NbdLimits limits, std::vector<MetricSource>& metric_sources);

}  // namespace pairstore
