#pragma once

#include "runtime/linux/uring_runtime.h"
#include "telemetry/metrics/metric_set.h"

namespace pairstore {

// Holds a copy of an event loop's state, and converts it to samples on a thread of the server.
using MetricSnapshot = std::function<void(MetricSet&)>;

struct MetricSource {
  UringRuntime* runtime;
  MetricLabels labels;  // Unique among the sources of a server.
  // Runs on the event loop.
  std::function<MetricSnapshot()> take_snapshot = [] { return [](MetricSet&) {}; };
};

// Serves GET /metrics and GET /health from its own threads until it is destroyed. An event loop
// that does not take its snapshot in time is reported as unresponsive.
class MetricsServer {
 public:
  virtual ~MetricsServer() = default;
};

// Each runtime must outlive the server. What take_snapshot refers to must stay valid for as long as
// its event loop runs.
Result<std::unique_ptr<MetricsServer>> start_metrics_server(const Address& address,
                                                            std::vector<MetricSource> sources);

}  // namespace pairstore
