#pragma once

#include "runtime/runtime.h"
#include "simulation/runtime/random.h"

namespace pairstore::simulation {

// The worker shares the event loop of runtime. Callbacks in each direction have random delays, so
// that each side acts on outdated knowledge of the other, as two threads do.
std::unique_ptr<WorkerLoop> create_simulated_worker(Runtime& runtime, Random& random);

}  // namespace pairstore::simulation
