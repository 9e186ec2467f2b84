#pragma once

#include <set>

#include "frontend/nvme/queue_transport.h"
#include "frontend/transport_handle.h"

namespace pairstore::nvme {

using QueueGroups = TransportGroups<QueueTransport>;

// The TCP connection of one queue, as the pool's loop sees it. Only an I/O queue moves to the
// front-end threads. A command on its way from there waits while reading is paused. See
// QueueTransport for the methods without a comment.
class QueueConnection final : public TransportHandle<QueueTransport> {
 public:
  // None of these may destroy the QueueConnection.
  struct Callbacks {
    // Precedes the handling of each command, and of each other PDU that arrives on the loop.
    Callback<> on_pdu;
    Callback<IncomingCommand&> on_command;
    // The connection has ended, or the host has violated the protocol. Not called by close().
    Callback<std::string_view /*reason*/> on_close;
  };

  // budget is the port's.
  QueueConnection(Runtime& runtime, QueueGroups& groups, uint64_t connection_id,
                  std::unique_ptr<Stream> stream, MemoryBudget& budget, Callbacks callbacks);

  // Makes it an I/O queue. id_offset is that of the Subsystem.
  void allow_io_transfers(uint32_t id_offset);
  // For the namespaces whose NSID does not follow from id_offset.
  void set_moved_volumes(std::shared_ptr<const VolumeIdsByNamespace> volume_ids);
  void set_queue(uint16_t queue_id, uint16_t queue_size);
  // Outside on_command, update the account afterwards.
  void send_response(uint16_t command_id, StatusCode status, ByteSpan data = {},
                     uint64_t result = 0) {
    send_output({command_id, status, result}, data);
  }
  void abort_incomplete_writes(uint32_t namespace_id);
  void set_reading_paused(bool is_paused);
  void close() { close_silently(); }

  // Only fused operations are tracked, and the first one brings its transport to the loop for good.
  void track_request(uint16_t command_id, const SessionRequestId& id) {
    get_local_transport().track_request(command_id, id);
  }
  std::vector<SessionRequestId> take_tracked_requests(uint16_t command_id) {
    if (!is_local()) return {};
    return get_local_transport().take_tracked_requests(command_id);
  }
  void confirm_responses() {
    if (is_local()) get_local_transport().confirm_responses();
  }
  bool take_delivered_replies(std::vector<SessionRequestId>& ids) {
    return is_local() && get_local_transport().take_delivered_replies(ids);
  }
  // Not for an I/O queue.
  void discard_command() { get_local_transport().discard_command(); }
  [[nodiscard]] uint64_t get_output_bytes() { return get_local_transport().get_output_bytes(); }

  [[nodiscard]] uint16_t get_queue_id() const { return queue_id_; }
  [[nodiscard]] std::optional<uint64_t> get_tls_credential_id() const {
    return is_io_queue_ ? tls_credential_id_ : get_local_transport().get_tls_credential_id();
  }

 private:
  struct HeldCommand {
    IncomingCommand incoming;
    bool is_aborted;
  };

  QueueTransport::Callbacks make_callbacks(Group& group, QueueTransport& transport) override;
  void handle_input(IncomingCommand&& incoming) override;
  void handle_move_end() override;

  [[nodiscard]] bool must_hold(const IncomingCommand& incoming) const;
  void start_command(IncomingCommand& incoming, bool is_aborted);
  void start_held_commands();
  void yield_after_ranges(size_t range_count);
  void update_reading();

  Callback<> on_pdu_;
  Callback<IncomingCommand&> on_command_;
  std::deque<HeldCommand> held_commands_;
  // The namespaces of the aborts that the transport has not confirmed.
  std::multiset<uint32_t> pending_aborts_;
  std::optional<uint64_t> tls_credential_id_;
  uint32_t id_offset_ = 0;
  uint16_t queue_id_ = 0;
  bool is_io_queue_ = false;
  bool is_paused_by_caller_ = false;
  bool is_transport_paused_ = false;
  size_t range_count_ = 0;  // Of the Dataset Management commands since the last yield.
  bool is_yielding_ = false;
  std::unique_ptr<Timer> resume_timer_;
};

}  // namespace pairstore::nvme
