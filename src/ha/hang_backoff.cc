#include "ha/hang_backoff.h"

#include <algorithm>
#include <utility>

namespace pairstore {
namespace {

// Both are multiples of detection.peer_timeout. With its default, a pause stays below 15 s.
constexpr int kMaxHangDelayFactor = 8;
constexpr int kHangMemoryFactor = 60;

}  // namespace

void HangBackoff::record_owner_state(bool is_owner_hung, TimePoint now) {
  if (!is_owner_hung) {
    hang_start_time_.reset();
    return;
  }
  if (now - std::exchange(last_hang_time_, now) > kHangMemoryFactor * peer_timeout_) {
    delay_factor_ = 0;
  }
  if (!hang_start_time_) hang_start_time_ = now;
}

bool HangBackoff::should_wait(TimePoint now) const {
  return hang_start_time_ && now < *hang_start_time_ + (delay_factor_ * peer_timeout_);
}

void HangBackoff::handle_epoch_end(bool was_taken_over) {
  const bool was_taken_from_hung_owner = std::exchange(hang_start_time_, std::nullopt).has_value();
  if (!was_taken_over) {
    delay_factor_ = 0;
  } else if (was_taken_from_hung_owner) {
    delay_factor_ = std::clamp(2 * delay_factor_, 2, kMaxHangDelayFactor);
  }
}

}  // namespace pairstore
