#include "simulation/runtime/event_loop.h"

#include <algorithm>

namespace pairstore::simulation {
namespace {

constexpr Duration kMaxClockOrigin = std::chrono::hours(1000);
// Longer delays are shortened to this, which prevents overflow and exceeds every simulation.
constexpr Duration kMaxTimerDelay = std::chrono::years(1);

}  // namespace

class EventLoop::LoopTimer final : public Timer {
 public:
  LoopTimer(EventLoop& loop, Callback<> on_expiry)
      : loop_(loop),
        generation_(loop.generation_),
        on_expiry_(std::make_shared<Callback<>>(std::move(on_expiry))) {}

  void start(Duration delay) override {
    cancel();
    if (generation_ != loop_.generation_) return;
    is_pending_ = true;
    delay = std::min(delay, kMaxTimerDelay);
    deadline_ = loop_.get_time() + delay;
    if (delay <= Duration::zero()) {
      loop_.zero_delay_timers_.push_back(bind_to_current_start(&LoopTimer::handle_expiry));
      loop_.schedule_step();
      return;
    }
    const Duration scaled_delay(divide_rounding_up(delay.count() * 100, loop_.clock_rate_percent_));
    loop_.scheduler_.schedule_event(scaled_delay, bind_to_current_start(&LoopTimer::post_expiry));
  }

  void cancel() override {
    ++version_;
    is_pending_ = false;
  }

  [[nodiscard]] bool is_pending() const override { return is_pending_; }

 private:
  // The result does nothing after a cancellation, a restart, destruction or a kill.
  Callback<> bind_to_current_start(void (LoopTimer::*method)()) {
    return [this, method, lifetime = std::weak_ptr(on_expiry_), version = version_] {
      if (!lifetime.expired() && version == version_ && generation_ == loop_.generation_) {
        (this->*method)();
      }
    };
  }

  void post_expiry() { loop_.post_event(bind_to_current_start(&LoopTimer::handle_expiry)); }

  void handle_expiry() {
    if (const Duration remaining = deadline_ - loop_.get_time(); remaining > Duration::zero()) {
      start(remaining);  // The clock rate has decreased.
      return;
    }
    is_pending_ = false;
    const auto on_expiry = on_expiry_;  // The callback may destroy this timer.
    (*on_expiry)();
  }

  EventLoop& loop_;
  uint64_t generation_;
  std::shared_ptr<Callback<>> on_expiry_;
  TimePoint deadline_;
  uint64_t version_ = 0;
  bool is_pending_ = false;
};

EventLoop::EventLoop(Scheduler& scheduler)
    : scheduler_(scheduler),
      time_at_rate_change_(scheduler.get_random().draw_duration({.max = kMaxClockOrigin})) {}

TimePoint EventLoop::get_time() const {
  return time_at_rate_change_ +
         (scheduler_.get_elapsed_time() - elapsed_at_rate_change_) * clock_rate_percent_ / 100;
}

std::unique_ptr<Timer> EventLoop::create_timer(Callback<> on_expiry) {
  return std::make_unique<LoopTimer>(*this, std::move(on_expiry));
}

void EventLoop::set_clock_rate(int64_t percent) {
  PAIRSTORE_CHECK(percent > 0);
  time_at_rate_change_ = get_time();
  elapsed_at_rate_change_ = scheduler_.get_elapsed_time();
  clock_rate_percent_ = percent;
}

void EventLoop::post_event(Callback<> callback) {
  next_events_.push_back(std::move(callback));
  schedule_step();
}

void EventLoop::post_flush(Callback<> callback) {
  flushes_.push_back(std::move(callback));
  schedule_step();
}

void EventLoop::set_frozen(bool is_frozen) {
  is_frozen_ = is_frozen;
  schedule_step();
}

void EventLoop::discard_events() {
  ++generation_;
  for (auto* queue : {&next_events_, &current_events_, &zero_delay_timers_, &flushes_}) {
    queue->clear();
  }
}

void EventLoop::schedule_step() {
  if (is_step_scheduled_ || is_in_callback_ || is_frozen_) return;
  is_step_scheduled_ = true;
  const Duration delay =
      is_in_iteration_ ? Duration::zero() : scheduler_.get_random().draw_duration(wakeup_latency_);
  scheduler_.schedule_event(delay, [this] { run_step(); });
}

void EventLoop::run_step() {
  is_step_scheduled_ = false;
  if (is_frozen_) return;
  if (!is_in_iteration_) current_events_.swap(next_events_);
  if (auto* queue = find_next_queue()) {
    Callback<> callback = std::move(queue->front());
    queue->pop_front();
    is_in_callback_ = true;
    callback();
    is_in_callback_ = false;
  }
  is_in_iteration_ = find_next_queue() != nullptr;
  if (is_in_iteration_ || !next_events_.empty()) schedule_step();
}

std::deque<Callback<>>* EventLoop::find_next_queue() {
  for (auto* queue : {&current_events_, &zero_delay_timers_, &flushes_}) {
    if (!queue->empty()) return queue;
  }
  return nullptr;
}

}  // namespace pairstore::simulation
