#pragma once

#include <map>

#include "frontend/nvme/authenticator.h"
#include "runtime/job_pool.h"

namespace pairstore::nvme {

// Executes Authentication Send commands on threads of their own. Each needs a modular
// exponentiation, which takes longer than a write, and hundreds of hosts can connect at once.
class AuthenticationWorker {
 public:
  struct Job {
    uint64_t connection_id;
    Authenticator authenticator;  // A copy, which replaces the queue's when the job completes.
    std::vector<ChapSecrets> secrets;
    Command command;
    Bytes data;
    Response response;
  };

  AuthenticationWorker(Runtime& runtime, size_t core_count, Callback<Job&> on_complete)
      : on_complete_(std::move(on_complete)), pool_(runtime, "authentication", core_count) {}

  // A connection has at most one job.
  void submit_job(Job job);
  void cancel_jobs(absl::FunctionRef<bool(uint64_t connection_id)> has_ended);

 private:
  class PendingJob;

  Callback<Job&> on_complete_;
  JobPool pool_;
  std::shared_ptr<JobPool::Queue> queue_ = pool_.create_queue();
  std::map<uint64_t, std::shared_ptr<PendingJob>> jobs_;  // By connection ID.
};

}  // namespace pairstore::nvme
