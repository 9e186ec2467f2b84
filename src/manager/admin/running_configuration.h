// A controller reads the cluster file only when it starts, so an operator's copy can differ.
#pragma once

#include "manager/admin/pool_view.h"

namespace pairstore {

struct RunningConfiguration {
  PoolConfig pool;
  Settings settings;
};

// Returns what the controller that sent status runs with. The values that status lacks, as when no
// controller has answered, come from the cluster file of pool.
RunningConfiguration get_running_configuration(const PoolLocator& pool,
                                               const proto::PoolStatus& status);

// Returns the value that a controller runs with for a key of format_controller_values(), or nullopt
// if it has not answered or is of an older release.
std::optional<std::string> find_running_value(const PoolView& view, size_t controller_index,
                                              const std::string& key);

// Names the values with which a controller runs that differ from the caller's cluster file. Empty
// if there are none.
std::string describe_configuration_mismatch(const PoolView& view);

}  // namespace pairstore
