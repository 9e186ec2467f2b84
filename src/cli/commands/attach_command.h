#pragma once

#include "cli/command.h"

namespace pairstore {

// Adds `pairstore attach`, the NBD gateway.
void add_attach_command(Command& root);

}  // namespace pairstore
