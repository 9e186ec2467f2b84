#pragma once

#include <functional>
#include <list>

#include "base/task.h"
#include "runtime/clock.h"

namespace pairstore {

Task<> sleep_for(Clock& clock, Duration delay);

// Lets the event loop handle other events in the middle of a long computation.
Task<> yield_to_event_loop(Clock& clock);

// A condition variable for the coroutines of one event loop. Waiters resume from the event loop,
// never inside notify_all(). It must outlive the tasks that wait on it.
class Condition {
 public:
  explicit Condition(Clock& clock) : clock_(clock) {}

  void notify_all();

  // Resumes at the next notify_all(), or after timeout.
  Task<> wait(std::optional<Duration> timeout = std::nullopt);

  // Evaluates predicate now and after each notification. Returns false if timeout passes first.
  Task<bool> wait_until(std::function<bool()> predicate,
                        std::optional<Duration> timeout = std::nullopt);

 private:
  Clock& clock_;
  std::list<Timer*> waiters_;
};

// Lets a coroutine wait for task together with the other events of condition.
template <typename T>
Task<T> notify_on_completion(Task<T> task, Condition& condition) {
  T result = co_await task;
  condition.notify_all();
  co_return result;
}

}  // namespace pairstore
