#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "base/types.h"

namespace pairstore {

// Selects the front-end threads that get one pool's busy connections: as few as its load needs, and
// other ones than those of the other pools. Batches form per pool and thread, so any further thread
// makes them smaller, and blocks and is woken more often (journal/5100).
class ActiveThreads {
 public:
  struct ThreadSample {
    Duration busy_time;    // See WorkerLoop::get_busy_time().
    int64_t own_load;      // Of the pool's connections. See ConnectionPlacer.
    int64_t foreign_load;  // Of the other pools.
  };

  // The first initial_count threads are the initial ones. They are active until update_selection()
  // has had two samples in close succession.
  ActiveThreads(size_t thread_count, size_t initial_count);

  // For the start of a heavy load.
  void activate_initial_threads(TimePoint now);
  // Call regularly under load, with the pool's load since the last call and a sample of each
  // thread.
  void update_selection(TimePoint now, int64_t new_load, std::span<const ThreadSample> samples);

  [[nodiscard]] std::span<const size_t> get_indexes() const {
    return std::span(indexes_).first(active_count_);
  }
  [[nodiscard]] bool contains(size_t index) const {
    return std::ranges::count(get_indexes(), index) > 0;
  }
  [[nodiscard]] bool accepts_idle_connections(size_t index) const {
    return index < initial_count_ || contains(index);
  }

 private:
  [[nodiscard]] size_t get_needed_count(Duration interval,
                                        std::span<const ThreadSample> samples) const;
  void set_active_count(size_t count, std::span<const ThreadSample> samples);
  void replace_shared_thread(std::span<const ThreadSample> samples);

  std::vector<size_t> indexes_;  // Of all threads. The active ones are first.
  size_t initial_count_;
  size_t active_count_;
  std::vector<TimePoint> expiry_times_;  // Entry N is until when more than N threads stay active.
  TimePoint sample_time_;
  size_t sampled_count_ = 1;                  // What the last sample needed.
  int64_t unsampled_load_ = 0;                // Since sample_time_.
  std::vector<Duration> sampled_busy_times_;  // By thread.
};

}  // namespace pairstore
