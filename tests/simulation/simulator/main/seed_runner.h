#pragma once

#include <string>

#include "base/test_hooks.h"
#include "base/types.h"

namespace pairstore::simulation {

struct SeedTotals {
  uint64_t failed_seed_count = 0;
  uint64_t request_count = 0;
  uint64_t fault_count = 0;
  Duration simulated_time{};
};

struct SeedSummary {
  SeedTotals totals;
  std::map<std::string, uint64_t> seed_counts_by_probe;
};

// Runs the seeds from first_seed up to but excluding end_seed in job_count child processes, and
// prints each failure. A seed that aborts or hangs fails without affecting the others.
SeedSummary run_seeds(uint64_t first_seed, uint64_t end_seed, size_t job_count, Mutation mutation);

}  // namespace pairstore::simulation
