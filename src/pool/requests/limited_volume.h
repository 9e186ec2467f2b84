#pragma once

#include "base/rate_limiter.h"
#include "pool/requests/fair_queue.h"

namespace pairstore {

// A stock host times out and resets its connection, so a limit delays its commands at most this
// long.
inline constexpr Duration kMaxStockHostDelay = std::chrono::seconds(9);

// The AdmissionQueue's state for a volume with an IOPS or bandwidth limit: the token bucket, and
// the requests that wait for it in the order of their arrival.
class LimitedVolume {
 public:
  static bool has_rate_limit(const proto::VolumeLimits& limits) {
    return limits.requests_per_second() != 0 || limits.bytes_per_second() != 0;
  }
  // Returns the bytes that count against a bandwidth limit.
  static uint64_t get_transferred_bytes(const HostRequest& request) {
    return request.opcode == HostOpcode::kZero ? 0 : request.length;
  }

  explicit LimitedVolume(const proto::VolumeLimits& limits);

  // If the rates differ, forgets what was charged at the old ones.
  void set_limits(const proto::VolumeLimits& limits, TimePoint now);

  [[nodiscard]] bool is_empty() const { return requests_.empty(); }
  // Returns how long a new request would wait.
  [[nodiscard]] Duration get_delay(TimePoint now) const {
    return limiter_.get_delay(now) + queued_cost_;
  }
  // Returns when the front must be released: when the limit allows it, or when the limit must
  // yield to a stock host.
  [[nodiscard]] TimePoint get_release_time() const;
  [[nodiscard]] std::optional<TimePoint> get_last_yield_time() const { return last_yield_time_; }

  // Charges the request, unless the limit does not allow it yet: then the limit has yielded.
  void charge_request(const HostRequest& request, TimePoint now);
  void push_request(QueuedRequest request);
  QueuedRequest pop_request();
  void remove_requests(absl::FunctionRef<bool(const QueuedRequest&)> is_removed);

 private:
  [[nodiscard]] Duration get_cost(const HostRequest& request) const;
  void add_to_totals(const RequestContext& context);
  void recompute_totals();

  uint64_t requests_per_second_;
  uint64_t bytes_per_second_;
  RateLimiter limiter_;
  std::deque<QueuedRequest> requests_;
  Duration queued_cost_{};
  std::deque<TimePoint> stock_host_deadlines_;  // Of the elements of requests_ that have one.
  std::optional<TimePoint> last_yield_time_;
};

}  // namespace pairstore
