#include "shelf/server/write_throttle.h"

namespace pairstore {
namespace {

// Unused time that carries over, so that late timers do not lower the rate.
constexpr Duration kMaxBurstDuration = std::chrono::milliseconds(10);

}  // namespace

WriteThrottle::WriteThrottle(Clock& clock, ReleaseCallback on_release)
    : clock_(clock),
      on_release_(std::move(on_release)),
      timer_(clock.create_timer([this] { release_due_writes(); })) {}

void WriteThrottle::set_limit(uint64_t bytes_per_second) {
  bytes_per_second_ = bytes_per_second;
  next_release_time_ = clock_.get_time();
  if (bytes_per_second == 0) release_all_writes();
  release_due_writes();
}

void WriteThrottle::add_write(const ReceivedShelfRequest& request, ByteSpan payload) {
  if (bytes_per_second_ == 0) {
    on_release_(request, payload);
    return;
  }
  queue_.push_back({request, copy_bytes(payload)});
  release_due_writes();
}

void WriteThrottle::release_all_writes() {
  while (!queue_.empty()) release_next_write();
}

void WriteThrottle::drop_writes(uint64_t connection_id) { erase_requests(queue_, connection_id); }

void WriteThrottle::release_due_writes() {
  const TimePoint now = clock_.get_time();
  while (!queue_.empty() && next_release_time_ <= now) {
    const Duration cost(queue_.front().payload.size() * std::nano::den / bytes_per_second_);
    next_release_time_ = std::max(next_release_time_, now - kMaxBurstDuration) + cost;
    release_next_write();
  }
  if (!queue_.empty()) timer_->start(next_release_time_ - now);
}

void WriteThrottle::release_next_write() {
  const QueuedShelfRequest write = std::move(queue_.front());
  queue_.pop_front();
  on_release_(write.request, write.payload);
}

}  // namespace pairstore
