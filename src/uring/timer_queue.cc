#include "uring/timer_queue.h"

#include <optional>

namespace pairstore {

class TimerQueue::QueuedTimer final : public Timer {
 public:
  QueuedTimer(TimerQueue& queue, Callback<> on_expiry)
      : queue_(queue), on_expiry_(std::make_shared<Callback<>>(std::move(on_expiry))) {}
  ~QueuedTimer() override { cancel(); }

  void start(Duration delay) override {
    cancel();
    TimePoint deadline;
    if (delay > Duration::zero()) {
      const TimePoint now = queue_.get_time();
      deadline = now + std::min(delay, TimePoint::max() - now);
    }
    key_ = Key(deadline, queue_.start_count_++);
    queue_.pending_timers_.emplace(*key_, this);
  }

  void cancel() override {
    if (key_) queue_.pending_timers_.erase(*key_);
    key_.reset();
  }

  [[nodiscard]] bool is_pending() const override { return key_.has_value(); }

  void run_callback() {
    cancel();
    const auto on_expiry = on_expiry_;  // The callback may destroy this timer.
    (*on_expiry)();
  }

 private:
  TimerQueue& queue_;
  std::shared_ptr<Callback<>> on_expiry_;
  std::optional<Key> key_;
};

std::unique_ptr<Timer> TimerQueue::create_timer(Callback<> on_expiry) {
  return std::make_unique<QueuedTimer>(*this, std::move(on_expiry));
}

TimePoint TimerQueue::get_next_deadline() const {
  return pending_timers_.empty() ? TimePoint::max() : pending_timers_.begin()->first.first;
}

void TimerQueue::run_expired_timers(TimePoint time) {
  while (get_next_deadline() <= time) pending_timers_.begin()->second->run_callback();
}

}  // namespace pairstore
