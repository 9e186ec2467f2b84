#pragma once

#include "manager/manager.h"

namespace pairstore {

// Returns the volumes of state, an export of source in its cutover, to source. Fails unless the
// destination's controllers have provably stopped, or an operator has removed their pair.
Status abandon_destination(Manager& manager, const PoolLocator& source,
                           const proto::MoveExport& state, Duration timeout);

}  // namespace pairstore
