#pragma once

#include <atomic>
#include <functional>

#include "cli/bench/load_statistics.h"
#include "cli/bench/workload.h"
#include "host/client/cluster_client.h"

namespace pairstore {

enum class LoadPhase : uint8_t {
  kPrepare,  // Nothing is changed before this phase.
  kScan,     // Of kept data.
  kPrefill,
  kLoad,  // The timed phase.
  kReadBack,
};

struct LoadReport {
  Workload workload;  // With its defaults resolved.
  std::vector<VolumeDescription> volumes;
  Duration elapsed{};  // Of the timed phase, until its last reply.
  LoadStatistics statistics;
};

// Runs workload, which is valid, on its own threads. Setting should_stop ends the timed phase
// early. Returns an error if the run cannot start; later failures are counted in the report.
Result<LoadReport> run_load(const ClusterConfig& cluster, const Workload& workload,
                            std::atomic<bool>& should_stop,
                            const std::function<void(LoadPhase)>& on_phase);

}  // namespace pairstore
