// Measures the load that a controller sustains, by saturating it. See docs/moving-volumes.md.
#pragma once

#include "manager/manager.h"

namespace pairstore {

inline constexpr Duration kDefaultProbeDuration = std::chrono::seconds(10);

// Writes to a temporary volume for duration, and stores and returns the equivalent writes per
// second that the controller has served in the second half, those of hosts included.
Result<double> measure_capacity(Manager& manager, const std::string& controller_name,
                                Duration duration);

// Purges the temporary volumes that are in previous_names and still recorded, and replaces
// previous_names. Call at intervals that are much longer than a measurement.
Status purge_abandoned_probe_volumes(Manager& manager, StoredValues& previous_names);
// Returns the stored results by controller name.
Result<std::map<std::string, double>> read_capacities(KeyValueStore& store);

}  // namespace pairstore
