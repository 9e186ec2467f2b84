#pragma once

#include <deque>

#include "runtime/clock.h"
#include "simulation/runtime/scheduler.h"

namespace pairstore::simulation {

// The event loop and the clock of one process. An iteration runs the ready events, then the
// zero-delay timers, then flushes output. Each callback is one Scheduler event, so a fault can
// occur between any two.
class EventLoop {
 public:
  explicit EventLoop(Scheduler& scheduler);

  [[nodiscard]] TimePoint get_time() const;
  std::unique_ptr<Timer> create_timer(Callback<> on_expiry);
  // 100 is the rate of the Scheduler's time.
  void set_clock_rate(int64_t percent);
  // Time from the first ready event to the start of an iteration. More time makes larger batches.
  void set_wakeup_latency(DurationRange latency) { wakeup_latency_ = latency; }

  void post_event(Callback<> callback);
  void post_flush(Callback<> callback);

  void set_frozen(bool is_frozen);
  [[nodiscard]] bool is_frozen() const { return is_frozen_; }
  [[nodiscard]] bool is_in_callback() const { return is_in_callback_; }
  // Drops all queued callbacks and permanently disables the existing timers.
  void discard_events();

 private:
  class LoopTimer;

  void schedule_step();
  void run_step();
  std::deque<Callback<>>* find_next_queue();

  Scheduler& scheduler_;
  TimePoint time_at_rate_change_;
  Duration elapsed_at_rate_change_{};
  int64_t clock_rate_percent_ = 100;
  DurationRange wakeup_latency_{std::chrono::microseconds(1), std::chrono::microseconds(1)};

  std::deque<Callback<>> next_events_;
  std::deque<Callback<>> current_events_;
  std::deque<Callback<>> zero_delay_timers_;
  std::deque<Callback<>> flushes_;
  uint64_t generation_ = 0;
  bool is_in_iteration_ = false;
  bool is_step_scheduled_ = false;
  bool is_in_callback_ = false;
  bool is_frozen_ = false;
};

}  // namespace pairstore::simulation
