#include "ha/takeover_deferral.h"

#include <algorithm>

namespace pairstore {
namespace {

// In detection.peer_timeout periods. The first leaves 7 s of the promised 15 s for a takeover.
constexpr int kMinDeferralPeriods = 8;
constexpr int kMinDeferralPeriodsAfterFailure = 64;

}  // namespace

void TakeoverDeferral::record_partner_attempt(const std::optional<PartnerAttempt>& attempt,
                                              TimePoint now) {
  observation_time_ = now;
  if (!attempt || !attempt_ || attempt->epoch != attempt_->epoch) {
    if (!attempt_ || is_partner_silent()) first_attempt_time_ = now;
    attempt_time_ = heartbeat_time_ = now;
    attempt_ = attempt;
    return;
  }
  attempt_->is_announced = attempt->is_announced;
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    const std::optional<uint64_t>& count = attempt->heartbeat_counts[index];
    if (count && std::exchange(attempt_->heartbeat_counts[index], count) != count) {
      heartbeat_time_ = now;
    }
  }
}

bool TakeoverDeferral::should_wait(bool has_failed) const {
  if (!attempt_ || is_partner_silent()) return false;
  const int period_count = has_failed ? kMinDeferralPeriodsAfterFailure : kMinDeferralPeriods;
  return observation_time_ - first_attempt_time_ <
         std::max(period_count * settings_.peer_timeout,
                  2 * preempted_duration_.value_or(Duration::zero()));
}

void TakeoverDeferral::record_own_attempt() {
  if (!std::exchange(attempt_, std::nullopt)) return;
  preempted_duration_ =
      std::max(preempted_duration_.value_or(Duration::zero()), heartbeat_time_ - attempt_time_);
}

void TakeoverDeferral::reset_timeouts() { preempted_duration_.reset(); }

// Heartbeats are one round trip apart, and a shelf is usable with one of detection.shelf_timeout.
bool TakeoverDeferral::is_partner_silent() const {
  Duration timeout = settings_.peer_timeout;
  if (preempted_duration_ || (attempt_ && attempt_->is_announced)) {
    timeout = std::max(timeout, settings_.shelf_timeout) + 2 * settings_.heartbeat_interval;
  }
  return observation_time_ - heartbeat_time_ > timeout;
}

}  // namespace pairstore
