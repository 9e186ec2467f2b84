#pragma once

#include "pool/state/pool_state.h"
#include "shelf/client/shelf_sessions.h"

namespace pairstore {

// Call while checkpoints fail. If the journal holds the deletion of a volume or a snapshot, lets
// each shelf with a full file system give up its spare space.
void request_spare_space(const PoolState& state, ShelfSessions& shelves);

}  // namespace pairstore
