#include "cli/bench/latency_histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace pairstore {
namespace {

constexpr uint64_t kBucketsPerOctave = 128;

size_t get_bucket_index(uint64_t nanoseconds) {
  const uint64_t shift = std::bit_width(nanoseconds / (2 * kBucketsPerOctave));
  return shift * kBucketsPerOctave + (nanoseconds >> shift);
}

Duration get_bucket_maximum(size_t index) {
  const uint64_t shift = std::max<uint64_t>(index / kBucketsPerOctave, 1) - 1;
  return Duration(((index - shift * kBucketsPerOctave + 1) << shift) - 1);
}

}  // namespace

void LatencyHistogram::add_sample(Duration latency) {
  const size_t index = get_bucket_index(latency.count());
  if (index >= buckets_.size()) buckets_.resize(index + 1);
  ++buckets_[index];
  ++count_;
  maximum_ = std::max(maximum_, latency);
}

void LatencyHistogram::merge(const LatencyHistogram& other) {
  buckets_.resize(std::max(buckets_.size(), other.buckets_.size()));
  for (size_t index = 0; index < other.buckets_.size(); ++index) {
    buckets_[index] += other.buckets_[index];
  }
  count_ += other.count_;
  maximum_ = std::max(maximum_, other.maximum_);
}

Duration LatencyHistogram::get_percentile(double percent) const {
  const auto rank = static_cast<uint64_t>(std::ceil(static_cast<double>(count_) * percent / 100));
  uint64_t cumulative_count = 0;
  for (size_t index = 0; index < buckets_.size(); ++index) {
    cumulative_count += buckets_[index];
    if (cumulative_count >= rank) return std::min(get_bucket_maximum(index), maximum_);
  }
  return maximum_;
}

}  // namespace pairstore
