#pragma once

#include <deque>
#include <map>

#include "frontend/host_transport.h"
#include "frontend/nvme/fused_commands.h"
#include "frontend/nvme/pdu.h"
#include "pool/requests/request_payload.h"

namespace pairstore::nvme {

using VolumeIdsByNamespace = std::map<uint32_t, VolumeId>;

inline bool needs_transfer(const Command& command) {
  return command.has_host_data() && command.sgl_type == kTransportSgl;
}

// True if a preemption aborts the command while it waits for its data.
inline bool is_abortable_write(const Command& command) {
  return command.opcode == Opcode::kWrite || command.opcode == Opcode::kDatasetManagement;
}

// A command with all of its data, on its way from a QueueTransport to the loop.
struct IncomingCommand {
  uint64_t connection_id = 0;
  Command command;
  std::unique_ptr<const Command> fused_write;  // If command is the Compare of a fused operation.
  RequestPayload data;
  // Of the plaintext, if data is a PreparedWrite. See WriteHistory.
  std::optional<uint32_t> data_checksum;
  uint64_t charged_bytes = 0;  // See TransportGroup::push_input().
};

// The TCP connection of one queue, on whichever thread its QueueConnection places it. It delivers
// each command together with all of its data. An I/O queue does not read a PDU until the memory
// budget has room for it and its response. Any other queue reads only while it has little unsent
// output.
class QueueTransport final : public HostTransport {
 public:
  using Input = IncomingCommand;
  struct Output {
    uint16_t command_id;
    StatusCode status;
    uint64_t result;
  };

  // None of these may destroy the QueueTransport.
  struct Callbacks {
    // Precedes the handling of each PDU.
    Callback<> on_pdu;
    // data is valid until the call returns.
    Callback<const Command&, ByteSpan /*data*/> on_command;
    // Replaces on_command for a fused operation. See FusedCommands.
    Callback<const Command&, const Command&, ByteSpan> on_fused_commands;
  };

  QueueTransport(std::unique_ptr<Stream> stream, MemoryBudget& budget);

  // Must be called before control returns to the event loop.
  void set_callbacks(Callbacks callbacks) { callbacks_ = std::move(callbacks); }

  // Until this is called, a command may carry at most kMaxAdminDataSize bytes.
  void allow_io_transfers() { is_io_queue_ = true; }
  void set_queue(uint16_t queue_id, uint16_t queue_size);
  // Call once for each delivered command. Outside on_command, call update_account() afterwards.
  void send_response(uint16_t command_id, StatusCode status, ByteSpan data = {},
                     uint64_t result = 0);
  void send_output(const Output& output, ByteSpan data) {
    send_response(output.command_id, output.status, data, output.result);
  }
  // The command's response will be the status of this request. See PoolPort::awaits_delivery().
  void track_request(uint16_t command_id, const SessionRequestId& id) {
    tracked_requests_[command_id].push_back(id);
  }
  // Returns the tracked requests of a command that will get no final status.
  std::vector<SessionRequestId> take_tracked_requests(uint16_t command_id);
  // The host has used the association after the responses that have been sent so far.
  void confirm_responses() { confirmed_response_bytes_ = response_bytes_; }
  // Moves the requests whose confirmed responses TCP has delivered to ids. Returns false if none
  // remains.
  bool take_delivered_replies(std::vector<SessionRequestId>& ids);
  // In place of send_response(), for a command that a reset has aborted.
  void discard_command() { ++completed_count_; }
  // The namespace's writes that still lack data fail with kReservationConflict once it has arrived.
  void abort_incomplete_writes(uint32_t namespace_id);
  // Takes effect before the next PDU other than a Fabrics command, which completes a connect.
  void set_reading_paused(bool is_paused);

  // For the preparation of writes. See QueueConnection.
  void set_moved_volumes(std::shared_ptr<const VolumeIdsByNamespace> volume_ids) {
    moved_volume_ids_ = std::move(volume_ids);
  }
  [[nodiscard]] std::optional<VolumeId> find_moved_volume(uint32_t namespace_id) const {
    if (!moved_volume_ids_) return std::nullopt;
    const auto entry = moved_volume_ids_->find(namespace_id);
    return entry == moved_volume_ids_->end() ? std::nullopt : std::optional(entry->second);
  }

  // Returns the credential whose TLS key protects the connection, if any.
  [[nodiscard]] std::optional<uint64_t> get_tls_credential_id() const {
    return get_stream().get_key_id();
  }

 private:
  struct Transfer {
    Command command;
    Bytes data;
    uint64_t charged_bytes = 0;  // From the first of several parts on.
    StatusCode status = StatusCode::kSuccess;
  };

  bool receive_pdu(ByteSpan& input) override;
  [[nodiscard]] bool must_pause_reading() const override {
    return has_held_pdu_ || (!is_io_queue_ && get_output_bytes() > kMaxAdminDataSize);
  }

  [[nodiscard]] uint32_t get_max_data_size() const {
    return is_io_queue_ ? kMaxTransferSize : kMaxAdminDataSize;
  }
  // Returns false if the PDU at the front of input, of which a part may be missing, must wait.
  bool admit_pdu(ByteSpan input);
  [[nodiscard]] uint64_t get_pdu_bytes(const CommonHeader& header, ByteSpan rest) const;
  std::optional<FatalError> handle_pdu(const Pdu& pdu);
  std::optional<FatalError> handle_initialize_request(const Pdu& pdu);
  std::optional<FatalError> handle_command(const Pdu& pdu);
  std::optional<FatalError> handle_host_data(const Pdu& pdu);
  // status is that of the transfer of data.
  void deliver_command(const Command& command, StatusCode status, ByteSpan data = {});
  void request_transfers();
  void terminate(FatalError error);

  Callbacks callbacks_;
  bool is_io_queue_ = false;
  bool is_initialized_ = false;
  bool is_paused_by_caller_ = false;
  bool has_held_pdu_ = false;  // Because of is_paused_by_caller_.
  uint8_t digests_ = 0;
  uint16_t queue_id_ = 0;
  uint16_t queue_size_ = kMaxQueueSize;
  uint64_t received_count_ = 0;
  uint64_t completed_count_ = 0;
  std::deque<Transfer> waiting_transfers_;  // Their data has not been requested yet.
  std::vector<Transfer> transfers_;
  uint64_t response_bytes_ = 0;  // Counts only a part of what has been sent.
  uint64_t confirmed_response_bytes_ = 0;
  std::map<uint16_t, std::vector<SessionRequestId>> tracked_requests_;  // By command ID.
  std::vector<std::pair<uint64_t /*response_bytes_*/, SessionRequestId>> undelivered_replies_;
  FusedCommands fused_commands_;
  std::shared_ptr<const VolumeIdsByNamespace> moved_volume_ids_;
};

}  // namespace pairstore::nvme
