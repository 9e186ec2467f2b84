// How much of a pair's and a pool's capacity is in use, for placement and balancing.
#pragma once

#include <algorithm>
#include <span>

#include "manager/admin/pool_view.h"

namespace pairstore {

// The recent load on all pools of one pair, as fractions of what one controller can carry.
struct SurvivorLoad {
  // Above 1, a takeover overloads the survivor.
  [[nodiscard]] double get_value() const { return std::max(write_fraction, busy_fraction); }

  double write_fraction = 0;  // Of placement.survivor_writes_per_second.
  double busy_fraction = 0;   // The event loops' busy time, of the controller's cores.
};

SurvivorLoad measure_survivor_load(std::span<const PoolView> pair_views);
inline double estimate_survivor_load(std::span<const PoolView> pair_views) {
  return measure_survivor_load(pair_views).get_value();
}

uint64_t get_capacity_bytes(const PoolView& view);
// Used or reserved, without the deleted volumes, which the pool purges when it lacks space.
uint64_t get_taken_bytes(const PoolView& view);

}  // namespace pairstore
