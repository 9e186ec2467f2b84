#pragma once

#include <cstddef>
#include <memory>
#include <vector>

namespace pairstore {

// Holds the state of outstanding operations at stable addresses, so that a callback can refer to it
// without an allocation. The slot that was released last is reused first, while it is in the CPU's
// cache. Not thread-safe.
template <typename T>
class SlotPool {
 public:
  // The slot has the value with which it was released, or else T().
  T& acquire_slot() {
    if (free_slots_.empty()) return *slots_.emplace_back(std::make_unique<T>());
    T& slot = *free_slots_.back();
    free_slots_.pop_back();
    return slot;
  }
  void release_slot(T& slot) { free_slots_.push_back(&slot); }

  // Includes the free slots.
  [[nodiscard]] size_t get_slot_count() const { return slots_.size(); }
  [[nodiscard]] T& get_slot(size_t index) { return *slots_[index]; }

 private:
  std::vector<std::unique_ptr<T>> slots_;
  std::vector<T*> free_slots_;
};

}  // namespace pairstore
