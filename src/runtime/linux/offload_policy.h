#pragma once

#include "base/types.h"

namespace pairstore {

// Decides when an event loop uses its I/O threads. Each hand-off costs a wake-up, so they only pay
// while the work does not fit in one thread. The constants are measured in journal/0590.
class OffloadPolicy {
 public:
  static constexpr Duration kInlineWindow = std::chrono::milliseconds(2);
  static constexpr Duration kOffloadedWindow = std::chrono::milliseconds(10);
  // Outlasts the gaps between bursts.
  static constexpr Duration kHoldDuration = std::chrono::seconds(2);

  [[nodiscard]] bool is_offloading() const { return is_offloading_; }
  // True if the next window can start the offloading.
  [[nodiscard]] bool is_overloaded() const { return overloaded_window_count_ > 0; }
  [[nodiscard]] bool has_window_ended(TimePoint now) const {
    return now - window_start_time_ >= (is_offloading_ ? kOffloadedWindow : kInlineWindow);
  }

  // True if busy_time is more than one thread sustains in the window that ends now.
  [[nodiscard]] bool is_overload(TimePoint now, Duration busy_time) const {
    return to_seconds(busy_time) >= kMinOverloadedCoreCount * to_seconds(now - window_start_time_);
  }

  // busy_time is that of the loop and its I/O threads during the window that ends now.
  void end_window(TimePoint now, Duration busy_time) {
    overloaded_window_count_ = is_overload(now, busy_time) ? overloaded_window_count_ + 1 : 0;
    window_start_time_ = now;
    if (overloaded_window_count_ >= kMinOverloadedWindowCount) hold_end_time_ = now + kHoldDuration;
    is_offloading_ = now < hold_end_time_;
  }

 private:
  static constexpr double kMinOverloadedCoreCount = 0.9;
  // One long iteration, or one preemption, is no overload.
  static constexpr uint64_t kMinOverloadedWindowCount = 2;

  TimePoint window_start_time_;
  TimePoint hold_end_time_;
  uint64_t overloaded_window_count_ = 0;
  bool is_offloading_ = false;
};

}  // namespace pairstore
