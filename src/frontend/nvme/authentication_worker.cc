#include "frontend/nvme/authentication_worker.h"

namespace pairstore::nvme {

class AuthenticationWorker::PendingJob final : public JobPool::Job {
 public:
  PendingJob(AuthenticationWorker& worker, AuthenticationWorker::Job job)
      : worker_(worker), job_(std::move(job)) {}

  void run(Runtime& runtime) override {
    job_.response = job_.authenticator.handle_send(runtime, job_.secrets, job_.command, job_.data);
  }
  void complete() override {
    worker_.jobs_.erase(job_.connection_id);
    worker_.on_complete_(job_);
  }

 private:
  AuthenticationWorker& worker_;
  AuthenticationWorker::Job job_;
};

void AuthenticationWorker::submit_job(Job job) {
  std::shared_ptr<PendingJob>& pending = jobs_[job.connection_id];
  pending = std::make_shared<PendingJob>(*this, std::move(job));
  // Hosts wait a minute for a command, and give up an association if one of its queues fails.
  queue_->submit_job(pending, JobPool::Order::kOldestFirst);
}

void AuthenticationWorker::cancel_jobs(absl::FunctionRef<bool(uint64_t connection_id)> has_ended) {
  std::erase_if(jobs_, [has_ended](const auto& entry) { return has_ended(entry.first); });
}

}  // namespace pairstore::nvme
