#pragma once

#include <algorithm>

#include "base/types.h"

namespace pairstore {

// Decides whether an idle event loop polls or blocks. Polling saves the wake-up of a halted core,
// but only pays while a host waits, events are frequent and no other thread needs the core. The
// constants are measured in journal/0011-event-loop.md.
class PollPolicy {
 public:
  static constexpr Duration kPollWindow = std::chrono::microseconds(200);
  static constexpr Duration kRequestDuration = std::chrono::microseconds(400);
  static constexpr Duration kMaxMeanWorkDuration = std::chrono::microseconds(60);
  static constexpr Duration kContentionThreshold = std::chrono::microseconds(500);
  static constexpr Duration kContentionBackoff = std::chrono::milliseconds(100);

  // Returns until when a loop that becomes idle at now polls.
  [[nodiscard]] TimePoint get_poll_deadline(TimePoint now) const {
    return credit_ >= kMinCredit && mean_work_duration_ < kMaxMeanWorkDuration &&
                   now >= backoff_end_time_ && now < request_end_time_
               ? now + kPollWindow
               : now;
  }

  // See Clock::request_polling().
  void record_request(TimePoint time) { request_end_time_ = time + kRequestDuration; }

  // The loop was idle for idle_time, until an event or else until a timer's deadline.
  void record_wait(Duration idle_time, bool has_event) {
    if (idle_time > kPollWindow) {
      credit_ = std::max(credit_ - 2, 0);
    } else if (has_event) {
      credit_ = std::min(credit_ + 1, kMaxCredit);
    }
  }

  // Handling the events of one iteration took duration. Long iterations mean deep queues, which
  // hide a wake-up.
  void record_work(Duration duration) {
    mean_work_duration_ += (std::min(duration, kPollWindow) - mean_work_duration_) / kMeanWindow;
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
  static constexpr int kMeanWindow = 64;

  int credit_ = 0;
  Duration mean_work_duration_{};
  TimePoint backoff_end_time_;
  TimePoint request_end_time_;
};

}  // namespace pairstore
