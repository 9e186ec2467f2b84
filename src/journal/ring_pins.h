#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <thread>

namespace pairstore {

// Tracks the ranges of a journal ring that other threads are still reading.
class RingPins {
 public:
  RingPins() = default;
  RingPins(RingPins&&) noexcept = default;
  RingPins& operator=(RingPins&&) = delete;
  ~RingPins() { wait_for_release(); }

  // Pins the bytes from begin_offset on. Any thread may destroy the result, and must do so without
  // the help of the ring's thread.
  std::shared_ptr<const void> pin_bytes(uint64_t begin_offset) {
    while (!entries_.empty() && entries_.front().is_released) entries_.pop_front();
    return std::make_shared<Pin>(entries_.emplace_back(begin_offset).is_released);
  }

  // Blocks until no byte before end_offset is pinned. An I/O thread releases a pin within its
  // iteration, so this blocks only if that thread has not run since a checkpoint began.
  void wait_for_release(uint64_t end_offset = UINT64_MAX) const {
    for (const Entry& entry : entries_) {
      while (entry.begin_offset < end_offset && !entry.is_released) std::this_thread::yield();
    }
  }

 private:
  struct Entry {
    explicit Entry(uint64_t offset) : begin_offset(offset) {}

    uint64_t begin_offset;
    std::atomic<bool> is_released = false;
  };

  class Pin {
   public:
    explicit Pin(std::atomic<bool>& is_released) : is_released_(is_released) {}
    Pin(const Pin&) = delete;
    Pin& operator=(const Pin&) = delete;
    ~Pin() { is_released_ = true; }

   private:
    std::atomic<bool>& is_released_;
  };

  std::deque<Entry> entries_;
};

}  // namespace pairstore
