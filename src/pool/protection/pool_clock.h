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
        initial_milliseconds_(journaled_time.running_milliseconds()) {}

  [[nodiscard]] proto::PoolTime get_pool_time() const {
    constexpr std::chrono::milliseconds kUnit(1);
    proto::PoolTime time;
    time.set_unix_milliseconds(clock_.get_unix_time() / kUnit);
    time.set_running_milliseconds(initial_milliseconds_ +
                                  ((clock_.get_time() - start_time_) / kUnit));
    return time;
  }

 private:
  const Clock& clock_;
  TimePoint start_time_;
  uint64_t initial_milliseconds_;
};

}  // namespace pairstore
