#pragma once

#include "simulation/simulator/run_context.h"

namespace pairstore::simulation {

// Flips bits or overwrites sectors among the live records on the log disk of a stopped shelf. The
// sector of the disk's last header is not overwritten: without it, nothing would show that the last
// records were ever written.
void damage_log_disk(RunContext& context, size_t shelf_index);

}  // namespace pairstore::simulation
