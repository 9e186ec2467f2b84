#include "manager/admin/pair_load.h"

#include <algorithm>

namespace pairstore {

double estimate_survivor_load(std::span<const PoolView> pair_views) {
  double writes_per_second = 0;
  double busy_core_count = 0;
  uint32_t core_count = UINT32_MAX;
  for (const PoolView& view : pair_views) {
    writes_per_second += view.get_best_reply().load().writes_per_second();
    busy_core_count += view.get_best_reply().load().busy_fraction();
    for (const Result<proto::PoolStatus>& reply : view.replies) {
      if (reply && reply->core_count() > 0) core_count = std::min(core_count, reply->core_count());
    }
  }
  const Settings& settings = pair_views.front().pool.get_settings();
  return std::max(writes_per_second / settings.placement.survivor_writes_per_second,
                  busy_core_count / core_count);
}

}  // namespace pairstore
