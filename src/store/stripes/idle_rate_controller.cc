#include "store/stripes/idle_rate_controller.h"

#include <cmath>
#include <numeric>
#include <span>

namespace pairstore::stripes {
namespace {

constexpr double kTailShare = 0.01;
// A request is slow if it is more than this many buckets, or 1.6 to 1.75 times, above the
// baseline's p99.
constexpr size_t kToleratedBucketCount = 6;
constexpr size_t kBaselinePauseCount = 7;
constexpr double kMinBaselineRequestCount = 30;
// Fewer requests of a class in one interval do not restrict the job.
constexpr double kMinActiveRequestCount = 5;
// The adjustment for each slow request more or less than kTailShare, and its bounds.
constexpr double kAdjustmentPerRequest = 0.1;
constexpr double kMinAdjustment = -0.5;
constexpr double kMaxAdjustment = 0.2;
constexpr double kIdleAdjustment = 0.7;
// A limit far above the job's actual rate would take long to become effective.
constexpr double kMaxHeadroom = 2;
constexpr double kTransfersPerSecond = 2048;  // If each has the largest size.
constexpr uint64_t kMaxTransferSize = kMiB;
constexpr double kMinAchievedShare = 0.6;  // Of the rate. Below it, transfers are too small.

double count_requests(const auto& buckets) {
  return std::accumulate(buckets.begin(), buckets.end(), 0.0);
}

// requests must not be empty.
size_t find_p99_bucket(const HostLatencies::Histogram& requests) {
  const double max_tail_count = kTailShare * count_requests(requests);
  size_t bucket = requests.size();
  for (double tail_count = 0; tail_count <= max_tail_count;) tail_count += requests[--bucket];
  return bucket;
}

size_t find_lower_median(std::vector<size_t> values) {
  std::ranges::sort(values);
  return values[(values.size() - 1) / 2];
}

}  // namespace

void IdleRateController::record_pause(const Sample& requests) {
  for (size_t class_index = 0; class_index < requests.size(); ++class_index) {
    auto& [pending_requests, p99_buckets] = baselines_[class_index];
    std::ranges::transform(pending_requests, requests[class_index], pending_requests.begin(),
                           std::plus());
    if (count_requests(pending_requests) < kMinBaselineRequestCount) continue;
    if (p99_buckets.size() == kBaselinePauseCount) p99_buckets.erase(p99_buckets.begin());
    p99_buckets.push_back(find_p99_bucket(std::exchange(pending_requests, {})));
  }
}

double IdleRateController::compute_adjustment(size_t class_index,
                                              const HostLatencies::Histogram& requests) const {
  const double request_count = count_requests(requests);
  if (request_count < kMinActiveRequestCount) return kIdleAdjustment;
  const std::vector<size_t>& p99_buckets = baselines_[class_index].p99_buckets;
  if (p99_buckets.empty()) return 0;
  // In a sum of the pauses' histograms, one pause during a stall would decide the p99.
  const size_t p99_bucket = find_lower_median(p99_buckets);
  const size_t first_slow_bucket =
      std::min(p99_bucket + kToleratedBucketCount + 1, requests.size());
  const double slow_count = count_requests(std::span(requests).subspan(first_slow_bucket));
  return std::clamp(kAdjustmentPerRequest * ((kTailShare * request_count) - slow_count),
                    kMinAdjustment, kMaxAdjustment);
}

void IdleRateController::record_work(const Sample& requests, uint64_t job_bytes,
                                     Duration interval) {
  double adjustment = kIdleAdjustment;
  for (size_t class_index = 0; class_index < requests.size(); ++class_index) {
    adjustment = std::min(adjustment, compute_adjustment(class_index, requests[class_index]));
  }
  are_hosts_idle_ = adjustment == kIdleAdjustment;
  const double actual_rate = static_cast<double>(job_bytes) / to_seconds(interval);
  // An interval without progress, as while a checkpoint relocates, does not show the job's rate.
  const double max_rate = job_bytes == 0 ? rate_ : kMaxHeadroom * actual_rate;
  const bool is_lagging = job_bytes != 0 && actual_rate < kMinAchievedShare * rate_;
  rate_ = std::max<double>(std::min(rate_ * std::exp(adjustment), max_rate), kMinBytesPerSecond);
  transfer_size_ = std::clamp(
      static_cast<uint64_t>(rate_ / kTransfersPerSecond),
      is_lagging ? std::min(2 * transfer_size_, kMaxTransferSize) : transfer_size_ * 3 / 4,
      kMaxTransferSize);
}

}  // namespace pairstore::stripes
