#pragma once

#include <deque>
#include <mutex>

#include "base/lifetime_guard.h"
#include "runtime/runtime.h"

namespace pairstore {

// Runs computations that take longer than a host's request, such as public-key operations, on
// threads of their own. The threads exist only while there are jobs, and do not wait for the event
// loop between two of them, so a busy loop does not limit their rate.
class JobPool {
 public:
  // Releasing the last reference cancels a job. That can destroy it on one of the threads.
  class Job {
   public:
    virtual ~Job() = default;

    // On any thread, whose runtime this is.
    virtual void run(Runtime& runtime) = 0;
    // On the event loop.
    virtual void complete() = 0;
  };

  enum class Order : uint8_t {
    kOldestFirst,
    // After all others. In an overload, the client of the oldest job is about to time out, so in
    // the order of arrival none would succeed.
    kNewestFirst,
  };

  // The queues of a pool take turns. The pool must outlive the calls of submit_job().
  class Queue : public std::enable_shared_from_this<Queue> {
   public:
    explicit Queue(JobPool& pool) : pool_(pool) {}

    void submit_job(const std::shared_ptr<Job>& job, Order order);

   private:
    friend class JobPool;

    [[nodiscard]] bool is_empty() const { return ordered_jobs_.empty() && stacked_jobs_.empty(); }

    JobPool& pool_;
    // Guarded by the pool's mutex_.
    std::deque<std::weak_ptr<Job>> ordered_jobs_;
    std::deque<std::weak_ptr<Job>> stacked_jobs_;
  };

  // core_count is that of the process, most of whose cores are left to other work.
  JobPool(Runtime& runtime, const char* thread_name, size_t core_count);
  JobPool(const JobPool&) = delete;
  JobPool& operator=(const JobPool&) = delete;
  ~JobPool();

  std::shared_ptr<Queue> create_queue() { return std::make_shared<Queue>(*this); }

 private:
  // Gives the next job to an idle or new thread, unless all threads are busy.
  void activate_thread();
  // For any thread. Returns null, and marks thread as idle unless that is null, if no job waits.
  std::shared_ptr<Job> take_next_job(WorkerLoop* thread);
  void run_next_job(WorkerLoop& thread);
  void handle_timer();

  Runtime& runtime_;
  const char* thread_name_;
  size_t max_thread_count_;
  std::unique_ptr<Timer> timer_;
  LifetimeGuard lifetime_;
  std::mutex mutex_;
  // Guarded by mutex_.
  std::deque<std::shared_ptr<Queue>> ready_queues_;  // Those that have jobs.
  std::vector<WorkerLoop*> idle_threads_;
  size_t incomplete_count_ = 0;  // Of the jobs that a thread has taken.

  std::vector<std::unique_ptr<WorkerLoop>> threads_;
};

}  // namespace pairstore
