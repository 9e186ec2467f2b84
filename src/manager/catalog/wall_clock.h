#pragma once

#include <cstdint>

namespace pairstore {

// Returns the Unix time without the forward steps since this process started. Use it to decide that
// something has expired.
int64_t get_earliest_unix_seconds();

}  // namespace pairstore
