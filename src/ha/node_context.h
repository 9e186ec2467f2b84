#pragma once

#include "ha/detection/health_monitor.h"
#include "ha/detection/partner_monitor.h"
#include "ha/mirror/log_request_sender.h"
#include "ha/pending_resize.h"
#include "ha/replica.h"
#include "journal/local_log.h"
#include "pool/encryption/pool_key.h"
#include "store/worker/store_worker.h"

namespace pairstore {

// The parts of a controller's pool node that outlive every epoch.
struct NodeContext {
  Runtime& runtime;
  PoolLocator pool;
  size_t controller_index;
  uint64_t incarnation;
  MasterKeys master_keys;
  Logger logger;
  Replica& replica;
  LogThreads& log_threads;
  const std::unique_ptr<LogThreadShelves>& log_thread_shelves;  // Null without a log thread.
  LocalLog& local_log;
  ShelfClients& shelves;
  StoreWorker& store_worker;
  PartnerMonitor& partner;
  HealthMonitor& health;
  // Set while an operator asks for the pool's creation: its MailboxRecord.id_offset.
  const std::optional<uint32_t>& creation_id_offset;
  PendingJournalResize journal_resize;

  [[nodiscard]] const Settings& get_settings() const { return pool.get_settings(); }
  [[nodiscard]] const std::string& get_name() const {
    return pool.get_pair().controllers[controller_index].name;
  }
  [[nodiscard]] const std::string& get_partner_name() const {
    return pool.get_pair().controllers[1 - controller_index].name;
  }
  // Fails if record is that of a pool that does not exist, unless an operator is creating it.
  [[nodiscard]] Status check_pool_created(const proto::MailboxRecord& record) const {
    if (record.epoch() != 0 || creation_id_offset) return {};
    return make_error(ErrorCode::kFailedPrecondition,
                      "all three shelves are empty; if the pool has existed, mount the nodes' "
                      "directories and restart them; if it is new, run `pairstore pool create {}`",
                      pool.get_pool().name);
  }
  // True if journal.log selects the local logs for the pool of record.
  [[nodiscard]] bool uses_local_logs(const proto::MailboxRecord& record) const {
    return get_settings().journal.uses_local_logs(
        record.prefers_local_logs() &&
        (!local_log.is_in_memory() || record.has_shelves_in_memory()));
  }
  [[nodiscard]] bool is_home_owner() const {
    return controller_index == pool.get_pool().home_owner_index;
  }
};

}  // namespace pairstore
