#pragma once

#include "pool/requests/reply_queue.h"
#include "pool/state/pool_state.h"

namespace pairstore {

// The check of a registered host's request on arrival: its credential is current, and the session
// is its own. The rights to a volume are checked later, when the request leaves every queue.
Status check_sender(const PoolState& state, const RequestContext& context);

}  // namespace pairstore
