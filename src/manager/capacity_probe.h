// Measures the load that a controller sustains, by saturating it. See docs/moving-volumes.md.
#pragma once

#include "manager/manager.h"

namespace pairstore {

inline constexpr Duration kDefaultProbeDuration = std::chrono::seconds(10);

// Writes to a temporary volume for duration, and stores and returns the equivalent writes per
// second that the controller has served in the second half, those of hosts included.
Result<double> measure_capacity(Manager& manager, const std::string& controller_name,
                                Duration duration);

// Returns the stored results by controller name.
Result<std::map<std::string, double>> read_capacities(KeyValueStore& store);

}  // namespace pairstore
