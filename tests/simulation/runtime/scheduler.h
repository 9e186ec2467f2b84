#pragma once

#include <functional>
#include <queue>
#include <vector>

#include "base/error.h"
#include "base/task.h"
#include "simulation/runtime/random.h"

namespace pairstore::simulation {

// Simulated time, the global event queue and the only source of randomness.
class Scheduler {
 public:
  static constexpr Duration kDefaultTimeout = std::chrono::minutes(10);

  explicit Scheduler(uint64_t seed) : random_(seed) {}

  [[nodiscard]] Duration get_elapsed_time() const { return elapsed_time_; }
  [[nodiscard]] uint64_t get_event_count() const { return event_count_; }
  Random& get_random() { return random_; }

  // Runs callback outside every process. Events with equal times run in the order of scheduling.
  void schedule_event(Duration delay, Callback<> callback);

  void run_for(Duration duration);
  // Evaluates predicate between any two events. Returns false if timeout passes first.
  bool run_until(const std::function<bool()>& predicate, Duration timeout = kDefaultTimeout);
  // Returns the result of task. Aborts if timeout passes first.
  template <typename T>
  T run_task(Task<T> task, Duration timeout = kDefaultTimeout) {
    const bool finished_before_timeout = run_until([&] { return !task.is_running(); }, timeout);
    PAIRSTORE_CHECK(finished_before_timeout);
    return task.take_result();
  }

 private:
  struct Event {
    Duration time;
    uint64_t sequence_number;
    size_t callback_index;

    auto operator<=>(const Event&) const = default;
  };

  bool run_next_event(Duration deadline);

  Random random_;
  Duration elapsed_time_{};
  uint64_t event_count_ = 0;
  std::priority_queue<Event, std::vector<Event>, std::greater<>> events_;
  // Stored outside the heap, because moving a Callback is an indirect call.
  std::vector<Callback<>> callbacks_;
  std::vector<size_t> free_callback_indexes_;
};

}  // namespace pairstore::simulation
