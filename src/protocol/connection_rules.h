#pragma once

#include <algorithm>
#include <cstdint>

#include "config/settings.h"
#include "protocol/access.pb.h"

namespace pairstore {

// Bounds the connections and sessions of one host in one pool. A gateway needs up to two for each
// mapped volume, and a move can bring any number of those into a pool. All pools of a remote
// cluster share one host. host is null if the pool does not know it.
inline uint64_t get_host_connection_limit(const Settings::Connections& settings,
                                          const proto::HostRecord* host, size_t mapping_count) {
  if (host != nullptr && host->is_remote()) {
    return std::max<uint64_t>(settings.max_count_per_host, settings.max_count / 2);
  }
  return std::max<uint64_t>(settings.max_count_per_host, 2 * mapping_count);
}

}  // namespace pairstore
