#pragma once

#include <deque>

#include "frontend/nvme/pdu.h"

namespace pairstore::nvme {

// The TCP connection of one queue. It delivers each command together with all of its data.
class QueueConnection final : private StreamHandler {
 public:
  // None of these may destroy the QueueConnection.
  struct Callbacks {
    // data is valid until the call returns.
    Callback<const Command&, ByteSpan /*data*/> on_command;
    // The connection has ended, or the host has violated the protocol. Not called by close().
    Callback<std::string_view /*reason*/> on_close;
    Callback<> on_drain;
  };

  QueueConnection(std::unique_ptr<Stream> stream, Callbacks callbacks);

  // Until this is called, a command may carry at most kMaxAdminDataSize bytes.
  void allow_io_transfers() { max_data_size_ = kMaxTransferSize; }
  void set_queue(uint16_t queue_id, uint16_t queue_size);
  // Call once for each delivered command.
  void send_response(uint16_t command_id, StatusCode status, ByteSpan data = {},
                     uint64_t result = 0);
  // Takes effect before the next command.
  void set_reading_paused(bool is_paused);
  // Stops all input and output. The socket closes when the QueueConnection is destroyed.
  void close() { is_closed_ = true; }

  [[nodiscard]] bool is_closed() const { return is_closed_; }
  [[nodiscard]] uint16_t get_queue_id() const { return queue_id_; }
  [[nodiscard]] std::string get_peer_host() const { return stream_->get_peer_host(); }
  [[nodiscard]] size_t get_queued_bytes() const { return stream_->get_queued_bytes(); }

 private:
  struct Transfer {
    Command command;
    Bytes data;
    bool is_data_corrupt = false;
  };

  size_t handle_data(ByteSpan data) override;
  void handle_drain() override { callbacks_.on_drain(); }
  void handle_close(const Error& error) override;

  std::optional<FatalError> handle_pdu(const Pdu& pdu);
  std::optional<FatalError> handle_initialize_request(const Pdu& pdu);
  std::optional<FatalError> handle_command(const Pdu& pdu);
  std::optional<FatalError> handle_host_data(const Pdu& pdu);
  void request_transfers();
  void terminate(FatalError error);

  std::unique_ptr<Stream> stream_;
  Callbacks callbacks_;
  bool is_initialized_ = false;
  bool is_paused_ = false;
  bool is_closed_ = false;
  uint8_t digests_ = 0;
  uint32_t max_data_size_ = kMaxAdminDataSize;
  uint16_t queue_id_ = 0;
  uint16_t queue_size_ = kMaxQueueSize;
  uint64_t received_count_ = 0;
  uint64_t completed_count_ = 0;
  std::deque<Command> waiting_commands_;  // Their data has not been requested yet.
  std::vector<Transfer> transfers_;
};

}  // namespace pairstore::nvme
