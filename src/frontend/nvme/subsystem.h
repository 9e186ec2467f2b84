#pragma once

#include "base/logger.h"
#include "frontend/nvme/host_access.h"
#include "frontend/nvme/host_statistics.h"
#include "frontend/nvme/identifiers.h"
#include "frontend/pool_port.h"
#include "runtime/runtime.h"

namespace pairstore::nvme {

// What the associations of one pool on one controller share. They are of the pool's own subsystem,
// or of one that a volume has kept when it moved here.
struct Subsystem {
  Runtime& runtime;
  PoolLocator pool;
  Logger logger;
  PoolPort& port;
  std::shared_ptr<const HostIndex> hosts;  // Null while this controller's copy may be out of date.
  uint32_t id_offset = 0;                  // Of the last view.
  std::map<std::string, HostStatistics> statistics_by_host;  // By name.
  TimePoint start_time;
  // Destroys the queues and associations that are closed.
  std::unique_ptr<Timer> cleanup_timer;

  // Nil until this controller has read the pool's mailbox.
  [[nodiscard]] Uuid get_uuid() const {
    return port.find_target_uuid(pool.pool_index).value_or(Uuid());
  }
  [[nodiscard]] SubsystemName get_name() const { return {pool.get_pool().name, get_uuid()}; }
  [[nodiscard]] std::string get_nqn() const { return format_subsystem_nqn(get_name()); }
  [[nodiscard]] bool has_reservations() const {
    return port.has_feature(pairstore::Feature::kPersistentReservations);
  }
};

}  // namespace pairstore::nvme
