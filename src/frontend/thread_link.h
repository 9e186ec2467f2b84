#pragma once

#include "base/lifetime_guard.h"
#include "runtime/batch_queue.h"
#include "runtime/runtime.h"
#include "runtime/shared_send.h"

namespace pairstore {

// Makes bytes independent of the caller's buffer, without a copy if a SharedSend covers them.
// Returns their owner.
inline std::shared_ptr<const void> retain_bytes(ByteSpan& bytes) {
  if (bytes.empty()) return nullptr;
  if (const SharedSend* shared = SharedSend::find_containing(bytes)) return shared->get_owner();
  auto copy = std::make_shared<const Bytes>(copy_bytes(bytes));
  bytes = *copy;
  return copy;
}

// The two queues between a pool's loop and one front-end thread. Messages and callbacks keep their
// order in each direction. Without a thread, the loop is both ends, and they run inside the call.
template <typename Input, typename Output>
class ThreadLink {
 public:
  // on_inputs runs on the loop of runtime, which is the parent of thread, and on_outputs on thread.
  ThreadLink(Runtime& runtime, WorkerLoop* thread, std::function<void(std::span<Input>)> on_inputs,
             std::function<void(std::span<Output>)> on_outputs)
      : thread_(thread), on_inputs_(std::move(on_inputs)), on_outputs_(std::move(on_outputs)) {
    if (thread == nullptr) return;
    outputs_.emplace(runtime, std::bind_front(&WorkerLoop::post_to_worker, thread), on_outputs_);
    thread->run_on_worker([this] {
      inputs_.emplace(thread_->get_runtime(), std::bind_front(&WorkerLoop::post_to_parent, thread_),
                      [this, lifetime = lifetime_.make_observer()](std::span<Input> inputs) {
                        if (!lifetime.expired()) on_inputs_(inputs);
                      });
    });
  }
  ThreadLink(const ThreadLink&) = delete;
  ThreadLink& operator=(const ThreadLink&) = delete;
  // The thread runs what it has been given, and the loop nothing more.
  ~ThreadLink() {
    if (thread_ != nullptr) thread_->run_on_worker([this] { inputs_.reset(); });
  }

  [[nodiscard]] bool has_thread() const { return thread_ != nullptr; }

  // For the loop.
  void push_output(Output&& output) {
    outputs_ ? outputs_->push_message(std::move(output)) : on_outputs_(std::span(&output, 1));
  }
  Output* find_unsent_output() { return outputs_ ? outputs_->find_last_message() : nullptr; }
  void run_on_thread(Callback<> callback) {
    outputs_ ? outputs_->post_callback(std::move(callback)) : callback();
  }

  // For the thread.
  void push_input(Input&& input) {
    inputs_ ? inputs_->push_message(std::move(input)) : on_inputs_(std::span(&input, 1));
  }
  void run_on_loop(Callback<> callback) {
    if (!inputs_) {
      callback();
      return;
    }
    inputs_->post_callback(
        [lifetime = lifetime_.make_observer(), callback = std::move(callback)]() mutable {
          if (!lifetime.expired()) callback();
        });
  }

 private:
  WorkerLoop* thread_;
  std::function<void(std::span<Input>)> on_inputs_;
  std::function<void(std::span<Output>)> on_outputs_;
  LifetimeGuard lifetime_;
  alignas(64) std::optional<BatchQueue<Output>> outputs_;
  alignas(64) std::optional<BatchQueue<Input>> inputs_;
};

}  // namespace pairstore
