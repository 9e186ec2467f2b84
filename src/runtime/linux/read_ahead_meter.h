#pragma once

#include <algorithm>
#include <atomic>
#include <memory>
#include <utility>

#include "base/types.h"

namespace pairstore {

// Counts the input that the paused streams of one event loop hold, on whichever thread they run.
// Receives shrink as it grows, so it stays below 48 MiB plus a few kMinReceiveSize per stream.
// Thread-safe.
class ReadAheadMeter {
 public:
  // Per stream and iteration, which bounds how long one busy stream delays the others.
  static constexpr size_t kMaxReceiveSize = 256 * kKiB;
  static constexpr size_t kMinReceiveSize = 4 * kKiB;

  // The part of one stream.
  class Charge {
   public:
    explicit Charge(std::shared_ptr<ReadAheadMeter> meter) : meter_(std::move(meter)) {}
    Charge(const Charge&) = delete;
    Charge& operator=(const Charge&) = delete;
    ~Charge() { set_bytes(0); }

    [[nodiscard]] const std::shared_ptr<ReadAheadMeter>& get_meter() const { return meter_; }
    [[nodiscard]] size_t get_bytes() const { return bytes_; }
    [[nodiscard]] size_t get_receive_size() const { return meter_->get_receive_size(); }
    void set_bytes(size_t bytes) {
      if (bytes == bytes_) return;
      meter_->bytes_.fetch_add(bytes - std::exchange(bytes_, bytes), std::memory_order_relaxed);
    }

   private:
    std::shared_ptr<ReadAheadMeter> meter_;
    size_t bytes_ = 0;
  };

  [[nodiscard]] size_t get_bytes() const { return bytes_.load(std::memory_order_relaxed); }
  // Falls to a quarter for each kStepBytes that are held.
  [[nodiscard]] size_t get_receive_size() const {
    return kMaxReceiveSize >> (2 * std::min(get_bytes() / kStepBytes, kStepCount));
  }

 private:
  static constexpr size_t kStepBytes = 16 * kMiB;
  static constexpr size_t kStepCount = 3;
  static_assert(kMaxReceiveSize >> (2 * kStepCount) == kMinReceiveSize);

  std::atomic<size_t> bytes_ = 0;
};

}  // namespace pairstore
