#pragma once

#include "base/error.h"
#include "host/client/owner_channel.h"
#include "host/client/request_window.h"

namespace pairstore {

// Binds the session to each connection that carries its changes, so that the pool can tell this
// process from a copy of it. docs/formats/native-protocol.md has the rules.
class ConnectionBinder {
 public:
  ConnectionBinder(Runtime& runtime, OwnerChannel& channel)
      : runtime_(runtime), channel_(channel) {}

  // Requires a pool at feature level 3.
  void enable() { is_enabled_ = true; }
  // Continues the changes of predecessor in a pool that may have been rolled back.
  void inherit_progress(const ConnectionBinder& predecessor);
  void handle_new_owner();
  // The pool may have asked for a retry because the connection is not bound.
  void repeat_binding() { bound_client_id_ = 0; }
  // Call before each transmission. Sets the timestamp, and sends a binding if one is due.
  void prepare_request(RequestWindow::Request& request);
  void handle_success(const RequestWindow::Request& request);
  // True if the reply refuses the current binding for good.
  [[nodiscard]] bool is_refusal(const HostReply& reply) const;

 private:
  // Consecutive changes that were first sent with one timestamp.
  struct ChangeBatch {
    uint64_t last_sequence_number;
    uint32_t timestamp;
  };

  void add_unconfirmed_change(const HostRequest& header);
  void confirm_changes(uint64_t sequence_number);
  void send_binding(ClientId client_id);
  [[nodiscard]] uint64_t get_binding_sequence_number() const;

  Runtime& runtime_;
  OwnerChannel& channel_;
  bool is_enabled_ = false;
  uint64_t connection_count_ = 0;
  ClientId bound_client_id_ = 0;
  uint64_t token_ = 0;                   // Of this connection and epoch. 0 until it is needed.
  std::deque<uint64_t> earlier_tokens_;  // Those that the pool may still have as the current one.
  std::deque<uint64_t> token_history_;   // Also token_, and those that only a rollback can restore.
  uint64_t last_sequence_number_ = 0;    // The highest of the changes that have been sent.
  // The changes after the last successful one, including those that have failed or timed out.
  uint64_t first_unconfirmed_sequence_number_ = 0;
  std::deque<ChangeBatch> unconfirmed_batches_;
};

}  // namespace pairstore
