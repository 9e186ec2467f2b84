// A data loss must not discard more LUNs of a host than LunAllocator then retires.
#pragma once

#include "pool/state/pool_state.h"

namespace pairstore {

// Returns the names of the hosts to which command maps a volume, also a moving or deleted one.
std::vector<std::string> list_mapped_hosts(const VolumeCatalog& catalog,
                                           const proto::Command& command);

// Returns the mappings, by host name, that the activation or the revert of a move would add.
std::map<std::string, size_t> count_moving_mappings(const PoolState& state);

// True if command must wait for a checkpoint, because it could otherwise issue too many LUNs.
bool exceeds_discardable_luns(const PoolState& state, const proto::Command& command);

}  // namespace pairstore
