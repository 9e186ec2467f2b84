#pragma once

#include <functional>
#include <span>
#include <utility>
#include <vector>

#include "runtime/clock.h"

namespace pairstore {

// Passes messages from one event loop to another in batches, so that a message costs neither an
// allocation nor an atomic operation. Only the sending loop may use it.
template <typename Message>
class BatchQueue {
 public:
  // A receiver starts on so many messages while the sender's iteration continues.
  static constexpr size_t kMaxBatchSize = 64;

  // clock is the sender's. post_callback runs a callback on the receiving loop, in the order of the
  // calls. Copies of on_batch run there, also after this object's destruction, which drops the
  // messages of the current batch.
  BatchQueue(Clock& clock, Callback<Callback<>> post_callback,
             std::function<void(std::span<Message>)> on_batch)
      : post_callback_(std::move(post_callback)),
        on_batch_(std::make_shared<std::function<void(std::span<Message>)>>(std::move(on_batch))),
        flush_timer_(clock.create_timer([this] { flush_messages(); })) {}
  BatchQueue(const BatchQueue&) = delete;
  BatchQueue& operator=(const BatchQueue&) = delete;
  ~BatchQueue() = default;

  // The batch is sent at the end of the iteration, or once it is full.
  void push_message(Message&& message) {
    if (messages_.empty()) {
      messages_.reserve(last_batch_size_);
      if (!flush_timer_->is_pending()) flush_timer_->start(Duration::zero());
    }
    messages_.push_back(std::move(message));
    if (messages_.size() == kMaxBatchSize) flush_messages();
  }

  // Returns null if it has been sent.
  Message* find_last_message() { return messages_.empty() ? nullptr : &messages_.back(); }

  // Runs callback on the receiving loop, after all earlier messages and before all later ones.
  void post_callback(Callback<> callback) {
    flush_messages();
    post_callback_(std::move(callback));
  }

 private:
  void flush_messages() {
    if (messages_.empty()) return;
    last_batch_size_ = messages_.size();
    post_callback_([on_batch = on_batch_, messages = std::exchange(messages_, {})]() mutable {
      (*on_batch)(messages);
    });
  }

  Callback<Callback<>> post_callback_;
  std::shared_ptr<std::function<void(std::span<Message>)>> on_batch_;
  std::unique_ptr<Timer> flush_timer_;
  std::vector<Message> messages_;
  size_t last_batch_size_ = 1;
};

}  // namespace pairstore
