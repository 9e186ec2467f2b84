#pragma once

#include "cli/command.h"
#include "cli/deployment/config_generator.h"

namespace pairstore {

// Adds the options that `dev up` and `config generate` share. The result returns their values.
std::function<GeneratorOptions()> add_cluster_options(Command& command);

}  // namespace pairstore
