#pragma once

#include "frontend/iscsi/login.h"
#include "frontend/iscsi/pdu_transport.h"
#include "frontend/transport_handle.h"
#include "runtime/periodic_timer.h"

namespace pairstore::iscsi {

// Serves the PDUs of a normal session that concern its tasks. No function may destroy the
// connection.
class TaskHandler {
 public:
  virtual ~TaskHandler() = default;

  // Unless it is immediate, each of these two must be followed by Connection::release_command().
  virtual void handle_command(const Header& header, RequestPayload data) = 0;
  virtual void handle_task_request(const Header& header) = 0;
  virtual void handle_data_out(const Pdu& pdu) = 0;
  virtual void handle_ping_reply(uint32_t transfer_tag) = 0;
  // Precedes the other calls for each PDU. The initiator has every status before status_number.
  virtual void handle_acknowledgement(uint32_t status_number) = 0;
  // Must end all tasks, and then call on_complete.
  virtual void handle_logout(Callback<> on_complete) = 0;
};

// The one TCP connection of a session: its login, its sequence numbers, and the requests that
// concern no task. The PduTransport of a normal session moves to the front-end threads.
class Connection final : public TransportHandle<PduTransport> {
 public:
  // The commands that a session may have outstanding.
  static constexpr uint32_t kQueueDepth = 128;

  // None of these may destroy the Connection.
  struct Callbacks {
    // For a normal session, success requires a call of set_task_handler().
    Login::Admission admit_session;
    // So that a revocation or a resize applies to the PDU. It may close the connection.
    Callback<> before_request;
    // Not called by the destructor.
    Callback<std::string_view /*reason*/> on_close;
  };

  Connection(const Portal& portal, TransportGroups<PduTransport>& groups, uint64_t connection_id,
             std::unique_ptr<Stream> stream, Callbacks callbacks);

  [[nodiscard]] const Portal& get_portal() const { return portal_; }

  void set_task_handler(TaskHandler& handler) { task_handler_ = &handler; }
  // See PduTransport for both.
  void set_volumes(SharedMappedVolumes volumes);
  void cancel_burst(uint32_t transfer_tag);

  // These fill in the sequence numbers. Only the first takes a StatSN.
  void send_status(Header header, ByteSpan data = {});
  void send_pdu(Header header, ByteSpan data = {});
  void send_ping(uint32_t transfer_tag);
  void send_rejection(const Header& rejected_header, RejectReason reason);
  // A command has ended, so the initiator may send another.
  void release_command() { --outstanding_count_; }

  // Stops all input and output. The socket closes when the Connection is destroyed.
  void close(std::string_view reason) { close_and_report(reason); }
  void add_tick(Duration interval);

  [[nodiscard]] bool has_been_silent(Duration timeout) const {
    return inactivity_.has_exceeded(timeout);
  }
  [[nodiscard]] uint32_t get_next_status_number() const { return status_number_; }
  [[nodiscard]] const SessionParameters& get_parameters() const { return parameters_; }

 private:
  PduTransport::Callbacks make_callbacks(Group& group, PduTransport& transport) override;
  void handle_input(IncomingPdu&& incoming) override;

  void handle_login_request(const Pdu& pdu);
  void handle_request(IncomingPdu& incoming);
  // Returns false if the PDU's CmdSN is outside the window, so that it must be ignored.
  bool accept_command_number(const Header& header);
  void handle_nop(const Pdu& pdu);
  void handle_text_request(const Pdu& pdu);
  void list_targets(std::string_view selector);
  void handle_logout_request(const Header& request);

  const Portal& portal_;
  Callback<> before_request_;
  std::unique_ptr<Login> login_;         // Null in the full feature phase.
  TaskHandler* task_handler_ = nullptr;  // Null in a discovery session.
  SessionParameters parameters_;
  uint32_t status_number_ = 0;
  uint32_t expected_command_number_ = 0;
  uint32_t max_command_number_ = 0;
  uint32_t outstanding_count_ = 0;
  std::string unsent_text_;  // Of the last text response.
  InactivityTimer inactivity_;
  uint64_t activity_count_ = 0;  // The transport's, as of the last tick.
  bool is_logging_out_ = false;
};

}  // namespace pairstore::iscsi
