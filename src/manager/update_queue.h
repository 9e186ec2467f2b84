#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <set>

#include "base/types.h"

namespace pairstore {

// Admits threads one at a time, in FIFO order. It reduces contention, and guarantees no mutual
// exclusion. Thread-safe.
class UpdateQueue {
 public:
  // Waits until the results of all earlier calls are destroyed, or none is for stall_timeout.
  [[nodiscard]] std::shared_ptr<void> acquire_ticket(Duration stall_timeout) {
    std::unique_lock lock(mutex_);
    const uint64_t ticket = next_ticket_++;
    tickets_.insert(ticket);
    while (*tickets_.begin() != ticket) {
      if (released_.wait_for(lock, stall_timeout) == std::cv_status::timeout) break;
    }
    lock.unlock();
    return {nullptr, [this, ticket](void*) {
              const std::scoped_lock release_lock(mutex_);
              tickets_.erase(ticket);
              released_.notify_all();
            }};
  }

  [[nodiscard]] bool is_empty() {
    const std::scoped_lock lock(mutex_);
    return tickets_.empty();
  }

 private:
  std::mutex mutex_;
  std::condition_variable released_;
  std::set<uint64_t> tickets_;
  uint64_t next_ticket_ = 0;
};

}  // namespace pairstore
