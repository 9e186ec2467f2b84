// How much of a pair's and a pool's capacity is in use, for placement and balancing.
#pragma once

#include <span>

#include "manager/admin/pool_view.h"

namespace pairstore {

// Returns the recent load on all pools of one pair, as a fraction of what one controller can carry:
// the larger of its write rate and its event loops' busy time. Above 1, a takeover overloads it.
double estimate_survivor_load(std::span<const PoolView> pair_views);

// Returns the number of 8 KiB writes that load a controller as much as these requests do.
double count_equivalent_writes(double reads, double read_bytes, double writes, double write_bytes);

uint64_t get_capacity_bytes(const PoolView& view);
// Used or reserved, without the deleted volumes, which the pool purges when it lacks space.
uint64_t get_taken_bytes(const PoolView& view);

}  // namespace pairstore
