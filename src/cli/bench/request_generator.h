#pragma once

#include "cli/bench/load_host.h"

namespace pairstore {

// The timed phase of one host. Sends requests until the workload's duration has passed since
// start_time or should_stop is set, and returns once they have all completed. In an open loop the
// host issues rate_share of the workload's rate.
Task<> generate_requests(LoadHost& host, TimePoint start_time, double rate_share);

}  // namespace pairstore
