#pragma once

#include "cli/command.h"

namespace pairstore {

void add_bench_command(Command& root);

}  // namespace pairstore
