#pragma once

#include <algorithm>
#include <vector>

#include "runtime/runtime.h"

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

  // The first thread serves the logs, the second the mirror, and the third its secondary
  // connection. A single thread serves both the logs and the mirror.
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
    return threads_.size() < 2 ? find_log_thread() : threads_[1].get();
  }
  // Returns null unless there are three threads.
  [[nodiscard]] WorkerLoop* find_secondary_mirror_thread() const {
    return threads_.size() < 3 ? nullptr : threads_[2].get();
  }
  // The queue of the mirror's thread from which the secondary connection shares its work.
  [[nodiscard]] uint64_t get_secondary_mirror_threshold() const { return 4 * min_backlog_bytes_; }

  // Call with the records that await their commit.
  void record_backlog(uint64_t size_bytes, uint64_t record_count) {
    if (size_bytes >= min_backlog_bytes_ || record_count >= kMinBacklogRecordCount) activate();
  }
  // Call for each group of the disk log. While most groups overlap, sending one on the loop delays
  // other requests by more than a hand-off takes.
  void record_group(bool is_overlapping) {
    overlap_score_ = std::clamp(overlap_score_ + (is_overlapping ? 1 : -1), 0, kMaxOverlapScore);
    if (overlap_score_ > kMaxOverlapScore / 2) activate();
  }
  // True if the threads exist and are to do the work.
  [[nodiscard]] bool is_active() const {
    return !threads_.empty() && (is_forced_ || runtime_.get_wake_time() < active_end_time_);
  }
  // The same for one batch of a local log. Batches grow when their writer falls behind.
  [[nodiscard]] bool is_active_for_batch(uint64_t size_bytes) const {
    return !threads_.empty() && (is_forced_ || size_bytes >= min_backlog_bytes_ / 2);
  }

  // Call on a partner, for the bytes of each acknowledgement. Only a saturated loop keeps finding
  // large batches, and only then is a thread worth its copy and its two hand-offs.
  void record_received_batch(uint64_t size_bytes) {
    const bool is_large = is_forced_ || size_bytes >= min_backlog_bytes_ / 4;
    large_batch_score_ = is_large ? large_batch_score_ + 1 : large_batch_score_ / 2;
    if (large_batch_score_ < kMinLargeBatchScore) return;
    large_batch_score_ = 0;
    receiving_end_time_ = runtime_.get_wake_time() + kReceivingDuration;
  }
  // Returns null if the loop is to receive the mirror.
  [[nodiscard]] WorkerLoop* find_receiving_thread() const {
    const bool has_own_thread = threads_.size() > 1;
    return has_own_thread && runtime_.get_wake_time() < receiving_end_time_ ? find_mirror_thread()
                                                                            : nullptr;
  }

 private:
  void activate() { active_end_time_ = runtime_.get_wake_time() + kActiveDuration; }

  // These are measured in journal/5002.
  static constexpr uint64_t kMinBacklogBytes = 256 * kKiB;
  static constexpr uint64_t kMinBacklogsPerRing = 64;  // A small ring allows less of a backlog.
  static constexpr uint64_t kMinBacklogRecordCount = 64;
  static constexpr int kMaxOverlapScore = 16;     // See journal/6000.
  static constexpr int kMinLargeBatchScore = 32;  // See journal/6003.
  static constexpr Duration kReceivingDuration = std::chrono::milliseconds(200);
  // Bounds the rate at which the mirror connection moves.
  static constexpr Duration kActiveDuration = std::chrono::milliseconds(20);

  Runtime& runtime_;
  uint64_t min_backlog_bytes_;
  bool is_forced_;
  std::vector<std::unique_ptr<WorkerLoop>> threads_;
  int overlap_score_ = 0;
  int large_batch_score_ = 0;
  TimePoint receiving_end_time_ = TimePoint::min();
  TimePoint active_end_time_ = TimePoint::min();
};

}  // namespace pairstore
