#pragma once

#include <utility>

#include "base/types.h"

namespace pairstore {

// Decides when a thread passes a connection on. A few busy threads cost less than many that poll
// or sleep, so each is filled before the next is used (journal/4510-shelf-data-threads.md).
class ThreadLoadPolicy {
 public:
  enum class Action : uint8_t { kKeep, kPassToNext, kPassToPrevious };

  static constexpr Duration kOverloadWindow = std::chrono::milliseconds(10);
  // In a row. Fewer are the writes of one checkpoint, or a time in which the thread had no core.
  static constexpr int kMinOverloadedWindowCount = 5;
  static constexpr Duration kUnderloadWindow = std::chrono::milliseconds(500);

  [[nodiscard]] bool is_due(TimePoint now) const {
    return now - short_window_.start_time >= kOverloadWindow;
  }

  // Requires is_due(). busy_time is the thread's total, without polling.
  Action choose_action(TimePoint now, Duration busy_time) {
    const Window current{now, busy_time};
    if (std::exchange(short_window_, current).get_busy_share(current) >= kOverloadShare) {
      long_window_ = current;
      overloaded_window_count_ = std::min(overloaded_window_count_ + 1, kMinOverloadedWindowCount);
      return overloaded_window_count_ == kMinOverloadedWindowCount ? Action::kPassToNext
                                                                   : Action::kKeep;
    }
    overloaded_window_count_ = 0;
    if (now - long_window_.start_time < kUnderloadWindow) return Action::kKeep;
    return std::exchange(long_window_, current).get_busy_share(current) < kUnderloadShare
               ? Action::kPassToPrevious
               : Action::kKeep;
  }

 private:
  static constexpr double kOverloadShare = 0.9;
  static constexpr double kUnderloadShare = 0.3;

  struct Window {
    TimePoint start_time;
    Duration initial_busy_time{};

    [[nodiscard]] double get_busy_share(const Window& next) const {
      return to_seconds(next.initial_busy_time - initial_busy_time) /
             to_seconds(next.start_time - start_time);
    }
  };

  Window short_window_;
  Window long_window_;
  int overloaded_window_count_ = 0;
};

}  // namespace pairstore
