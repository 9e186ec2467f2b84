#pragma once

#include <atomic>
#include <memory>

#include "base/task.h"
#include "config/cluster_config.h"
#include "controller/shared_threads.h"
#include "frontend/memory_budget.h"
#include "frontend/target_directory.h"
#include "ha/pending_resize.h"
#include "protocol/admin.pb.h"
#include "runtime/runtime.h"
#include "telemetry/events/event_log.h"

namespace pairstore {

class SharedSpeedState;

// All that one controller does for one pool, as its owner or as the partner. It runs on one event
// loop, its hosts' connections on the shared threads, and its store on that loop's worker.
// Destroying it without shut_down() writes nothing, and so is equivalent to a crash.
class PoolNode {
 public:
  virtual ~PoolNode() = default;

  [[nodiscard]] virtual proto::PoolStatus get_status() const = 0;

  // Stops all activity, syncs the journal and marks it as valid across a reboot. Blocks. Only
  // destruction may follow.
  virtual Status shut_down() = 0;
};

struct PoolNodeOptions {
  PoolLocator pool;
  size_t controller_index = 0;
  // Random, nonzero and new for each start of the controller. Its watchdog reports the same value.
  uint64_t incarnation = 0;
  // The contents of the key file. If it is empty, a new pool is not encrypted.
  std::string master_key;
  // Reads the key files, at the start and for a rotation. See load_master_keys().
  std::function<Result<std::vector<std::string>>()> load_master_keys = [] {
    return std::vector<std::string>();
  };
  // Optional. Returns the keys that a restart would find, without blocking.
  std::function<std::vector<std::string>()> get_stored_keys;
  // Makes the key files durable without blocking the loop.
  std::function<Task<Status>()> sync_key_files = []() -> Task<Status> { co_return Status(); };
  std::function<bool()> has_new_key_file = [] { return false; };
  // Reads the audit log of the process without blocking the loop.
  std::function<Task<Result<proto::AuditRecords>>(proto::AuditQuery)> read_audit_log =
      [](proto::AuditQuery) -> Task<Result<proto::AuditRecords>> {
    co_return proto::AuditRecords();
  };
  // Of the process.
  uint32_t core_count = 0;
  // Smaller only in simulations.
  uint64_t memory_budget_bytes = MemoryBudget::kDefaultSize;
  std::function<Duration()> get_busy_time = Duration::zero;
  // Only for reports.
  std::function<Duration()> get_unix_time = Duration::zero;
  // See ServerCertificate::get_expiry_time().
  std::function<int64_t()> get_certificate_expiry_time = [] { return 0; };
  std::shared_ptr<EventLog> events = std::make_shared<EventLog>(Duration::zero);
  // Makes the whole process restart shortly after it has succeeded.
  std::function<Task<Status>(std::string wrapped_pool_key)> request_restart =
      [](std::string) -> Task<Status> { co_return Status(); };
  // Shared by the pools of one controller. If threads is null, the pool starts its own.
  std::shared_ptr<SharedThreads> threads;
  std::shared_ptr<TargetDirectory> targets = std::make_shared<TargetDirectory>();
  std::shared_ptr<std::atomic<size_t>> running_probe_count =
      std::make_shared<std::atomic<size_t>>();
  // Shared by the pools of a controller. Null gives this node one of its own, without a CPU probe.
  std::shared_ptr<SharedSpeedState> speed;
  PendingJournalResize journal_resize;
};

// Maps the pool's journal region and starts listening. link_network carries the pair link, and
// runtime all other connections.
Result<std::unique_ptr<PoolNode>> start_pool_node(Runtime& runtime, Network& link_network,
                                                  const PoolNodeOptions& options);

}  // namespace pairstore
