#pragma once

#include <algorithm>

#include "base/types.h"

namespace pairstore {

// Limits the bytes in flight on a device to what it transfers in kMaxQueueingDelay. The delay is
// measured relative to a transfer that started with nothing in flight, so neither the device's
// own latency nor another pool's I/O shrinks the window.
class DeviceWindow {
 public:
  static constexpr Duration kMaxQueueingDelay = std::chrono::milliseconds(50);
  static constexpr uint64_t kMinSize = 64 * kKiB;
  static constexpr uint64_t kMaxSize = 64 * kMiB;

  struct Transfer {
    TimePoint start_time;
    uint32_t length;
    uint32_t preceding_bytes;  // In flight at start_time.
  };

  // A transfer that takes longer than max_transfer_time by itself makes later transfers smaller.
  explicit DeviceWindow(Duration max_transfer_time) : max_transfer_time_(max_transfer_time) {}

  [[nodiscard]] bool can_start_transfer() const {
    return !is_draining_ && in_flight_bytes_ < size_;
  }
  [[nodiscard]] uint64_t get_size() const { return size_; }
  [[nodiscard]] size_t get_max_transfer_size() const {
    return align_down(size_ / kTransfersPerWindow, kBlockSize);
  }

  Transfer start_transfer(size_t length, TimePoint now) {
    const Transfer transfer{.start_time = now,
                            .length = static_cast<uint32_t>(length),
                            .preceding_bytes = static_cast<uint32_t>(in_flight_bytes_)};
    in_flight_bytes_ += length;
    return transfer;
  }

  // The window grows only if is_limiting, which means that it delays or splits requests.
  void finish_transfer(const Transfer& transfer, TimePoint now, bool is_limiting) {
    const Duration latency = now - transfer.start_time;
    if (transfer.preceding_bytes == 0) base_latency_ = latency;
    const Duration delay = latency - base_latency_;
    if (delay > kMaxQueueingDelay && transfer.preceding_bytes >= kMinSize) {
      shrink_size(transfer.preceding_bytes, kMaxQueueingDelay, delay);
      is_draining_ = true;
    } else if (transfer.preceding_bytes == 0 && latency > max_transfer_time_ &&
               transfer.length >= kMinSize) {
      shrink_size(transfer.length, max_transfer_time_, latency);
    } else if (delay < kMaxQueueingDelay / 2 && is_limiting && !is_draining_) {
      size_ = std::min(size_ + transfer.length, kMaxSize);
    }
    release_bytes(transfer.length);
  }

  // For transfers whose latency is not measured.
  void release_bytes(uint64_t byte_count) {
    in_flight_bytes_ -= byte_count;
    if (in_flight_bytes_ == 0) is_draining_ = false;
  }

 private:
  static constexpr uint64_t kTransfersPerWindow = 4;

  // To what the device transfers in target_time, if it has transferred bytes in measured_time.
  void shrink_size(uint32_t bytes, Duration target_time, Duration measured_time) {
    const double share = to_seconds(target_time) / to_seconds(measured_time);
    size_ = std::clamp(static_cast<uint64_t>(share * bytes), kMinSize, size_);
  }

  Duration max_transfer_time_;
  uint64_t size_ = kMaxSize;
  uint64_t in_flight_bytes_ = 0;
  Duration base_latency_{};
  bool is_draining_ = false;  // So that the next transfer measures base_latency_.
};

}  // namespace pairstore
