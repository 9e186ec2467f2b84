#include "pool/requests/volume_throttle.h"

#include "base/rate_limiter.h"
#include "base/test_hooks.h"

namespace pairstore {
namespace {

// An idle volume may use this much of its allowance at once.
constexpr Duration kBucketDuration = std::chrono::milliseconds(100);

}  // namespace

void VolumeThrottle::submit_request(const RequestContext& context, ByteSpan payload) {
  const VolumeId volume_id = context.request.volume_id;
  if (get_cost(context.request) == Duration::zero() && !buckets_.contains(volume_id)) {
    dispatch_(context, payload);
    return;
  }
  Bucket& bucket = buckets_[volume_id];
  if (!bucket.timer) {
    bucket.next_dispatch_time = clock_.get_time() - kBucketDuration;
    bucket.timer = clock_.create_timer([this, volume_id] { dispatch_due_requests(volume_id); });
  }
  bucket.requests.push_back({.context = context, .payload = copy_bytes(payload)});
  if (bucket.requests.size() == 1) dispatch_due_requests(volume_id);
}

Duration VolumeThrottle::get_cost(const HostRequest& request) const {
  const proto::VolumeLimits& limits = catalog_.get_limits(request.volume_id);
  const uint64_t size = request.opcode == HostOpcode::kZero ? 0 : request.length;
  return std::max(divide_by_rate(1, limits.requests_per_second()),
                  divide_by_rate(size, limits.bytes_per_second()));
}

void VolumeThrottle::dispatch_due_requests(VolumeId volume_id) {
  Bucket& bucket = buckets_.at(volume_id);
  const TimePoint now = clock_.get_time();
  if (bucket.requests.empty()) {
    buckets_.erase(volume_id);
    return;
  }
  bucket.next_dispatch_time = std::max(bucket.next_dispatch_time, now - kBucketDuration);
  while (!bucket.requests.empty() && bucket.next_dispatch_time <= now) {
    const QueuedRequest& front = bucket.requests.front();
    bucket.next_dispatch_time += get_cost(front.context.request);
    dispatch_(front.context, front.payload);
    bucket.requests.pop_front();
  }
  if (bucket.requests.empty()) {
    bucket.timer->start(bucket.next_dispatch_time + kBucketDuration - now);
  } else {
    record_probe("volume.throttled");
    bucket.timer->start(bucket.next_dispatch_time - now);
  }
}

}  // namespace pairstore
