#pragma once

#include <algorithm>
#include <vector>

#include "runtime/runtime.h"
#include "base/experiment.h"

namespace pairstore {

// The threads that take the passes over the journal's bytes off a pool's loop: parity,
// verification, TLS, sends and the local log's writes. The loop keeps every decision. While few
// records await their commit, it does that work too, because a hand-off would only add latency.
class LogThreads {
 public:
  // With is_forced, the threads work at any load.
  LogThreads(Runtime& runtime, uint64_t ring_capacity, bool is_forced)
      : runtime_(runtime),
        min_backlog_bytes_(std::min(kMinBacklogBytes, ring_capacity / kMinBacklogsPerRing)),
        is_forced_(is_forced) {}

  // The first thread serves the logs, and the last one the mirror.
  Status start_threads(size_t thread_count) {
    while (threads_.size() < thread_count) {
      Result<std::unique_ptr<WorkerLoop>> thread = runtime_.start_worker();
      if (!thread) return forward_error(thread);
      (*thread)->set_name(threads_.empty() ? "log" : "mirror");
      threads_.push_back(std::move(*thread));
    }
    return {};
  }

  // These return null if there are no threads.
  [[nodiscard]] WorkerLoop* find_log_thread() const {
    return threads_.empty() ? nullptr : threads_.front().get();
  }
  [[nodiscard]] WorkerLoop* find_mirror_thread() const {
    return threads_.empty() ? nullptr : threads_.back().get();
  }

  // Call with the records that await their commit.
  void record_backlog(uint64_t size_bytes, uint64_t record_count) {
    if (size_bytes >= min_backlog_bytes_ || record_count >= kMinBacklogRecordCount) {
      active_end_time_ = runtime_.get_wake_time() + kActiveDuration;
    }
  }
  // True if the threads exist and are to do the work.
  [[nodiscard]] bool is_active() const {
    if (get_switch(1)) return get_switch(1) == 2;
    return !threads_.empty() && (is_forced_ || runtime_.get_wake_time() < active_end_time_);
  }
  // The same for one batch of a local log. Batches grow when their writer falls behind.
  [[nodiscard]] bool is_active_for_batch(uint64_t size_bytes) const {
    return !threads_.empty() && (is_forced_ || size_bytes >= min_backlog_bytes_ / 2);
  }

 private:
  // These are measured in journal/5002.
  static constexpr uint64_t kMinBacklogBytes = 256 * kKiB;
  static constexpr uint64_t kMinBacklogsPerRing = 64;  // A small ring allows less of a backlog.
  static constexpr uint64_t kMinBacklogRecordCount = 64;
  // Bounds the rate at which the mirror connection moves.
  static constexpr Duration kActiveDuration = std::chrono::milliseconds(20);

  Runtime& runtime_;
  uint64_t min_backlog_bytes_;
  bool is_forced_;
  std::vector<std::unique_ptr<WorkerLoop>> threads_;
  TimePoint active_end_time_ = TimePoint::min();
};

}  // namespace pairstore
