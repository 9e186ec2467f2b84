#pragma once

#include <future>
#include <mutex>
#include <thread>

#include "base/task_set.h"
#include "host/client/cluster_client.h"
#include "runtime/linux/uring_runtime.h"
#include "runtime/periodic_timer.h"

namespace pairstore {

// A ClusterClient on an event loop thread of its own. Destruction closes its sessions.
class ClientThread {
 public:
  ClientThread(std::unique_ptr<UringRuntime> runtime, ClusterConfig cluster,
               ClusterClientOptions options);
  ~ClientThread();

  // Fails in a forked child, which has no copy of the thread, and after stop_at_exit().
  // Thread-safe.
  [[nodiscard]] Status check_process() const;
  // Ends the event loop after cancelling all requests, and waits for that. Thread-safe.
  void stop_at_exit();
  // Runs callback on the event loop, or at once with the error of check_process(). Thread-safe.
  void post(Callback<Status> callback);

  // Calls start with a callback, and blocks until the event loop calls that. Thread-safe.
  template <typename T, typename Start>
  Result<T> wait_for_callback(Start start) {
    if (const Status status = check_process(); !status) return forward_error(status);
    if (is_current_thread()) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "a blocking call from a completion callback would deadlock");
    }
    std::promise<Result<T>> promise;
    auto future = promise.get_future();
    start([promise = std::move(promise)](Result<T> result) mutable {
      promise.set_value(std::move(result));
    });
    try {
      return future.get();
    } catch (const std::future_error&) {
      return forward_error(check_process());  // stop_at_exit() has cancelled the callback's task.
    }
  }

  // get_client() and retain_task() are for the event loop's thread only.
  ClusterClient& get_client() { return client_; }
  void retain_task(Task<> task) { tasks_.add_task(std::move(task)); }

 private:
  [[nodiscard]] bool is_current_thread() const {
    return std::this_thread::get_id() == thread_.get_id();
  }

  uint64_t creation_fork_count_;
  std::mutex exit_mutex_;  // Orders post() and the change of is_exiting_.
  std::atomic<bool> is_exiting_ = false;
  std::promise<void> loop_end_;
  std::unique_ptr<UringRuntime> runtime_;
  ClusterConfig cluster_;
  ClusterClient client_;
  TaskSet tasks_;
  // If a seccomp filter blocks write(), neither post() nor the destructor can wake the event loop.
  PeriodicTimer wakeup_timer_{*runtime_, std::chrono::seconds(1), [] {}};
  std::jthread thread_;
};

}  // namespace pairstore
