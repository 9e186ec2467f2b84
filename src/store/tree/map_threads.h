#pragma once

#include "base/lifetime_guard.h"
#include "base/task_set.h"
#include "store/stripes/layout_publisher.h"
#include "store/tree/page_store.h"

namespace pairstore {

// Runs jobs that read committed pages and blocks on a store's encoder threads. They share the page
// cache, and read the disks over their own connections. They repair nothing and wait for no disk,
// so the store's thread repeats the work of a job that fails.
class MapThreads {
 public:
  // What a job may use, besides its own copies of values.
  struct Context {
    stripes::ArrayReplica& array;
    PageStore& pages;
  };

  template <typename T>
  using Job = std::move_only_function<Task<T>(Context)>;

  MapThreads(EncoderThreads threads, stripes::LayoutPublisher& layouts, PageCache& cache);
  MapThreads(const MapThreads&) = delete;
  MapThreads& operator=(const MapThreads&) = delete;
  // Blocks until the threads have cancelled their jobs.
  ~MapThreads();

  [[nodiscard]] bool is_empty() const { return threads_.empty(); }
  [[nodiscard]] size_t get_count() const { return threads_.size(); }

  // Requires !is_empty(). job stays alive until its task ends. on_complete runs from the event
  // loop of the store's thread, and not after this object's destruction.
  template <typename T>
  void start_job(Job<T> job, Callback<T> on_complete) {
    post_job([job = std::move(job), on_complete = std::move(on_complete)](Context context) mutable {
      return bind_result(job(context), std::move(on_complete));
    });
  }

 private:
  struct ThreadState;
  struct Thread {
    WorkerLoop* loop;
    std::unique_ptr<ThreadState> state;  // Only for the thread of loop.
    size_t job_count = 0;
  };

  template <typename T>
  static Task<Callback<>> bind_result(Task<T> task, Callback<T> on_complete) {
    T result = co_await task;
    co_return [result = std::move(result), on_complete = std::move(on_complete)]() mutable {
      on_complete(std::move(result));
    };
  }

  // The job's result runs on the store's thread.
  void post_job(Job<Callback<>> job);
  Task<> run_job(Thread& thread, Job<Callback<>> job);

  WorkerLoop* store_loop_;
  stripes::LayoutPublisher& layouts_;
  std::vector<Thread> threads_;
  LifetimeGuard lifetime_;
};

}  // namespace pairstore
