#pragma once

#include "simulation/runtime/scheduler.h"

namespace pairstore::simulation {

// Sends the log lines of all simulated processes to standard output, with the simulated time.
void enable_trace();

// Sets the source of that time, or null. Logging is off without one, or without enable_trace().
void set_trace_scheduler(const Scheduler* scheduler);

}  // namespace pairstore::simulation
