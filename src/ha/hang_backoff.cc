#include "ha/hang_backoff.h"

#include <algorithm>
#include <utility>

namespace pairstore {
namespace {

// Multiples of detection.peer_timeout.
constexpr int kMaxHangDelayFactor = 8;
constexpr int kHangMemoryFactor = 60;
// Keeps the pause below 15 s for a detection.peer_timeout of up to 5 s.
constexpr Duration kMaxHangDelay = std::chrono::seconds(8);

}  // namespace

bool HangBackoff::record_owner_state(bool is_owner_hung, TimePoint now) {
  if (!is_owner_hung) {
    hang_start_time_.reset();
    return false;
  }
  if (now - std::exchange(last_hang_time_, now) > kHangMemoryFactor * peer_timeout_) {
    delay_factor_ = 0;
  }
  if (hang_start_time_) return false;
  hang_start_time_ = now;
  return true;
}

Duration HangBackoff::get_delay() const {
  return std::min(delay_factor_ * peer_timeout_, kMaxHangDelay);
}

bool HangBackoff::should_wait(TimePoint now) const {
  return hang_start_time_ && now < *hang_start_time_ + get_delay();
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
