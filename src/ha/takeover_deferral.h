#pragma once

#include <array>
#include <optional>

#include "config/cluster_config.h"

namespace pairstore {

// Keeps a controller from preempting its partner's takeover while that is making progress. A
// takeover can also be stuck, so the wait is limited. The limit then grows beyond the duration of
// the preempted attempt, so that a takeover of any duration finishes in the end.
class TakeoverDeferral {
 public:
  // A reservation under which the partner does not serve the pool yet.
  struct PartnerAttempt {
    Epoch epoch = 0;
    // Of the shelves that have answered with that reservation.
    std::array<std::optional<uint64_t>, kQuorumShelfCount> heartbeat_counts;
    bool is_announced = false;  // By the partner's link heartbeats.
  };

  explicit TakeoverDeferral(const Settings::Detection& settings) : settings_(settings) {}

  // Call after each successful read of the mailbox.
  void record_partner_attempt(const std::optional<PartnerAttempt>& attempt, TimePoint now);
  // has_failed is true if this controller's last attempt has failed for a persistent reason.
  [[nodiscard]] bool should_wait(bool has_failed) const;
  // This controller starts an attempt for which should_wait() was consulted.
  void record_own_attempt();
  // Call when either controller has finished a takeover.
  void reset_timeouts();

 private:
  [[nodiscard]] bool is_partner_silent() const;

  const Settings::Detection& settings_;
  std::optional<PartnerAttempt> attempt_;
  TimePoint observation_time_;
  TimePoint first_attempt_time_;  // Of the partner's consecutive attempts.
  TimePoint attempt_time_;
  TimePoint heartbeat_time_;
  // The longest attempt that this controller has preempted since the pool was last served.
  std::optional<Duration> preempted_duration_;
};

}  // namespace pairstore
