#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/error.h"
#include "base/lifetime_guard.h"
#include "base/types.h"
#include "protocol/move.pb.h"

namespace pairstore {

// Has another thread execute a query's copy_job, and calls the callback from the caller's loop.
using CopyJobExecutor = std::function<void(proto::MoveQuery, Callback<Status>)>;

// Executes each copy job of a pool's moves once. Otherwise a resent one could overwrite what a
// later job has copied, with data that it had read before.
class CopyJobTable {
 public:
  void set_executor(CopyJobExecutor executor) { executor_ = std::move(executor); }

  // Requires a query of its move's current round. on_complete may run inside the call.
  void submit_job(const proto::MoveQuery& query, Callback<Status> on_complete);
  // Forgets the rounds for which is_current returns false.
  void remove_rounds(const std::function<bool(uint64_t move_id, uint64_t round)>& is_current);

 private:
  struct Job {
    std::optional<Status> result;
    std::vector<Callback<Status>> waiters;
  };
  struct Round {
    uint64_t first_unanswered = 0;
    std::map<uint64_t, std::shared_ptr<Job>> jobs;  // By number.
  };

  CopyJobExecutor executor_;
  std::map<std::pair<uint64_t, uint64_t>, Round> rounds_;  // By move ID and round.
  LifetimeGuard lifetime_;
};

}  // namespace pairstore
