#include "runtime/condition.h"

#include <absl/cleanup/cleanup.h>

#include <variant>

namespace pairstore {
namespace {

std::unique_ptr<Timer> create_completion_timer(Clock& clock, Completion<std::monostate>& expiry) {
  return clock.create_timer([callback = expiry.make_callback()]() mutable { callback({}); });
}

}  // namespace

Task<> sleep_for(Clock& clock, Duration delay) {
  Completion<std::monostate> expiry;
  const auto timer = create_completion_timer(clock, expiry);
  timer->start(delay);
  co_await expiry;
}

Task<> yield_to_event_loop(Clock& clock) { return sleep_for(clock, kYieldDelay); }

void Condition::notify_all() {
  for (Timer* waiter : waiters_) waiter->start(Duration::zero());
}

Task<> Condition::wait(std::optional<Duration> timeout) {
  Completion<std::monostate> expiry;
  const auto timer = create_completion_timer(clock_, expiry);
  if (timeout) timer->start(*timeout);
  const auto entry = waiters_.insert(waiters_.end(), timer.get());
  const absl::Cleanup remove_waiter = [this, entry] { waiters_.erase(entry); };
  co_await expiry;
}

Task<bool> Condition::wait_until(std::function<bool()> predicate, std::optional<Duration> timeout) {
  const TimePoint start_time = clock_.get_time();
  while (!predicate()) {
    std::optional<Duration> remaining;
    if (timeout) {
      remaining = *timeout - (clock_.get_time() - start_time);
      if (*remaining <= Duration::zero()) co_return false;
    }
    co_await wait(remaining);
  }
  co_return true;
}

}  // namespace pairstore
