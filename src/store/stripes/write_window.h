#pragma once

#include <algorithm>
#include <optional>

#include "base/types.h"

namespace pairstore::stripes {

// Limits the bytes of checkpoint writes in flight. Reads, disk log writes and the reservation of a
// takeover queue behind them. So unless the checkpoint is urgent, the window is only as large as a
// moderate rate needs at the lowest latency of the previous checkpoint.
class WriteWindow {
 public:
  static constexpr uint64_t kMinSize = 128 * kKiB;
  static constexpr uint64_t kMaxBackgroundSize = 2 * kMiB;
  static constexpr uint64_t kMaxSize = 4 * kMiB;

  // No write starts while this much is in flight.
  [[nodiscard]] uint64_t get_size() const {
    return std::max(high_priority_size_, background_size_);
  }
  // Large writes are more efficient, and small ones delay other I/O less.
  [[nodiscard]] constexpr uint64_t get_max_write_size() const {
    return high_priority_size_ / kWritesPerWindow;
  }

  // See CheckpointBatch::priority.
  void start_checkpoint(double priority) {
    high_priority_size_ =
        kMinSize + static_cast<uint64_t>(priority * priority * priority * (kMaxSize - kMinSize));
    if (!min_latency_) return;
    const auto size = static_cast<uint64_t>(to_seconds(*min_latency_) * kBackgroundBytesPerSecond);
    background_size_ = std::min(size, kMaxBackgroundSize);
    min_latency_.reset();
  }

  void record_write(Duration latency) {
    min_latency_ = std::min(min_latency_.value_or(latency), latency);
  }

 private:
  static constexpr uint64_t kWritesPerWindow = 4;
  static constexpr uint64_t kBackgroundBytesPerSecond = 1000 * kMiB;

  uint64_t high_priority_size_ = kMaxSize;
  uint64_t background_size_ = 0;
  std::optional<Duration> min_latency_;
};

}  // namespace pairstore::stripes
