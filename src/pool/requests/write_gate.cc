#include "pool/requests/write_gate.h"

#include "base/test_hooks.h"

namespace pairstore {
namespace {

constexpr Duration kBurstDuration = std::chrono::milliseconds(1);

}  // namespace

void WriteGate::submit_request(const RequestContext& context, ByteSpan payload) {
  if (requests_.empty() && get_dispatch_time() <= clock_.get_time()) {
    dispatch_request(context, payload);
    return;
  }
  record_probe("move.write_delayed");
  requests_.push_back({.context = context, .payload = copy_bytes(payload)});
  if (requests_.size() == 1) dispatch_due_requests();
}

void WriteGate::limit_rate(uint64_t bytes_per_second, Duration duration) {
  bytes_per_second_ = bytes_per_second;
  limit_end_time_ = bytes_per_second == 0 ? TimePoint::min() : clock_.get_time() + duration;
  timer_->start(Duration::zero());
}

void WriteGate::hold_requests(Duration duration) {
  const TimePoint now = clock_.get_time();
  if (hold_end_time_ <= now) hold_end_time_ = now + duration;
}

void WriteGate::remove_restrictions() {
  hold_end_time_ = TimePoint::min();
  limit_rate(0, Duration::zero());
}

TimePoint WriteGate::get_dispatch_time() const {
  return std::max(hold_end_time_, std::min(next_dispatch_time_, limit_end_time_));
}

void WriteGate::dispatch_request(const RequestContext& context, ByteSpan payload) {
  if (const TimePoint now = clock_.get_time(); now < limit_end_time_) {
    const uint64_t size = std::max(payload.size(), kBlockSize);
    next_dispatch_time_ = std::max(next_dispatch_time_, now - kBurstDuration) +
                          Duration(size * std::nano::den / bytes_per_second_);
  }
  dispatch_(context, payload);
}

void WriteGate::dispatch_due_requests() {
  const TimePoint now = clock_.get_time();
  while (!requests_.empty() && get_dispatch_time() <= now) {
    dispatch_request(requests_.front().context, requests_.front().payload);
    requests_.pop_front();
  }
  if (!requests_.empty()) timer_->start(get_dispatch_time() - now);
}

}  // namespace pairstore
