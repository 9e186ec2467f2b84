#include "simulation/runtime/scheduler.h"

namespace pairstore::simulation {

void Scheduler::schedule_event(Duration delay, Callback<> callback) {
  PAIRSTORE_CHECK(delay >= Duration::zero());
  if (free_callback_indexes_.empty()) {
    free_callback_indexes_.push_back(callbacks_.size());
    callbacks_.emplace_back();
  }
  const size_t index = free_callback_indexes_.back();
  free_callback_indexes_.pop_back();
  callbacks_[index] = std::move(callback);
  events_.push({elapsed_time_ + delay, ++event_count_, index});
}

void Scheduler::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool Scheduler::run_until(const std::function<bool()>& predicate, Duration timeout) {
  const Duration deadline = elapsed_time_ + timeout;
  while (!predicate()) {
    if (!run_next_event(deadline)) {
      elapsed_time_ = deadline;
      return predicate();
    }
  }
  return true;
}

bool Scheduler::run_next_event(Duration deadline) {
  if (events_.empty() || events_.top().time > deadline) return false;
  const Event event = events_.top();
  events_.pop();
  elapsed_time_ = event.time;
  Callback<> callback = std::move(callbacks_[event.callback_index]);
  free_callback_indexes_.push_back(event.callback_index);
  callback();
  return true;
}

}  // namespace pairstore::simulation
