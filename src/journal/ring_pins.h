#pragma once

#include <algorithm>
#include <atomic>
#include <deque>
#include <memory>

#include "base/error.h"
#include "runtime/worker_loop.h"

namespace pairstore {

// Tracks the ranges of a journal ring that callbacks of log threads have yet to access.
class RingPins {
  struct Releaser {
    void operator()(std::atomic<bool>* is_released) const { *is_released = true; }
  };

 public:
  using Pin = std::unique_ptr<std::atomic<bool>, Releaser>;

  RingPins() = default;
  RingPins(RingPins&&) noexcept = default;
  RingPins& operator=(RingPins&&) = delete;
  ~RingPins() { wait_for_release(); }

  // Pins the bytes from begin_offset on. The caller must post the result to thread at once, in a
  // callback that destroys it. That callback may change bytes from store_offset on.
  Pin pin_bytes(WorkerLoop& thread, uint64_t begin_offset, uint64_t store_offset = UINT64_MAX) {
    while (!entries_.empty() && entries_.front().is_released) entries_.pop_front();
    return Pin(&entries_.emplace_back(thread, begin_offset, store_offset).is_released);
  }

  // Returns the first offset that a thread may still change, or UINT64_MAX.
  [[nodiscard]] uint64_t get_store_offset() const {
    const auto entry = std::ranges::find_if(entries_, [](const Entry& candidate) {
      return candidate.store_offset != UINT64_MAX && !candidate.is_released;
    });
    return entry == entries_.end() ? UINT64_MAX : entry->store_offset;
  }

  // Blocks until no byte before end_offset is pinned. A checkpoint blocks here only if a thread has
  // not run since that checkpoint began.
  void wait_for_release(uint64_t end_offset = UINT64_MAX) const {
    for (const Entry& entry : entries_) {
      if (entry.begin_offset >= end_offset || entry.is_released) continue;
      entry.thread.run_on_worker([] {});
      PAIRSTORE_CHECK(entry.is_released);
    }
  }

 private:
  struct Entry {
    Entry(WorkerLoop& worker, uint64_t begin, uint64_t store)
        : thread(worker), begin_offset(begin), store_offset(store) {}

    WorkerLoop& thread;
    uint64_t begin_offset;
    uint64_t store_offset;
    std::atomic<bool> is_released = false;
  };

  std::deque<Entry> entries_;
};

}  // namespace pairstore
