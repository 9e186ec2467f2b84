#pragma once

#include "pool/state/pool_state.h"

namespace pairstore {

// Returns the action for the audit log, or an empty string if command changes no access right.
// Call before the command is applied.
std::string describe_access_change(const PoolState& state, const proto::Command& command,
                                   ClientId client_id);

}  // namespace pairstore
