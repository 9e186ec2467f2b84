#pragma once

#include <sys/eventfd.h>

#include <mutex>
#include <vector>

#include "base/types.h"
#include "uring/file_descriptor.h"

namespace pairstore {

// Passes callbacks from any thread to the event loop that watches an eventfd.
class CallbackQueue {
 public:
  explicit CallbackQueue(FileDescriptor event) : event_(std::move(event)) {}

  [[nodiscard]] int get_descriptor() const { return event_.get(); }

  // Async-signal-safe.
  void wake_loop() const { eventfd_write(event_.get(), 1); }

  void post_callback(Callback<> callback) {
    const std::scoped_lock lock(mutex_);
    if (callbacks_.empty()) wake_loop();
    callbacks_.push_back(std::move(callback));
  }

  std::vector<Callback<>> take_callbacks() {
    eventfd_t wake_count = 0;
    eventfd_read(event_.get(), &wake_count);
    const std::scoped_lock lock(mutex_);
    return std::exchange(callbacks_, {});
  }

 private:
  FileDescriptor event_;
  std::mutex mutex_;
  std::vector<Callback<>> callbacks_;
};

}  // namespace pairstore
