#pragma once

#include "cli/output.h"

namespace pairstore {

// volumes is an array of the API's descriptions.
void print_volume_table(const Json& volumes);

}  // namespace pairstore
