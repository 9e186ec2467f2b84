#pragma once

#include <span>

#include "manager/admin/pool_view.h"

namespace pairstore {

// Returns the recent load on all pools of one pair, as a fraction of what one controller can carry:
// the larger of its write rate and its event loops' busy time. Above 1, a takeover overloads it.
double estimate_survivor_load(std::span<const PoolView> pair_views);

}  // namespace pairstore
