#pragma once

#include "runtime/runtime.h"
#include "simulation/runtime/random.h"

namespace pairstore::simulation {

struct ThreadConditions {
  // That a wakeup of a worker or of its parent takes up to 10 ms, and not up to 50 us.
  double preemption_probability = 0.02;
};

// The worker shares the event loop of runtime. Callbacks in each direction have random delays, so
// that each side acts on outdated knowledge of the other, as two threads do. The worker runs no
// posted callback before stall_end_time. That and conditions can change, and must outlive it.
std::unique_ptr<WorkerLoop> create_simulated_worker(Runtime& runtime, Random& random,
                                                    const ThreadConditions& conditions,
                                                    const TimePoint& stall_end_time);
// Implements Runtime::share_worker().
std::unique_ptr<WorkerLoop> share_simulated_worker(WorkerLoop& worker, Random& random,
                                                   const ThreadConditions& conditions);

}  // namespace pairstore::simulation
