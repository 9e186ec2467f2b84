#pragma once

#include <vector>

#include "store/host_latencies.h"

namespace pairstore::stripes {

// Finds the highest rate of a background job at which the hosts' p99 stays below 1.75 times its
// value without the job. That baseline is measured in short pauses. See journal/5420 and 7201.
class IdleRateController {
 public:
  using Sample = std::array<HostLatencies::Histogram, HostLatencies::kClassCount>;

  // The job must end even if hosts always saturate the pool.
  static constexpr uint64_t kMinBytesPerSecond = 32 * kMiB;

  // Both take the requests that have completed in one interval, while the job paused or ran.
  void record_pause(const Sample& requests);
  void record_work(const Sample& requests, uint64_t job_bytes, Duration interval);

  [[nodiscard]] uint64_t get_bytes_per_second() const { return static_cast<uint64_t>(rate_); }
  // On a slow device, one large transfer would delay a host's request by more than its p99, however
  // low the rate. So the size follows the rate, unless the job then cannot reach that.
  [[nodiscard]] uint64_t get_max_transfer_size() const { return transfer_size_; }
  // True if the last interval of work had so few requests that a pause would measure nothing.
  [[nodiscard]] bool are_hosts_idle() const { return are_hosts_idle_; }

 private:
  // Of one class of requests.
  struct Baseline {
    HostLatencies::Histogram pending_requests{};  // Of pauses that had too few for a percentile.
    std::vector<size_t> p99_buckets;              // Of the last pauses, oldest first.
  };

  // Returns the natural logarithm of the factor by which the class asks to change the rate.
  [[nodiscard]] double compute_adjustment(size_t class_index,
                                          const HostLatencies::Histogram& requests) const;

  std::array<Baseline, HostLatencies::kClassCount> baselines_;
  double rate_ = 2 * kMinBytesPerSecond;
  uint64_t transfer_size_ = 32 * kKiB;
  bool are_hosts_idle_ = false;
};

}  // namespace pairstore::stripes
