#pragma once

#include <algorithm>

#include "base/types.h"

namespace pairstore {

// Decides whether an idle event loop polls or blocks. Polling saves the wake-up of a halted core,
// but only pays while no other thread needs the core, and either a host waits for frequent events
// or the loop is busy. The constants are measured in journal/0011-event-loop.md and journal/1031.
class PollPolicy {
 public:
  static constexpr Duration kPollWindow = std::chrono::microseconds(200);
  static constexpr Duration kRequestDuration = std::chrono::microseconds(400);
  static constexpr Duration kContentionThreshold = std::chrono::microseconds(500);
  static constexpr Duration kContentionBackoff = std::chrono::milliseconds(100);

  // Returns until when a loop that becomes idle at now polls.
  [[nodiscard]] TimePoint get_poll_deadline(TimePoint now) const {
    const bool is_host_waiting = credit_ >= kMinCredit && now < request_end_time_;
    const bool is_busy = busy_balance_ >= kMaxBusyBalance / 2;
    return (is_host_waiting || is_busy) && now >= backoff_end_time_ ? now + kPollWindow : now;
  }

  // See Clock::request_polling().
  void record_request(TimePoint time) { request_end_time_ = time + kRequestDuration; }

  // The loop was idle for idle_time, until an event or else until a timer's deadline.
  void record_wait(Duration idle_time, bool has_event) {
    busy_balance_ -= std::min(idle_time, busy_balance_);
    if (idle_time > kPollWindow) {
      credit_ = std::max(credit_ - 2, 0);
    } else if (has_event) {
      credit_ = std::min(credit_ + 1, kMaxCredit);
    }
  }

  // Handling the events of one iteration took duration.
  void record_work(Duration duration) {
    busy_balance_ = std::min(busy_balance_ + (kMaxIdleTimePerWork * duration), kMaxBusyBalance);
  }

  // One sched_yield() between two polls lasted from start_time to end_time.
  void record_yield(TimePoint start_time, TimePoint end_time) {
    if (end_time - start_time > kContentionThreshold) {
      backoff_end_time_ = end_time + kContentionBackoff;
    }
  }

 private:
  static constexpr int kMinCredit = 4;
  static constexpr int kMaxCredit = 16;
  // A loop is busy if events have taken a quarter of its last few milliseconds.
  static constexpr int kMaxIdleTimePerWork = 3;
  static constexpr Duration kMaxBusyBalance = std::chrono::milliseconds(8);

  int credit_ = 0;
  Duration busy_balance_{};
  TimePoint backoff_end_time_;
  TimePoint request_end_time_;
};

}  // namespace pairstore
