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
  // Disks that drain the window quickly get up to this multiple of an urgent checkpoint's window.
  static constexpr uint64_t kMaxScale = 4;

  // No write starts while this much is in flight.
  [[nodiscard]] uint64_t get_size() const {
    return std::max(high_priority_size_ * scale_, background_size_);
  }
  // Large writes are more efficient for a slow disk. Small ones delay other I/O less, and are sent
  // from the CPU's cache.
  [[nodiscard]] constexpr uint64_t get_max_write_size() const {
    return high_priority_size_ / kWritesPerWindow / scale_;
  }

  // See CheckpointBatch::priority.
  void start_checkpoint(double priority) {
    high_priority_size_ =
        kMinSize + static_cast<uint64_t>(priority * priority * priority * (kMaxSize - kMinSize));
    if (!min_latency_) return;
    const Duration mean_latency =
        std::exchange(total_latency_, {}) / std::exchange(write_count_, 0);
    if (mean_latency > kMaxScaledLatency || priority < 1) {
      scale_ = 1;
    } else if (mean_latency < kMaxScaledLatency / 2) {
      scale_ = std::min(scale_ + 1, kMaxScale);
    }
    const auto size = static_cast<uint64_t>(to_seconds(*min_latency_) * kBackgroundBytesPerSecond);
    background_size_ = std::min(size, kMaxBackgroundSize);
    min_latency_.reset();
  }

  void record_write(Duration latency) {
    min_latency_ = std::min(min_latency_.value_or(latency), latency);
    total_latency_ += latency;
    ++write_count_;
  }

 private:
  static constexpr uint64_t kWritesPerWindow = 4;
  static constexpr uint64_t kBackgroundBytesPerSecond = 1000 * kMiB;
  static constexpr Duration kMaxScaledLatency = std::chrono::milliseconds(8);

  uint64_t high_priority_size_ = kMaxSize;
  uint64_t background_size_ = 0;
  uint64_t scale_ = 1;
  // Of the writes since start_checkpoint().
  std::optional<Duration> min_latency_;
  Duration total_latency_{};
  int64_t write_count_ = 0;
};

}  // namespace pairstore::stripes
