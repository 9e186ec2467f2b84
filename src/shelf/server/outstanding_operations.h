#pragma once

#include <absl/container/btree_set.h>

#include <optional>

#include "base/types.h"

namespace pairstore {

// How far the operations on a disk have come.
struct DiskProgress {
  std::optional<TimePoint> oldest_start_time;  // Empty if none is outstanding.
  TimePoint last_completion_time = TimePoint::min();

  void add_progress(const DiskProgress& other) {
    if (other.oldest_start_time) {
      oldest_start_time =
          std::min(oldest_start_time.value_or(TimePoint::max()), *other.oldest_start_time);
    }
    last_completion_time = std::max(last_completion_time, other.last_completion_time);
  }
};

// The operations that one thread has started on one disk.
class OutstandingOperations {
 public:
  void record_start(TimePoint now) { start_times_.insert(start_times_.end(), now); }
  void record_completion(TimePoint start_time, TimePoint now) {
    start_times_.erase(start_times_.find(start_time));
    last_completion_time_ = now;
  }

  [[nodiscard]] bool is_empty() const { return start_times_.empty(); }
  [[nodiscard]] DiskProgress get_progress() const {
    return {is_empty() ? std::nullopt : std::optional(*start_times_.begin()),
            last_completion_time_};
  }

 private:
  absl::btree_multiset<TimePoint> start_times_;
  TimePoint last_completion_time_ = TimePoint::min();
};

}  // namespace pairstore
