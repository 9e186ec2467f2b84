#pragma once

#include "base/lifetime_guard.h"
#include "copier/move_copier.h"
#include "pool/state/pool_state.h"
#include "replication/sender_set.h"

namespace pairstore {

// Runs the senders of a pool's replications and the copy jobs of its moves, while this controller
// owns it. Their thread starts with the first of them, and the pool's loop only admits their reads.
class CopierThread {
 public:
  CopierThread(Runtime& runtime, const PoolLocator& pool, size_t core_count, Logger logger)
      : runtime_(runtime), pool_(pool), core_count_(core_count), logger_(std::move(logger)) {}
  CopierThread(const CopierThread&) = delete;
  CopierThread& operator=(const CopierThread&) = delete;
  ~CopierThread();

  // Call periodically. state is null unless this controller is the owner.
  void update_senders(const PoolState* state);
  // See CopyJobExecutor.
  void execute_copy_job(proto::MoveQuery query, Callback<Status> on_complete);

 private:
  Status start_thread();

  Runtime& runtime_;
  PoolLocator pool_;
  size_t core_count_;
  Logger logger_;
  std::optional<uint64_t> metadata_version_;
  SenderAssignments assignments_;
  std::unique_ptr<WorkerLoop> worker_;
  LifetimeGuard lifetime_;
  // For the worker.
  std::unique_ptr<SenderSet> senders_;
  std::unique_ptr<MoveCopier> move_copier_;
};

}  // namespace pairstore
