#pragma once

#include "base/task_set.h"

namespace pairstore {

// Lets coroutines of the local event loop await tasks that run on a remote one. Destroy it only
// after the remote loop has stopped, or has called cancel_tasks().
class RemoteTaskRunner {
 public:
  // Runs its argument on one event loop, and is called from the other.
  using PostFunction = Callback<Callback<>>;

  RemoteTaskRunner(PostFunction post_to_remote, PostFunction post_to_local)
      : post_to_remote_(std::move(post_to_remote)), post_to_local_(std::move(post_to_local)) {}

  // For the local loop. Calls start_task on the remote loop. Cancelling the returned task does not
  // cancel the remote one.
  template <typename T>
  Task<T> run_task(std::move_only_function<Task<T>()> start_task) {
    Completion<T> completion;
    post_to_remote_([this, start_task = std::move(start_task),
                     on_result = completion.make_callback()]() mutable {
      remote_tasks_.add_task(forward_result(start_task(), std::move(on_result)));
    });
    co_return co_await completion;
  }

  // For the remote loop.
  void cancel_tasks() { remote_tasks_.cancel_tasks(); }

 private:
  template <typename T>
  Task<> forward_result(Task<T> task, Callback<T> on_result) {
    T result = co_await task;
    post_to_local_([on_result = std::move(on_result), result = std::move(result)]() mutable {
      on_result(std::move(result));
    });
  }

  PostFunction post_to_remote_;
  PostFunction post_to_local_;
  TaskSet remote_tasks_;
};

}  // namespace pairstore
