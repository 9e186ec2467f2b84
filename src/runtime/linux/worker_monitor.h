#pragma once

#include <memory>
#include <vector>

#include "runtime/linux/callback_queue.h"
#include "runtime/linux/iteration_meter.h"

namespace pairstore {

// Lets an event loop include its workers in hang detection and in its longest iteration.
class WorkerMonitor {
 public:
  // What a worker publishes. It need not wake for that unless it has workers itself.
  struct Progress {
    explicit Progress(std::shared_ptr<CallbackQueue> worker_queue)
        : queue(std::move(worker_queue)) {}

    std::shared_ptr<CallbackQueue> queue;
    std::atomic<uint64_t> counter = 0;
    std::atomic<bool> has_workers = false;
  };

  // The worker is monitored until it destroys progress.
  void add_worker(const std::shared_ptr<const Progress>& progress,
                  std::shared_ptr<const IterationMeter> meter, TimePoint now) {
    std::erase_if(workers_, [now](const Worker& worker) {
      return worker.progress.expired() &&
             worker.meter->get_longest_iteration(now) == Duration::zero();
    });
    workers_.push_back({.meter = std::move(meter), .progress = progress, .progress_time = now});
  }

  [[nodiscard]] bool has_workers() const {
    return std::ranges::any_of(workers_,
                               [](const Worker& worker) { return !worker.progress.expired(); });
  }

  // Returns true if every worker is idle, or has made progress since this last returned true.
  bool poll_progress(TimePoint now) {
    if (!std::ranges::all_of(workers_, &Worker::is_responsive)) return false;
    for (Worker& worker : workers_) {
      const auto progress = worker.progress.lock();
      if (!progress) continue;
      const uint64_t count = progress->counter;
      if (std::exchange(worker.seen_count, count) != count) worker.progress_time = now;
      if (now - worker.progress_time < kMaxIdleDuration) continue;
      worker.progress_time = now;
      progress->queue->post_callback([] {});
    }
    return true;
  }

  [[nodiscard]] Duration get_longest_iteration(TimePoint now) const {
    Duration longest{};
    for (const Worker& worker : workers_) {
      longest = std::max(longest, worker.meter->get_longest_iteration(now));
    }
    return longest;
  }

 private:
  // A worker that hangs in its wait appears idle, although its timers and sockets are ready. After
  // this long it gets a callback, which it must run to count as responsive.
  static constexpr Duration kMaxIdleDuration = std::chrono::seconds(1);

  struct Worker {
    [[nodiscard]] bool is_responsive() const {
      const auto current = progress.lock();
      return !current || current->counter != seen_count ||
             (!current->has_workers && current->queue->is_loop_idle());
    }

    std::shared_ptr<const IterationMeter> meter;
    std::weak_ptr<const Progress> progress;
    uint64_t seen_count = 0;
    TimePoint progress_time;
  };

  std::vector<Worker> workers_;
};

}  // namespace pairstore
