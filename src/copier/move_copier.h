#pragma once

#include <map>

#include "base/task_set.h"
#include "copier/copy_channel.h"
#include "runtime/periodic_timer.h"

namespace pairstore {

// Executes the copy jobs of the moves out of one pool, as a client of that pool and of their
// destinations.
class MoveCopier {
 public:
  MoveCopier(Runtime& runtime, const PoolLocator& pool);

  // query has a copy_job.
  void start_job(proto::MoveQuery query, Callback<Status> on_complete);

 private:
  struct RoundClients;

  Task<> run_job(proto::MoveQuery query, Callback<Status> on_complete);
  Result<std::shared_ptr<RoundClients>> open_round(const proto::MoveQuery& query);
  Task<> close_idle_rounds();

  Runtime& runtime_;
  PoolLocator pool_;
  // By move ID and round.
  std::map<std::pair<uint64_t, uint64_t>, std::shared_ptr<RoundClients>> rounds_;
  TaskSet tasks_;
  PeriodicTimer cleanup_timer_;
};

}  // namespace pairstore
