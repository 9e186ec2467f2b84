#pragma once

#include <absl/container/flat_hash_map.h>

#include "frontend/host_transport.h"
#include "frontend/pool_threads.h"
#include "frontend/thread_link.h"

namespace pairstore {

// What a TransportGroup calls on the loop for one connection.
template <typename Transport>
class InputHandler {
 public:
  virtual ~InputHandler() = default;

  virtual void handle_input(Transport::Input&& input) = 0;
};

// Connects a pool's loop with the transports of one protocol on one thread, which may be the loop
// itself. The sender of a message pays for its memory until the receiver has.
//
// Transport is a HostTransport. Its Input has the members connection_id and charged_bytes, and it
// has the method send_output(const Output&, ByteSpan data).
template <typename Transport>
class TransportGroup {
 public:
  using Input = Transport::Input;
  using HandlerIndex =
      absl::flat_hash_map<uint64_t, InputHandler<Transport>*>;  // By connection ID.

  // An output and a change of the account, on their way from the loop to a transport.
  struct Message {
    Transport* transport = nullptr;
    std::optional<typename Transport::Output> output;
    ByteSpan data;
    std::shared_ptr<const void> data_owner;
    bool updates_account = false;
    bool is_limited = false;
    int64_t request_bytes_change = 0;
  };

  // runtime is the loop's.
  TransportGroup(Runtime& runtime, PoolThreads& threads, ThreadContext& context,
                 const HandlerIndex& handlers)
      : threads_(threads),
        context_(context),
        loop_budget_(*threads.get_contexts().back().budget),
        handlers_(handlers),
        link_(runtime, context.thread, std::bind_front(&TransportGroup::handle_inputs, this),
              std::bind_front(&TransportGroup::handle_messages, this)) {}

  [[nodiscard]] bool has_thread() const { return link_.has_thread(); }
  [[nodiscard]] ThreadContext& get_context() const { return context_; }

  // For the loop.
  void send_message(Message&& message) {
    // The update that follows an output joins it.
    if (Message* last = message.output ? nullptr : link_.find_unsent_output();
        last != nullptr && last->transport == message.transport && !last->updates_account) {
      last->updates_account = true;
      last->is_limited = message.is_limited;
      last->request_bytes_change = message.request_bytes_change;
      return;
    }
    if (has_thread()) {
      if (!message.data_owner) message.data_owner = retain_bytes(message.data);
      loop_budget_.add_request(message.data.size());
    }
    link_.push_output(std::move(message));
  }
  void run_on_thread(Callback<> callback) { link_.run_on_thread(std::move(callback)); }

  // For the thread. If has_thread(), input must own its data, and its charged_bytes stay in the
  // transport's account until the loop has started it.
  void push_input(Transport& transport, Input&& input) {
    if (has_thread()) {
      transport.update_account(static_cast<int64_t>(input.charged_bytes));
      context_.budget->add_request(input.charged_bytes);
    }
    link_.push_input(std::move(input));
  }
  // callback does not run if the connection has been destroyed.
  void run_on_loop(uint64_t connection_id, Callback<> callback) {
    link_.run_on_loop([this, connection_id, callback = std::move(callback)]() mutable {
      if (handlers_.contains(connection_id)) callback();
    });
  }

 private:
  // The receiver of a batch has charged its bytes. The result ends the charge of its sender, on
  // whose thread it must run.
  static Callback<> make_release(MemoryBudget& sender_budget, uint64_t bytes) {
    return [&sender_budget, bytes,
            credit = std::optional(
                MemoryBudget::PortableCharge::make_credit(sender_budget, bytes))]() mutable {
      credit.reset();
      sender_budget.remove_request(bytes);
    };
  }

  void handle_inputs(std::span<Input> inputs) {
    uint64_t bytes = 0;
    for (Input& input : inputs) {
      bytes += input.charged_bytes;
      const auto entry = handlers_.find(input.connection_id);
      if (entry != handlers_.end()) entry->second->handle_input(std::move(input));
    }
    if (!has_thread()) return;
    context_.thread->post_to_worker(make_release(*context_.budget, bytes));
    threads_.publish_write_parameters();
  }

  void handle_messages(std::span<Message> messages) {
    uint64_t bytes = 0;
    for (const Message& message : messages) {
      Transport& transport = *message.transport;
      bytes += message.data.size();
      if (message.output) transport.send_output(*message.output, message.data);
      if (message.updates_account) {
        transport.update_account(message.request_bytes_change, message.is_limited);
      }
      transport.record_received_output(message.data.size());
    }
    if (has_thread() && bytes > 0) link_.run_on_loop(make_release(loop_budget_, bytes));
  }

  PoolThreads& threads_;
  ThreadContext& context_;
  MemoryBudget& loop_budget_;
  const HandlerIndex& handlers_;
  ThreadLink<Input, Message> link_;
};

// The groups of all of a pool's threads.
template <typename Transport>
struct TransportGroups {
  TransportGroups(Runtime& runtime, PoolThreads& pool_threads) : threads(pool_threads) {
    for (ThreadContext& context : threads.get_contexts()) {
      groups.emplace_back(runtime, threads, context, handlers);
    }
  }

  TransportGroup<Transport>& get_group(ConnectionPlacer::Location location) {
    return groups[threads.get_context_index(location)];
  }

  PoolThreads& threads;
  TransportGroup<Transport>::HandlerIndex handlers;
  std::deque<TransportGroup<Transport>> groups;
};

}  // namespace pairstore
