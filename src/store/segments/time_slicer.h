#pragma once

#include <deque>
#include <variant>

#include "base/task.h"
#include "runtime/clock.h"

namespace pairstore {

// Limits the computation that any number of coroutines do in one event loop iteration. Costs are
// estimates and not measurements, so that the simulator yields at the same points as production.
class TimeSlicer {
 public:
  explicit TimeSlicer(Clock& clock);

  [[nodiscard]] Clock& get_clock() const { return clock_; }
  // Charges cost to the current slice, or waits, in FIFO order, for a slice that has time left.
  Task<> reserve_time(Duration cost);

 private:
  void run_slice();

  Clock& clock_;
  Duration used_time_{};
  std::deque<Callback<std::monostate>> waiters_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace pairstore
