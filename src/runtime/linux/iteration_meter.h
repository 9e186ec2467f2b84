#pragma once

#include <algorithm>
#include <array>
#include <atomic>

#include "base/types.h"

namespace pairstore {

// The longest iteration of an event loop in the current and the previous minute, so that no scrape
// interval up to a minute misses a stall. One thread records, and any thread may read.
class IterationMeter {
 public:
  void record_iteration(Duration duration, TimePoint end_time) {
    const int64_t minute = get_minute(end_time);
    Window& window = windows_[minute % 2];
    if (window.minute.load(std::memory_order_relaxed) == minute &&
        window.longest.load(std::memory_order_relaxed) >= duration) {
      return;
    }
    window.longest = duration;
    window.minute = minute;
  }

  [[nodiscard]] Duration get_longest_iteration(TimePoint now) const {
    Duration longest{};
    for (const Window& window : windows_) {
      if (window.minute + 1 >= get_minute(now)) longest = std::max(longest, window.longest.load());
    }
    return longest;
  }

 private:
  struct Window {
    std::atomic<int64_t> minute;
    std::atomic<Duration> longest;
  };

  static int64_t get_minute(TimePoint time) {
    return time.time_since_epoch() / std::chrono::minutes(1);
  }

  std::array<Window, 2> windows_{};
};

}  // namespace pairstore
