#pragma once

#include <absl/functional/function_ref.h>

#include "base/types.h"

namespace pairstore {

class Runtime;

// A second event loop, which runs concurrently with the loop that started it, its parent. Callbacks
// run in the order in which they were passed. Destroying it runs those that the worker has been
// given, and then stops it.
class WorkerLoop {
 public:
  virtual ~WorkerLoop() = default;

  // For profilers. name has at most 15 characters.
  virtual void set_name(const char* /*name*/) {}

  // For the parent, and for its other workers.
  virtual void post_to_worker(Callback<> callback) = 0;
  // Blocks the caller until function has returned, so function may use the objects of both loops.
  virtual void run_on_worker(absl::FunctionRef<void()> function) = 0;

  // For any thread. The total time in which the worker has neither waited nor polled.
  [[nodiscard]] virtual Duration get_busy_time() const = 0;

  // For the worker.
  virtual void post_to_parent(Callback<> callback) = 0;
  virtual Runtime& get_runtime() = 0;
};

}  // namespace pairstore
