#pragma once

#include <memory>

#include "base/types.h"

namespace pairstore {

// The timer delay with which a long computation lets the event loop handle other events.
inline constexpr Duration kYieldDelay(1);

// A reusable one-shot timer. Destroying it cancels it, which is allowed inside its own callback.
class Timer {
 public:
  virtual ~Timer() = default;

  // Replaces any pending expiry. With a zero delay the callback runs after the events of the
  // current loop iteration and before buffered output is flushed, which makes it the batching
  // primitive. A zero-delay timer started by such a callback runs in the same iteration, so use a
  // positive delay to let other events run.
  virtual void start(Duration delay) = 0;
  virtual void cancel() = 0;
  [[nodiscard]] virtual bool is_pending() const = 0;
};

class Clock {
 public:
  virtual ~Clock() = default;

  // Monotonic, with an arbitrary origin. Clocks of different processes are not comparable.
  [[nodiscard]] virtual TimePoint get_time() const = 0;
  // The time at which the event loop found the events that it is handling. Cheaper than get_time().
  [[nodiscard]] virtual TimePoint get_wake_time() const { return get_time(); }
  // The wall clock, as the time since the Unix epoch. It can step in both directions.
  [[nodiscard]] virtual Duration get_unix_time() const {
    return std::chrono::system_clock::now().time_since_epoch();
  }
  virtual std::unique_ptr<Timer> create_timer(Callback<> on_expiry) = 0;
  // Returns the delay of the next tick of a periodic timer. It is within 1/16 of interval, and
  // equals it on average.
  [[nodiscard]] virtual Duration get_tick_delay(Duration interval) const { return interval; }
  // A hint that a host waits for the next events, so that polling for them is worth a core.
  virtual void request_polling() {}
  // The same, on a server that sees only a part of the host's requests, at longer intervals.
  virtual void request_extended_polling() {}
};

}  // namespace pairstore
