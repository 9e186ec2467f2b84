#pragma once

#include "cli/command.h"
#include "dev/local_config.h"

namespace pairstore {

// Adds the options that `dev up` and `config generate` share. The result returns their values.
std::function<LocalClusterOptions()> add_cluster_options(Command& command);

}  // namespace pairstore
