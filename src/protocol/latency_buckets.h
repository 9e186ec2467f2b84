// The buckets of proto::ReplyStatistics. Their inclusive upper bounds double from 16 us to 8.4 s,
// and the last bucket has no bound.
#pragma once

#include <algorithm>
#include <bit>
#include <limits>

#include "base/types.h"

namespace pairstore {

inline constexpr Duration kFirstLatencyBound = std::chrono::microseconds(16);
inline constexpr int kLatencyBucketCount = 21;

constexpr int get_latency_bucket_index(Duration latency) {
  const auto bound_multiple = static_cast<uint64_t>((latency - Duration(1)) / kFirstLatencyBound);
  return std::min<int>(std::bit_width(bound_multiple), kLatencyBucketCount - 1);
}

constexpr double get_latency_bound_seconds(size_t bucket_index) {
  if (bucket_index == kLatencyBucketCount - 1) return std::numeric_limits<double>::infinity();
  return to_seconds(kFirstLatencyBound * (int64_t{1} << bucket_index));
}

}  // namespace pairstore
