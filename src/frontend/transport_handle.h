#pragma once

#include "frontend/transport_group.h"

namespace pairstore {

// A HostTransport as the pool's loop sees it. The transport starts on the loop, and after
// allow_moves() runs where the ConnectionPlacer puts it. Outputs and calls keep their order, also
// during a move. An input on its way from another thread is like one in the socket: it is dropped
// if the connection closes.
template <typename Transport>
class TransportHandle : private InputHandler<Transport> {
 public:
  using Group = TransportGroup<Transport>;

  TransportHandle(const TransportHandle&) = delete;
  TransportHandle& operator=(const TransportHandle&) = delete;
  ~TransportHandle() override {
    groups_.handlers.erase(connection_id_);
    get_group().run_on_thread([transport = std::move(transport_)]() mutable { transport.reset(); });
  }

  [[nodiscard]] bool is_closed() const { return is_closed_; }
  [[nodiscard]] const std::string& get_peer_host() const { return peer_host_; }
  // For what the loop holds. The changes of its requests pass to the transport's account.
  MemoryAccount& get_account() { return account_; }

 protected:
  // budget is the port's. The derived constructor must call connect_local_transport().
  TransportHandle(Runtime& runtime, TransportGroups<Transport>& groups, uint64_t connection_id,
                  std::unique_ptr<Stream> stream, MemoryBudget& budget,
                  Callback<std::string_view /*reason*/> on_close)
      : groups_(groups),
        connection_id_(connection_id),
        peer_host_(stream->get_peer_host()),
        on_close_(std::move(on_close)),
        transport_(std::make_unique<Transport>(
            std::move(stream), *groups.get_group(std::nullopt).get_context().budget)),
        // It has neither output nor reservations, and so is never granted any.
        account_(budget,
                 {.peer_host = peer_host_,
                  .get_output_bytes = [] { return 0; },
                  .on_eviction = [this](const Error& error) { close_and_report(error.message); },
                  .on_update = std::bind_front(&TransportHandle::send_account_change, this),
                  .get_transport_usage = [this] { return get_transport_usage(); }}),
        move_timer_(runtime.create_timer([this] { update_location(); })) {
    groups_.handlers[connection_id_] = this;
  }

  // The result runs on the thread of group.
  virtual Transport::Callbacks make_callbacks(Group& group, Transport& transport) = 0;
  virtual void handle_move_end() {}

  void connect_local_transport() { make_connector(get_group())(); }
  void allow_moves() {
    if (!groups_.threads.has_front_end_threads()) return;
    placement_.emplace(groups_.threads.get_placer(),
                       std::bind_front(&TransportHandle::try_move, this));
    move_timer_->start(Duration::zero());
  }
  // Brings the transport to the loop for good.
  void end_moves() {
    if (!placement_) return;
    placement_.reset();
    move_timer_->start(Duration::zero());
  }
  // See ConnectionPlacer::Placement.
  void record_request(uint64_t bytes) {
    if (placement_) placement_->record_request(bytes);
  }

  // These stop all input and output. Only the second calls on_close.
  void close_silently() {
    if (std::exchange(is_closed_, true)) return;
    run_on_transport([](Transport& transport, Group& /*group*/) { transport.close(); });
  }
  void close_and_report(std::string_view reason) {
    if (is_closed_) return;
    close_silently();
    on_close_(reason);
  }

  // start_input submits or answers an input, which takes the place of its charged_bytes.
  void replace_charge(uint64_t charged_bytes, absl::FunctionRef<void()> start_input) {
    reported_request_bytes_ += charged_bytes;
    start_input();
    if (account_.get_request_bytes() != reported_request_bytes_) send_account_change(false);
  }
  // Outside replace_charge(), update the account afterwards.
  void send_output(Transport::Output output, ByteSpan data) {
    if (is_closed_) return;
    sent_output_bytes_ += data.size();
    send_message({.output = std::move(output), .data = data});
  }
  void run_on_transport(Callback<Transport&, Group&> call) {
    if (held_calls_) {
      held_calls_->emplace_back(
          [this, call = std::move(call)]() mutable { run_on_transport(std::move(call)); });
      return;
    }
    Group& group = get_group();
    group.run_on_thread([&group, &transport = *transport_, call = std::move(call)]() mutable {
      call(transport, group);
    });
  }

  [[nodiscard]] uint64_t get_connection_id() const { return connection_id_; }
  // True if the inputs come from another thread.
  [[nodiscard]] bool is_on_thread() const { return location_.has_value(); }
  [[nodiscard]] bool is_local() const { return !location_ && !held_calls_; }
  [[nodiscard]] Transport& get_local_transport() const {
    PAIRSTORE_CHECK(is_local());
    return *transport_;
  }
  [[nodiscard]] const HostTransport::PublishedState& get_transport_state() const {
    return transport_->get_published_state();
  }
  [[nodiscard]] MemoryAccount::TransportUsage get_transport_usage() const {
    const HostTransport::PublishedState& state = get_transport_state();
    return {.output_bytes = sent_output_bytes_ - state.received_output_bytes + state.output_bytes,
            .is_waiting = state.is_waiting};
  }

 private:
  Group& get_group() { return groups_.get_group(location_); }

  // The result must run on the thread of group.
  Callback<> make_connector(Group& group) {
    return [this, &group, &transport = *transport_, id = connection_id_,
            callbacks = make_callbacks(group, *transport_)]() mutable {
      transport.set_callbacks(std::move(callbacks));
      transport.set_close_callback([this, &group, id](std::string_view reason) {
        group.run_on_loop(id, [this, reason = std::string(reason)] { close_and_report(reason); });
      });
    };
  }

  void send_account_change(bool is_limited) {
    const uint64_t bytes = account_.get_request_bytes();
    send_message({.updates_account = true,
                  .is_limited = is_limited,
                  .request_bytes_change =
                      static_cast<int64_t>(bytes - std::exchange(reported_request_bytes_, bytes))});
  }

  void send_message(Group::Message&& message) {
    message.transport = transport_.get();
    if (!held_calls_) {
      get_group().send_message(std::move(message));
      return;
    }
    message.data_owner = retain_bytes(message.data);
    held_calls_->emplace_back([this, message = std::move(message)]() mutable {
      get_group().send_message(std::move(message));
    });
  }

  void update_location() {
    const ConnectionPlacer::Location location =
        placement_ ? placement_->get_location() : std::nullopt;
    if (location != location_) try_move(location);
  }

  bool try_move(ConnectionPlacer::Location location) {
    if (is_closed_ || held_calls_) return false;
    move_timer_->cancel();
    held_calls_.emplace();
    Group& group = get_group();
    group.run_on_thread([this, &group, &transport = *transport_, id = connection_id_, location] {
      const bool is_released = transport.release(group.get_context().runtime);
      group.run_on_loop(id, [this, location, is_released] { finish_move(location, is_released); });
    });
    return true;
  }

  void finish_move(ConnectionPlacer::Location location, bool is_released) {
    if (is_released) {
      location_ = location;
      account_.set_thread_index(location);
      Group& group = get_group();
      group.run_on_thread([&context = group.get_context(), &transport = *transport_,
                           connect_transport = make_connector(group)]() mutable {
        connect_transport();
        transport.resume(context.runtime, *context.budget);
      });
    }
    auto calls = std::exchange(held_calls_, std::nullopt);
    for (Callback<>& call : *calls) call();
    if (!placement_) move_timer_->start(Duration::zero());
    handle_move_end();
  }

  TransportGroups<Transport>& groups_;
  uint64_t connection_id_;
  std::string peer_host_;
  Callback<std::string_view> on_close_;
  std::unique_ptr<Transport> transport_;  // Only the thread of location_ may use it.
  MemoryAccount account_;
  // What the transport's account has for the inputs that the loop has started.
  uint64_t reported_request_bytes_ = 0;
  uint64_t sent_output_bytes_ = 0;
  ConnectionPlacer::Location location_;
  std::optional<ConnectionPlacer::Placement> placement_;  // Absent if it belongs on the loop.
  std::optional<std::vector<Callback<>>> held_calls_;     // Present while the transport moves.
  bool is_closed_ = false;
  std::unique_ptr<Timer> move_timer_;
};

}  // namespace pairstore
