// Coroutines for control paths. Data paths use callbacks.
//
// g++ 12 miscompiles aggregate and lambda temporaries with non-trivial members inside a co_await
// expression, and co_await inside a conditional expression. Bind such values to named locals.
#pragma once

#include <coroutine>
#include <exception>
#include <memory>
#include <optional>
#include <utility>

#include "base/types.h"

namespace pairstore {
namespace task_internal {

template <typename T>
struct ResultStorage {
  void return_value(T value) { result.emplace(std::move(value)); }
  T take_result() { return std::move(result).value(); }
  std::optional<T> result;
};

template <>
struct ResultStorage<void> {
  void return_void() {}
  void take_result() {}
};

}  // namespace task_internal

// A coroutine that starts when it is called and runs until it first suspends, so several tasks can
// be started and then awaited in turn. Destroying the Task cancels the coroutine at its suspension
// point. A coroutine must not cause its own Task to be destroyed while it runs.
template <typename T = void>
class [[nodiscard]] Task {
 public:
  struct promise_type : task_internal::ResultStorage<T> {
    struct FinalAwaiter : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> handle) noexcept {
        return handle.promise().continuation;
      }
    };

    Task get_return_object() { return Task(Handle::from_promise(*this)); }
    std::suspend_never initial_suspend() noexcept { return {}; }
    FinalAwaiter final_suspend() noexcept { return {}; }
    void unhandled_exception() { std::terminate(); }

    std::coroutine_handle<> continuation = std::noop_coroutine();
  };

  Task() = default;
  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  Task& operator=(Task&& other) noexcept {
    const Task previous(std::exchange(handle_, std::exchange(other.handle_, {})));
    return *this;
  }
  ~Task() {
    if (handle_) handle_.destroy();
  }

  [[nodiscard]] bool is_running() const { return handle_ && !handle_.done(); }

  // Requires that the coroutine has returned.
  T take_result() { return handle_.promise().take_result(); }

  // A Task can be awaited once.
  auto operator co_await() const noexcept {
    struct Awaiter {
      [[nodiscard]] bool await_ready() const { return handle.done(); }
      void await_suspend(std::coroutine_handle<> caller) { handle.promise().continuation = caller; }
      T await_resume() { return handle.promise().take_result(); }
      Handle handle;
    };
    return Awaiter{handle_};
  }

 private:
  using Handle = std::coroutine_handle<promise_type>;
  explicit Task(Handle handle) : handle_(handle) {}

  Handle handle_;
};

// Adapts a callback API to co_await:
//
//   Completion<Status> completion;
//   file.sync(completion.make_callback());
//   Status status = co_await completion;
//
// The callback resumes the coroutine inline. It does nothing once the Completion is destroyed.
template <typename T>
class Completion {
 public:
  Completion() = default;
  Completion(const Completion&) = delete;
  Completion& operator=(const Completion&) = delete;
  ~Completion() { state_->waiter = nullptr; }

  Callback<T> make_callback() {
    return [state = state_](T value) {
      state->return_value(std::move(value));
      if (state->waiter) std::exchange(state->waiter, nullptr).resume();
    };
  }

  auto operator co_await() const noexcept {
    struct Awaiter {
      [[nodiscard]] bool await_ready() const { return state->result.has_value(); }
      void await_suspend(std::coroutine_handle<> caller) { state->waiter = caller; }
      T await_resume() { return state->take_result(); }
      State* state;
    };
    return Awaiter{state_.get()};
  }

 private:
  struct State : task_internal::ResultStorage<T> {
    std::coroutine_handle<> waiter;
  };

  std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace pairstore
