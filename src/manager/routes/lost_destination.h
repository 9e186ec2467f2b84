#pragma once

#include "manager/manager.h"

namespace pairstore {

// Returns the volumes of state, an export of source in its cutover, to source. No node can prove
// that the destination's controllers have stopped, so this fails unless is_confirmed_stopped. It
// also fails if one answers, or is silent and its pair has not been removed.
Status abandon_destination(Manager& manager, const PoolLocator& source,
                           const proto::MoveExport& state, bool is_confirmed_stopped,
                           Duration timeout);

}  // namespace pairstore
