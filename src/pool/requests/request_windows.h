// The two bounds on the requests in flight. Nothing can overtake a request that has started, so a
// backlog must wait in the FairQueue instead.
#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <utility>

#include "base/types.h"

namespace pairstore {

// Limits the bytes in flight to those that completed in the last 100 to 200 ms, so it binds only on
// slow disks. Beyond taper_size it admits a quarter of them: what is in flight when the disks' rate
// drops completes at the new rate, ahead of every later request. During the first 100 ms of an
// epoch it extrapolates, so that it opens for the backlog of a takeover after one round trip.
class ThroughputWindow {
 public:
  explicit ThroughputWindow(uint64_t min_size, uint64_t taper_size = UINT64_MAX)
      : min_size_(min_size), taper_size_(taper_size) {}

  // With may_exceed, a request runs beside the large one that has filled the window.
  [[nodiscard]] bool is_full(TimePoint now, bool may_exceed) const {
    if (in_flight_bytes_ < min_size_) return false;
    const uint64_t recent_bytes = std::max(get_recent_bytes(now), extrapolate_bytes(now));
    const uint64_t size =
        std::clamp(recent_bytes, min_size_, std::max(taper_size_, recent_bytes / 4));
    return in_flight_bytes_ >= size + (may_exceed ? kMaxExcessBytes : 0);
  }
  void add_request(uint64_t size_bytes, TimePoint now) {
    if (!first_request_time_) first_request_time_ = now;
    in_flight_bytes_ += size_bytes;
  }
  void remove_request(uint64_t size_bytes) { in_flight_bytes_ -= size_bytes; }
  void remove_all_requests() { in_flight_bytes_ = 0; }
  void record_completion(uint64_t size_bytes, TimePoint now) {
    if (now - period_start_time_ >= kPeriod) {
      previous_bytes_ = get_recent_bytes(now);
      current_bytes_ = 0;
      period_start_time_ = now;
    }
    current_bytes_ += size_bytes;
  }

 private:
  static constexpr uint64_t kMaxExcessBytes = 512 * kKiB;
  static constexpr Duration kPeriod = std::chrono::milliseconds(100);

  [[nodiscard]] uint64_t get_recent_bytes(TimePoint now) const {
    const Duration age = now - period_start_time_;
    if (age < kPeriod) return current_bytes_ + previous_bytes_;
    return age < 2 * kPeriod ? current_bytes_ : 0;
  }

  // Returns the bytes that the first period will complete at its rate so far, or 0 after it. A few
  // small requests can be fast on slow disks too, so they do not count.
  [[nodiscard]] uint64_t extrapolate_bytes(TimePoint now) const {
    const Duration age = now - first_request_time_.value_or(now);
    if (age <= Duration::zero() || age >= kPeriod || current_bytes_ < min_size_ / 4) return 0;
    return current_bytes_ * static_cast<uint64_t>(kPeriod / age);
  }

  uint64_t min_size_;
  uint64_t taper_size_;  // At least min_size_.
  uint64_t in_flight_bytes_ = 0;
  std::optional<TimePoint> first_request_time_;
  TimePoint period_start_time_;
  uint64_t current_bytes_ = 0;
  uint64_t previous_bytes_ = 0;
};

// Limits the work in flight to what builds no queue. It measures the latency at its minimum size,
// and then grows while the latency stays near that. A round is the completion of one window.
class LatencyWindow {
 public:
  static constexpr uint64_t kMinSize = 256 * kKiB;  // Measured in journal/0681.

  // Returns false if the window is full, which also permits it to grow. It holds at least
  // unrestricted_work, which is in flight outside it, so that its volumes keep half of the pool.
  bool check_space(uint64_t unrestricted_work) {
    is_limiting_ |= in_flight_work_ >= size_;
    return in_flight_work_ < std::max(size_, unrestricted_work);
  }
  void add_request(uint64_t work) { in_flight_work_ += work; }
  void remove_request(uint64_t work) { in_flight_work_ -= work; }
  void remove_all_requests() { in_flight_work_ = 0; }
  void record_completion(uint64_t work, TimePoint start_time, TimePoint now);

 private:
  static constexpr size_t kBaseRoundCount = 5;

  [[nodiscard]] Duration get_median_latency() const;
  void end_round(Duration latency, TimePoint now);

  uint64_t size_ = kMinSize;
  uint64_t in_flight_work_ = 0;
  bool is_limiting_ = false;
  TimePoint measurement_start_time_;
  size_t round_count_ = 0;
  std::array<Duration, kBaseRoundCount> recent_latencies_{};  // Of the last rounds.
  Duration base_latency_{};  // Their lowest median since the measurement began.
  uint64_t round_work_ = 0;
  Duration round_latency_sum_{};
  int64_t round_request_count_ = 0;
};

}  // namespace pairstore
