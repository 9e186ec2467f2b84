#pragma once

#include <algorithm>
#include <utility>

#include "base/types.h"
#include "protocol/host_protocol.h"

namespace pairstore {

// Recognizes when hosts read and write faster than they have in the last seconds.
class BurstDetector {
 public:
  static constexpr Duration kWindow = std::chrono::milliseconds(5);

  // Returns true if this request ends a window that belongs to a burst.
  bool record_request(const HostRequest& request, TimePoint now) {
    if (request.opcode == HostOpcode::kWrite) {
      written_bytes_ += request.length;
    } else if (request.opcode == HostOpcode::kRead && request.length <= kMaxCountedReadSize) {
      read_bytes_ += request.length;
    }
    if (now - window_start_time_ < kWindow) return false;
    const double seconds = to_seconds(now - std::exchange(window_start_time_, now));
    const double write_rate = static_cast<double>(std::exchange(written_bytes_, 0)) / seconds;
    const double rate = write_rate + (static_cast<double>(std::exchange(read_bytes_, 0)) / seconds);
    // Batches fall into one window or the next by chance, so the two are averaged.
    const double recent_rate = (rate + std::exchange(previous_rate_, rate)) / 2;
    mean_rate_ += (rate - mean_rate_) * std::min(1.0, seconds / kMeanSeconds);
    const bool is_burst = recent_rate >= kMinBurstFactor * mean_rate_;
    burst_seconds_ = is_burst ? burst_seconds_ + seconds : 0;
    if (burst_seconds_ > kMaxBurstSeconds) mean_rate_ = recent_rate;
    return is_burst && write_rate >= kMinWriteBytesPerSecond;
  }

 private:
  static constexpr double kMeanSeconds = 2;
  // A burst that saturates the controller arrives here at its capacity, however large it is.
  static constexpr double kMinBurstFactor = 1.2;
  // A longer one is the new mean, so that the journal is drained before the next burst.
  static constexpr double kMaxBurstSeconds = 0.3;
  // Below this rate, checkpoints hardly compete with the hosts. It also bounds a deferral, which
  // ends when the journal fills.
  static constexpr double kMinWriteBytesPerSecond = 100.0 * kMiB;
  // The few large reads of a scan would make every other window a burst.
  static constexpr uint64_t kMaxCountedReadSize = 64 * kKiB;

  TimePoint window_start_time_;
  uint64_t written_bytes_ = 0;
  uint64_t read_bytes_ = 0;
  double burst_seconds_ = 0;
  // In bytes per second.
  double previous_rate_ = 0;
  double mean_rate_ = 0;
};

}  // namespace pairstore
