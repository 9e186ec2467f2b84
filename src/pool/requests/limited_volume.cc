#include "pool/requests/limited_volume.h"

#include "base/test_hooks.h"

namespace pairstore {
namespace {

// An idle volume may use this much of its limit at once.
constexpr Duration kLimitBurst = std::chrono::milliseconds(100);

}  // namespace

LimitedVolume::LimitedVolume(const proto::VolumeLimits& limits)
    : requests_per_second_(limits.requests_per_second()),
      bytes_per_second_(limits.bytes_per_second()),
      limiter_(kLimitBurst) {}

void LimitedVolume::set_limits(const proto::VolumeLimits& limits, TimePoint now) {
  if (requests_per_second_ == limits.requests_per_second() &&
      bytes_per_second_ == limits.bytes_per_second()) {
    return;
  }
  requests_per_second_ = limits.requests_per_second();
  bytes_per_second_ = limits.bytes_per_second();
  limiter_.reset_balance(now);
  last_yield_time_.reset();
  recompute_totals();
}

TimePoint LimitedVolume::get_release_time() const {
  if (stock_host_deadlines_.empty()) return limiter_.get_ready_time();
  return std::min(limiter_.get_ready_time(), stock_host_deadlines_.front());
}

void LimitedVolume::charge_request(const HostRequest& request, TimePoint now) {
  if (limiter_.get_ready_time() <= now) {
    limiter_.charge_cost(get_cost(request), now);
  } else {
    record_probe("volume.limit_yielded");
    last_yield_time_ = now;
  }
}

void LimitedVolume::push_request(QueuedRequest request) {
  request.payload.retain();
  add_to_totals(request.context);
  requests_.push_back(std::move(request));
}

QueuedRequest LimitedVolume::pop_request() {
  QueuedRequest request = std::move(requests_.front());
  requests_.pop_front();
  queued_cost_ -= get_cost(request.context.request);
  if (request.context.is_from_stock_host) stock_host_deadlines_.pop_front();
  return request;
}

void LimitedVolume::remove_requests(absl::FunctionRef<bool(const QueuedRequest&)> is_removed) {
  if (std::erase_if(requests_, is_removed) > 0) recompute_totals();
}

Duration LimitedVolume::get_cost(const HostRequest& request) const {
  return std::max(divide_by_rate(1, requests_per_second_),
                  divide_by_rate(get_transferred_bytes(request), bytes_per_second_));
}

void LimitedVolume::add_to_totals(const RequestContext& context) {
  queued_cost_ += get_cost(context.request);
  if (context.is_from_stock_host) {
    stock_host_deadlines_.push_back(context.arrival_time + kMaxStockHostDelay);
  }
}

void LimitedVolume::recompute_totals() {
  queued_cost_ = {};
  stock_host_deadlines_.clear();
  for (const QueuedRequest& request : requests_) add_to_totals(request.context);
}

}  // namespace pairstore
