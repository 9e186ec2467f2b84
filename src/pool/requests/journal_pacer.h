#pragma once

#include <optional>

#include "base/rate_limiter.h"
#include "pool/checkpoint_priority.h"
#include "runtime/clock.h"

namespace pairstore {

// Spreads the journal's remaining space over the time until a checkpoint frees more. The rate then
// falls as the journal fills, and meets the drain rate when one generation's space is left.
class JournalPacer {
 public:
  explicit JournalPacer(const Clock& clock) : clock_(clock) {}

  // Returns nullopt if a record may be appended now, and otherwise a future time. A request that
  // overtakes the whole fair queue is within its fair share, and does not wait for the next
  // interval.
  [[nodiscard]] std::optional<TimePoint> find_end_of_delay(bool is_overtaking,
                                                           bool is_small) const {
    if (!limiter_) return std::nullopt;
    // A small request does not wait for the cost of a large one.
    const Duration credit = is_small ? large_request_cost_ : Duration::zero();
    const Duration max_lead = credit + (is_overtaking ? kMaxOvertakingLead : kInterval);
    // Not the wake time: a timer for a time that has passed would run again in the same iteration.
    if (limiter_->get_delay(clock_.get_time()) <= max_lead) return std::nullopt;
    return limiter_->get_ready_time() - credit;
  }

  // available_bytes is the space after the record, which must last for window.
  void charge_record(uint64_t record_size, uint64_t available_bytes, Duration window) {
    const double share =
        static_cast<double>(record_size) / static_cast<double>(available_bytes + record_size);
    const Duration cost =
        std::min(std::chrono::duration_cast<Duration>(std::max(window, kMinWindow) * share),
                 std::max(kMaxSmallCost, divide_by_rate(record_size, kMinBytesPerSecond)));
    if (cost > kMaxOvertakingLead &&
        record_size > get_record_size(CheckpointPriority::kMaxSmallRequestSize)) {
      large_request_cost_ = cost;
    }
    if (!limiter_) limiter_.emplace(kBurst);
    limiter_->charge_cost(cost, clock_.get_wake_time());
  }

  void stop_pacing() { limiter_.reset(); }

  void handle_checkpoint() {
    // A cost that was charged while the checkpoint was blocked must not outlast it.
    if (limiter_ && limiter_->get_delay(clock_.get_time()) > kMinWindow) limiter_.reset();
    large_request_cost_ = {};
  }

 private:
  static constexpr Duration kMinWindow = std::chrono::milliseconds(50);
  // A request is charged at most the time of its bytes at this rate, or kMaxSmallCost. A higher
  // rate uses up the space while takeovers restart a slow checkpoint, and then every write waits.
  static constexpr uint64_t kMinBytesPerSecond = 64 * kKiB;
  static constexpr Duration kMaxSmallCost = std::chrono::milliseconds(500);
  static constexpr Duration kBurst = std::chrono::milliseconds(1);
  // Requests are admitted this far ahead of the rate, so that they share system calls.
  static constexpr Duration kInterval = std::chrono::milliseconds(1);
  static constexpr Duration kMaxOvertakingLead = std::chrono::milliseconds(25);

  const Clock& clock_;
  std::optional<RateLimiter> limiter_;
  Duration large_request_cost_{};  // Of the last request that was large.
};

}  // namespace pairstore
