// Planned takeover and giveback: the one procedure by which an owner gives its pool to the partner.
#pragma once

#include "ha/handover_policy.h"

namespace pairstore {

// On success the epoch has ended, and the partner runs take_pool(). On failure the owner serves on.
Task<Status> hand_over_pool(const NodeContext& node, Ownership& ownership, HandoverPolicy& policy,
                            std::string reason, bool ignores_host_paths);

}  // namespace pairstore
