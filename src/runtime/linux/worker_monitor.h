#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "runtime/linux/iteration_meter.h"

namespace pairstore {

// Lets an event loop include its workers in hang detection and in its longest iteration.
class WorkerMonitor {
 public:
  using ProgressCounter = std::atomic<uint64_t>;

  // The worker must increment the result, and destroy it when it stops.
  std::shared_ptr<ProgressCounter> add_worker(std::shared_ptr<const IterationMeter> meter,
                                              TimePoint now) {
    std::erase_if(workers_, [now](const Worker& worker) {
      return worker.counter.expired() &&
             worker.meter->get_longest_iteration(now) == Duration::zero();
    });
    auto counter = std::make_shared<ProgressCounter>();
    workers_.push_back({.meter = std::move(meter), .counter = counter});
    return counter;
  }

  // Returns true if every worker has made progress since this last returned true.
  bool poll_progress() {
    const bool has_progress = std::ranges::all_of(
        workers_, [](const Worker& worker) { return worker.read_counter() != worker.seen_count; });
    if (!has_progress) return false;
    for (Worker& worker : workers_) worker.seen_count = worker.read_counter().value_or(0);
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
  struct Worker {
    // Returns nullopt if the worker has stopped.
    [[nodiscard]] std::optional<uint64_t> read_counter() const {
      const auto locked_counter = counter.lock();
      if (!locked_counter) return std::nullopt;
      return locked_counter->load(std::memory_order_relaxed);
    }

    std::shared_ptr<const IterationMeter> meter;
    std::weak_ptr<const ProgressCounter> counter;
    uint64_t seen_count = 0;
  };

  std::vector<Worker> workers_;
};

}  // namespace pairstore
