#pragma once

#include <sys/eventfd.h>

#include <atomic>

#include "base/types.h"
#include "runtime/linux/file_descriptor.h"

namespace pairstore {

// Passes callbacks from any thread to the event loop that watches an eventfd. It takes no lock, and
// makes no system call unless that loop is blocked.
class CallbackQueue {
 public:
  explicit CallbackQueue(FileDescriptor event) : event_(std::move(event)) {}
  CallbackQueue(const CallbackQueue&) = delete;
  CallbackQueue& operator=(const CallbackQueue&) = delete;
  ~CallbackQueue();

  // For any thread. wake_loop() is async-signal-safe.
  void wake_loop() const { eventfd_write(event_.get(), 1); }
  void post_callback(Callback<> callback);
  // True if the loop is blocked and has been given nothing to do.
  [[nodiscard]] bool is_loop_idle() const { return is_loop_blocked_ && !has_callbacks(); }

  // For the loop.
  [[nodiscard]] int get_descriptor() const { return event_.get(); }
  [[nodiscard]] bool has_callbacks() const { return newest_.load() != nullptr; }
  // The loop may block only if has_callbacks() is false after it has set this flag.
  void set_loop_blocked(bool is_blocked) { is_loop_blocked_ = is_blocked; }
  void run_callbacks();

 private:
  struct Node {
    Callback<> callback;
    Node* next;
  };

  // Returns a list that starts with the oldest callback. The caller owns its nodes.
  Node* take_nodes();

  FileDescriptor event_;
  std::atomic<Node*> newest_ = nullptr;
  std::atomic<bool> is_loop_blocked_ = false;
};

}  // namespace pairstore
