#pragma once

#include "pool/protection/pool_time.h"
#include "runtime/clock.h"

namespace pairstore {

// An owner's reading of the pool's clocks. The running time continues from the last journaled one,
// so an outage or a takeover can only lengthen a lock.
class PoolClock {
 public:
  PoolClock(const Clock& clock, const proto::PoolTime& journaled_time)
      : clock_(clock),
        start_time_(clock.get_time()),
        initial_milliseconds_(journaled_time.running_milliseconds()),
        initial_unix_milliseconds_(get_pool_time().unix_milliseconds()) {}

  [[nodiscard]] proto::PoolTime get_pool_time() const {
    constexpr std::chrono::milliseconds kUnit(1);
    proto::PoolTime time;
    time.set_unix_milliseconds(clock_.get_unix_time() / kUnit);
    time.set_running_milliseconds(initial_milliseconds_ +
                                  ((clock_.get_time() - start_time_) / kUnit));
    return time;
  }

  // The running time omits outages and moves, and the wall clock can have stepped. So the wall
  // clock counts only for the time before this owner took the pool, and only if it shows more.
  [[nodiscard]] uint64_t estimate_age_milliseconds(const proto::VolumeDeletion& deletion) const {
    const proto::PoolTime now = get_pool_time();
    const int64_t retention = deletion.expiry().unix_milliseconds() - deletion.unix_milliseconds();
    const int64_t running_at_deletion =
        static_cast<int64_t>(deletion.expiry().running_milliseconds()) - retention;
    const auto running_now = static_cast<int64_t>(now.running_milliseconds());
    const int64_t tenure = running_now - static_cast<int64_t>(initial_milliseconds_);
    int64_t age = running_now - running_at_deletion;
    if (deletion.has_moved() || age >= tenure) {
      age = std::max(age, initial_unix_milliseconds_ + tenure - deletion.unix_milliseconds());
    }
    return std::max<int64_t>(age, 0);
  }

 private:
  const Clock& clock_;
  TimePoint start_time_;
  uint64_t initial_milliseconds_;
  int64_t initial_unix_milliseconds_;
};

}  // namespace pairstore
