#pragma once

#include "simulation/runtime/scheduler.h"

namespace pairstore::simulation {

// Sends the log lines of all simulated processes to standard output, with the simulated time.
void enable_trace();

// Limits logging to the time from start_trace() to its destruction, if the trace is enabled.
class TraceScope {
 public:
  TraceScope();
  TraceScope(const TraceScope&) = delete;
  TraceScope& operator=(const TraceScope&) = delete;
  ~TraceScope();

  void start_trace(const Scheduler& scheduler);
};

}  // namespace pairstore::simulation
