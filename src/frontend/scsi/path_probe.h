#pragma once

#include <algorithm>
#include <optional>

#include "protocol/host_paths.h"
#include "runtime/clock.h"

namespace pairstore::scsi {

// Infers when a host's multipath software can use one logical unit on one nexus. A login does not
// show that: the host must first scan the unit and add it to its map, or reinstate it. It checks
// each path with TEST UNIT READY, and starts a check only when it has acted on the last one.
class PathProbe {
 public:
  // For hosts that check their paths rarely or never.
  static constexpr Duration kTimeout = std::chrono::seconds(15);
  // Twice the default polling_interval of multipathd.
  static constexpr Duration kMaxCheckInterval = std::chrono::seconds(10);
  // Commands within this time belong to one check, as do its retries after unit attentions.
  static constexpr Duration kCheckDuration = std::chrono::milliseconds(500);
  // The longest time between the TEST UNIT READY commands of a slow scan and its READ CAPACITY.
  static constexpr Duration kScanStepTimeout = std::chrono::seconds(5);

  // The host has logged in, or is about to fail this path because its port is in standby.
  // A move waits for the checks without a timeout, because a host without them cannot follow it.
  void start(TimePoint now, bool is_for_move = false) {
    deadline_ = is_for_move ? TimePoint::max() : now + kMaxProbeDuration;
    end_delay_ = kCheckDuration;
    discard_checks();
  }
  // The host has no device for this path yet. Its scan repeats TEST UNIT READY on a standby, and on
  // a busy host those commands are as far apart as checks.
  void expect_scan() { end_delay_ = kScanStepTimeout; }
  // For a command that the standby has refused, after which the host fails the path again.
  void discard_checks() {
    end_time_ = deadline_;
    first_check_time_.reset();
  }
  // READ CAPACITY is part of a scan, whose TEST UNIT READY commands are no path checks.
  void record_scan(TimePoint now) {
    if (is_running(now)) discard_checks();
  }
  void record_check(TimePoint now) {
    if (!first_check_time_) first_check_time_ = now;
    // The delay lets a scan that has sent both checks show itself.
    if (now - *first_check_time_ >= kCheckDuration) {
      end_time_ = std::min(end_time_, now + end_delay_);
      is_checked_ |= now - *first_check_time_ <= kMaxCheckInterval;
      // The first may have been that of a scan, long before the regular checks began.
      first_check_time_ = now;
    }
  }

  // True once the host has sent two checks within kMaxCheckInterval.
  [[nodiscard]] bool is_checked() const { return is_checked_; }
  [[nodiscard]] bool is_running(TimePoint now) const { return now < end_time_; }

 private:
  TimePoint deadline_ = TimePoint::min();
  TimePoint end_time_ = TimePoint::min();
  std::optional<TimePoint> first_check_time_;
  Duration end_delay_ = kCheckDuration;
  bool is_checked_ = false;
};

}  // namespace pairstore::scsi
