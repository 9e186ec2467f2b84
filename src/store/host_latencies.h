#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <utility>

#include "base/types.h"

namespace pairstore {

// Cumulative histograms of the latency of a pool's host requests, by which background jobs measure
// their effect. Thread-safe.
class HostLatencies {
 public:
  // A backup's latency would hide a database's, and that of writes the latency of reads.
  enum class RequestClass : uint8_t { kSmallRead, kSmallWrite, kLarge };
  static constexpr size_t kClassCount = 3;
  // Eight for each doubling, from 8 us to 8 s.
  static constexpr size_t kBucketsPerDoubling = 8;
  static constexpr size_t kBucketCount = 20 * kBucketsPerDoubling;
  using Histogram = std::array<uint32_t, kBucketCount>;  // Counts wrap around.

  void record_request(bool is_read, uint64_t size_bytes, Duration latency) {
    const RequestClass small_class = is_read ? RequestClass::kSmallRead : RequestClass::kSmallWrite;
    const RequestClass request_class =
        size_bytes > kMaxSmallSize ? RequestClass::kLarge : small_class;
    counts_[std::to_underlying(request_class)][get_bucket_index(latency)].fetch_add(
        1, std::memory_order_relaxed);
  }

  [[nodiscard]] Histogram get_histogram(size_t class_index) const {
    Histogram histogram;
    std::ranges::transform(counts_[class_index], histogram.begin(),
                           [](const auto& count) { return count.load(std::memory_order_relaxed); });
    return histogram;
  }

 private:
  static constexpr uint64_t kMaxSmallSize = 64 * kKiB;

  static size_t get_bucket_index(Duration latency) {
    const auto microseconds = static_cast<uint64_t>(
        std::max<int64_t>(latency / std::chrono::microseconds(1), kBucketsPerDoubling));
    const size_t exponent = std::bit_width(microseconds / kBucketsPerDoubling) - 1;
    const size_t index =
        (exponent * kBucketsPerDoubling) + (microseconds >> exponent) - kBucketsPerDoubling;
    return std::min(index, kBucketCount - 1);
  }

  std::array<std::array<std::atomic<uint32_t>, kBucketCount>, kClassCount> counts_{};
};

}  // namespace pairstore
