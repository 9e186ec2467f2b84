#pragma once

#include <algorithm>
#include <cstdint>

#include "config/settings.h"

namespace pairstore {

// Bounds the connections and sessions of one host in one pool. A gateway needs up to two for each
// mapped volume, and a move can bring any number of those into a pool.
inline uint64_t get_host_connection_limit(const Settings::Connections& settings,
                                          size_t mapping_count) {
  return std::max<uint64_t>(settings.max_count_per_host, 2 * mapping_count);
}

}  // namespace pairstore
