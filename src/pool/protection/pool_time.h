// Arithmetic on proto::PoolTime.
#pragma once

#include "protocol/protection.pb.h"

namespace pairstore {

inline proto::PoolTime add_milliseconds(proto::PoolTime time, uint64_t milliseconds) {
  time.set_unix_milliseconds(time.unix_milliseconds() + static_cast<int64_t>(milliseconds));
  time.set_running_milliseconds(time.running_milliseconds() + milliseconds);
  return time;
}

inline proto::PoolTime add_seconds(const proto::PoolTime& time, uint64_t seconds) {
  return add_milliseconds(time, seconds * std::milli::den);
}

inline bool has_deadline_passed(const proto::PoolTime& deadline, const proto::PoolTime& now) {
  return now.unix_milliseconds() >= deadline.unix_milliseconds() &&
         now.running_milliseconds() >= deadline.running_milliseconds();
}

inline uint64_t get_remaining_milliseconds(const proto::PoolTime& deadline,
                                           const proto::PoolTime& now) {
  return deadline.running_milliseconds() -
         std::min(deadline.running_milliseconds(), now.running_milliseconds());
}

// Returns deadline with the wall-clock time at which it passes if the pool stays online.
inline proto::PoolTime estimate_deadline(proto::PoolTime deadline, const proto::PoolTime& now) {
  const auto remaining = static_cast<int64_t>(get_remaining_milliseconds(deadline, now));
  deadline.set_unix_milliseconds(
      std::max(deadline.unix_milliseconds(), now.unix_milliseconds() + remaining));
  return deadline;
}

}  // namespace pairstore
