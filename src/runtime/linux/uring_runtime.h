#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "base/task.h"
#include "runtime/linux/detached_stream.h"
#include "runtime/runtime.h"

namespace pairstore {

// The Linux Runtime: io_uring for disks and epoll for sockets (journal/0011-event-loop.md).
//
// It may be created on one thread and run on another, but only one thread at a
// time may use it, except for stop() and post(). The run methods must not be called from a
// callback.
class UringRuntime : public Runtime {
 public:
  static Result<std::unique_ptr<UringRuntime>> create();

  // Handles events until stop() is called. A stop() that precedes run() ends it after one
  // iteration.
  virtual void run() = 0;
  // Handles events until is_done() returns true. It is evaluated once per iteration. Ignores
  // stop().
  virtual void run_until(const std::function<bool()>& is_done) = 0;
  // Handles events until task has returned, and returns its result. Ignores stop().
  template <typename T>
  T run_task(Task<T> task) {
    run_until([&task] { return !task.is_running(); });
    return task.take_result();
  }

  // Continues a connection of another event loop on this one. The stream is paused.
  virtual Result<std::unique_ptr<Stream>> adopt_stream(DetachedStream detached) = 0;

  // Thread-safe and async-signal-safe. Callbacks posted before the call run before run() returns.
  virtual void stop() = 0;
  // Thread-safe. Runs callback from the event loop, in the order of the calls.
  virtual void post(Callback<> callback) = 0;

  // Thread-safe. The total time in which the loop has neither waited nor polled.
  [[nodiscard]] virtual Duration get_busy_time() const = 0;
  // The longest iteration of the loop or of its workers in the last one to two minutes.
  [[nodiscard]] virtual Duration get_longest_iteration() const = 0;

  // The loop increments *counter every 1 to 50 ms, unless it or a worker hangs. counter may be in
  // shared memory and must have no other writer. nullptr removes it.
  virtual void set_progress_counter(std::atomic<uint64_t>* counter) = 0;
};

}  // namespace pairstore
