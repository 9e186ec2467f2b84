#pragma once

#include <algorithm>
#include <utility>

#include "base/types.h"

namespace pairstore {

// Limits the uncommitted bytes of the journal to those that were recently committed. Records commit
// in journal order, so a backlog for a slow disk log must wait in the fair queue instead.
class CommitWindow {
 public:
  static constexpr uint64_t kMinSize = kMiB;
  static constexpr uint64_t kMaxExcessBytes = 256 * kKiB;
  static constexpr Duration kPeriod = std::chrono::milliseconds(100);

  explicit CommitWindow(uint64_t committed_offset) : committed_offset_(committed_offset) {}

  void record_commit(uint64_t committed_offset, TimePoint now) {
    if (now - period_start_time_ >= kPeriod) {
      previous_bytes_ = get_recent_bytes(now);
      current_bytes_ = 0;
      period_start_time_ = now;
    }
    current_bytes_ += std::max(committed_offset, committed_offset_) - committed_offset_;
    committed_offset_ = committed_offset;
  }

  [[nodiscard]] bool is_full(uint64_t head_offset, TimePoint now) const {
    return head_offset >= committed_offset_ + std::max(kMinSize, get_recent_bytes(now));
  }

  // True if a small request within its fair share may enter the full window. It then commits with
  // the large record that has filled the window, instead of with the next one.
  [[nodiscard]] bool allows_excess() const { return excess_bytes_ < kMaxExcessBytes; }
  void record_admission(uint64_t record_size, bool was_full) {
    excess_bytes_ = was_full ? excess_bytes_ + record_size : 0;
  }

 private:
  [[nodiscard]] uint64_t get_recent_bytes(TimePoint now) const {
    const Duration age = now - period_start_time_;
    if (age < kPeriod) return current_bytes_ + previous_bytes_;
    return age < 2 * kPeriod ? current_bytes_ : 0;
  }

  uint64_t committed_offset_;
  TimePoint period_start_time_;
  uint64_t current_bytes_ = 0;
  uint64_t previous_bytes_ = 0;
  uint64_t excess_bytes_ = 0;  // Admitted since the window last had space.
};

}  // namespace pairstore
