#include "runtime/job_pool.h"

#include <algorithm>

namespace pairstore {
namespace {

constexpr Duration kThreadIdleTimeout = std::chrono::seconds(5);
constexpr size_t kCoresPerJobThread = 3;
constexpr size_t kMaxJobThreadCount = 8;

}  // namespace

void JobPool::Queue::submit_job(const std::shared_ptr<Job>& job, Order order) {
  {
    const std::scoped_lock lock(pool_.mutex_);
    if (is_empty()) pool_.ready_queues_.push_back(shared_from_this());
    while (!stacked_jobs_.empty() && stacked_jobs_.front().expired()) stacked_jobs_.pop_front();
    (order == Order::kOldestFirst ? ordered_jobs_ : stacked_jobs_).push_back(job);
  }
  pool_.activate_thread();
}

JobPool::JobPool(Runtime& runtime, const char* thread_name, size_t core_count)
    : runtime_(runtime),
      thread_name_(thread_name),
      max_thread_count_(
          std::clamp<size_t>(core_count / kCoresPerJobThread, 1, kMaxJobThreadCount)) {}

JobPool::~JobPool() {
  {
    const std::scoped_lock lock(mutex_);
    ready_queues_.clear();
  }
  // A running job still uses the handle of its thread.
  for (const auto& thread : threads_) thread->run_on_worker([] {});
}

void JobPool::activate_thread() {
  WorkerLoop* thread = nullptr;
  {
    const std::scoped_lock lock(mutex_);
    if (!idle_threads_.empty()) {
      thread = idle_threads_.back();
      idle_threads_.pop_back();
    }
  }
  if (thread == nullptr && threads_.size() < max_thread_count_) {
    if (auto started = runtime_.start_worker()) {
      thread = threads_.emplace_back(std::move(*started)).get();
      thread->set_name(thread_name_);
    }
  }
  if (thread != nullptr) thread->post_to_worker([this, thread] { run_next_job(*thread); });
  if (!timer_) timer_ = runtime_.create_timer([this] { handle_timer(); });
  timer_->start(threads_.empty() ? kYieldDelay : kThreadIdleTimeout);
}

std::shared_ptr<JobPool::Job> JobPool::take_next_job(WorkerLoop* thread) {
  const std::scoped_lock lock(mutex_);
  while (!ready_queues_.empty()) {
    std::shared_ptr<Queue> queue = std::move(ready_queues_.front());
    ready_queues_.pop_front();
    std::shared_ptr<Job> job;
    if (queue->ordered_jobs_.empty()) {
      job = queue->stacked_jobs_.back().lock();
      queue->stacked_jobs_.pop_back();
    } else {
      job = queue->ordered_jobs_.front().lock();
      queue->ordered_jobs_.pop_front();
    }
    if (!queue->is_empty()) ready_queues_.push_back(std::move(queue));
    if (!job) continue;
    if (thread != nullptr) ++incomplete_count_;
    return job;
  }
  if (thread != nullptr) idle_threads_.push_back(thread);
  return nullptr;
}

// Each job is a callback of its own, so that hang detection sees the thread's progress.
void JobPool::run_next_job(WorkerLoop& thread) {
  std::shared_ptr<Job> job = take_next_job(&thread);
  if (!job) return;
  job->run(thread.get_runtime());
  std::weak_ptr<Job> weak_job = std::exchange(job, nullptr);
  thread.post_to_parent(
      [this, lifetime = lifetime_.make_observer(), weak_job = std::move(weak_job)] {
        if (lifetime.expired()) return;
        {
          const std::scoped_lock lock(mutex_);
          --incomplete_count_;
        }
        if (const auto completed = weak_job.lock()) completed->complete();
      });
  thread.post_to_worker([this, &thread] { run_next_job(thread); });
}

void JobPool::handle_timer() {
  if (threads_.empty()) {  // Descriptors are exhausted.
    const std::shared_ptr<Job> job = take_next_job(nullptr);
    if (!job) return;
    timer_->start(kYieldDelay);
    job->run(runtime_);
    job->complete();
    return;
  }
  {
    const std::scoped_lock lock(mutex_);
    if (idle_threads_.size() < threads_.size() || incomplete_count_ > 0) {
      timer_->start(kThreadIdleTimeout);
      return;
    }
    idle_threads_.clear();
  }
  threads_.clear();
}

}  // namespace pairstore
