#include "runtime/linux/callback_queue.h"

#include <memory>

namespace pairstore {

CallbackQueue::~CallbackQueue() {
  for (const Node* node = take_nodes(); node != nullptr;) delete std::exchange(node, node->next);
}

void CallbackQueue::post_callback(Callback<> callback) {
  auto* node = new Node{.callback = std::move(callback), .next = nullptr};
  while (!newest_.compare_exchange_weak(node->next, node)) {
  }
  if (is_loop_blocked_ && is_loop_blocked_.exchange(false)) wake_loop();
}

void CallbackQueue::run_callbacks() {
  for (Node* next = take_nodes(); next != nullptr;) {
    const std::unique_ptr<Node> node(std::exchange(next, next->next));
    node->callback();
  }
}

CallbackQueue::Node* CallbackQueue::take_nodes() {
  Node* oldest = nullptr;
  for (Node* node = has_callbacks() ? newest_.exchange(nullptr) : nullptr; node != nullptr;) {
    Node* older = std::exchange(node->next, oldest);
    oldest = std::exchange(node, older);
  }
  return oldest;
}

}  // namespace pairstore
