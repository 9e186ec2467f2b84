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
  // With follows_other_pacer, a record's wait for that one counts toward its cost here.
  explicit JournalPacer(const Clock& clock, bool follows_other_pacer = false)
      : clock_(clock), follows_other_pacer_(follows_other_pacer) {}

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

  // available_bytes is the space after the record, which must last for window. That limit yields to
  // min_bytes_per_second.
  void charge_record(uint64_t record_size, uint64_t available_bytes, Duration window,
                     uint64_t min_bytes_per_second = 0) {
    const double share =
        static_cast<double>(record_size) / static_cast<double>(available_bytes + record_size);
    Duration cost =
        std::min(std::chrono::duration_cast<Duration>(std::max(window, kMinWindow) * share),
                 std::max(kMaxSmallCost, divide_by_rate(record_size, kMinBytesPerSecond)));
    if (min_bytes_per_second > 0) {
      cost = std::min(cost, divide_by_rate(record_size, min_bytes_per_second));
    }
    if (cost > kMaxOvertakingLead &&
        record_size > get_record_size(CheckpointPriority::kMaxSmallRequestSize)) {
      large_request_cost_ = cost;
    }
    const Duration credit = limiter_ && follows_other_pacer_ ? cost : Duration::zero();
    if (!limiter_) limiter_.emplace(kBurst);
    limiter_->charge_cost(cost, clock_.get_wake_time() - credit);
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
  bool follows_other_pacer_;
  std::optional<RateLimiter> limiter_;
  Duration large_request_cost_{};  // Of the last request that was large.
};

}  // namespace pairstore
