#include "manager/admin/pair_load.h"

#include <algorithm>

#include "manager/admin/running_configuration.h"
#include "protocol/pool_space.h"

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

double count_equivalent_writes(double reads, double read_bytes, double writes, double write_bytes) {
  constexpr double kEquivalentWriteSize = 8192;
  // A controller sends a written byte three times, and a read byte once.
  constexpr double kReadsPerWrite = 3;
  return std::max(writes, write_bytes / kEquivalentWriteSize) +
         (std::max(reads, read_bytes / kEquivalentWriteSize) / kReadsPerWrite);
}

uint64_t get_capacity_bytes(const PoolView& view) {
  const proto::PoolStatus& status = view.get_best_reply();
  return get_usable_capacity_bytes(
      status.space(), get_running_configuration(view.pool, status).pool.capacity_bytes);
}

uint64_t get_taken_bytes(const PoolView& view) {
  const proto::PoolStatus& status = view.get_best_reply();
  return status.used_bytes() + status.space().reserved_bytes() -
         std::min(status.used_bytes(), status.space().deleted_bytes());
}

}  // namespace pairstore
