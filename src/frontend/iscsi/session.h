#pragma once

#include "frontend/iscsi/host.h"
#include "frontend/iscsi/write_transfers.h"
#include "frontend/partner_request.h"
#include "frontend/scsi/nexus.h"

namespace pairstore::iscsi {

// A normal session in its full feature phase. It carries the tasks of one SCSI nexus between its
// connection and its host's PoolSession.
class Session final : private TaskHandler, private scsi::Transport {
 public:
  // The arguments must outlive it. on_logout must not destroy it.
  Session(Connection& connection, SessionIdentity identity, Host& host, scsi::TargetPort& port,
          Callback<> on_logout);
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;
  // No request of it starts afterwards. Requires that the pool is not sending a reply.
  ~Session() override;

  void set_volumes(const SharedMappedVolumes& volumes);
  // Host::can_submit() has changed.
  void handle_pool_session_change();
  void handle_tick(Duration interval);
  // Executes a request that the host has sent to the partner. on_complete is not called if the
  // session ends first.
  void execute_relayed_request(const TaskSetRequest& request, Callback<> on_complete);

  // True if the connection is open, and its host answers pings.
  [[nodiscard]] bool is_host_active() const;
  [[nodiscard]] const scsi::Nexus& get_nexus() const { return nexus_; }
  [[nodiscard]] const SessionIdentity& get_identity() const { return identity_; }
  [[nodiscard]] Connection& get_connection() const { return connection_; }

 private:
  // A message whose answer confirms the path. See LateWriteGuard.
  struct Probe {
    uint32_t number;  // The StatSN of a status, or the transfer tag of a ping.
    LateWriteGuard::LogicalTime time;
  };

  void handle_command(const Header& header, RequestPayload data) override;
  void handle_task_request(const Header& header) override;
  void handle_data_out(const Pdu& pdu) override;
  void handle_ping_reply(uint32_t transfer_tag) override;
  void handle_acknowledgement(uint32_t status_number) override;
  void handle_logout(Callback<> on_complete) override;

  void send_response(const scsi::Command& command, const scsi::Response& response,
                     uint64_t transfer_size) override;
  void discard_command(const scsi::Command& command) override;
  std::vector<scsi::Command*> list_incomplete_commands() override {
    return transfers_.list_commands();
  }
  [[nodiscard]] bool can_submit() const override;
  void submit_request(uint32_t task_tag, const HostRequest& request, RequestPayload payload,
                      PoolSession::ReplyCallback on_reply) override;
  void cancel_requests() override;
  MemoryAccount& get_account() override { return connection_.get_account(); }
  [[nodiscard]] ClientId get_client_id() const override {
    return host_.pool_session ? host_.pool_session->get_client_id() : 0;
  }

  // Returns false, and rejects the PDU, if the session has too many immediate ones outstanding.
  bool admit_immediate_request(const Header& header);
  void release_request(bool is_immediate);
  // Sends data, and status_header in the last PDU.
  void send_data_in(const Header& status_header, ByteSpan data);
  // Sets response to the function's response code, which is final once token has expired.
  void execute_task_function(const Header& request, const scsi::AbortToken& token,
                             const std::shared_ptr<uint8_t>& response);
  void clear_task_sets(const TaskSetRequest& request, const scsi::AbortToken& token,
                       const std::shared_ptr<uint8_t>& response);
  // Returns true if the session had any such command.
  bool abort_commands(absl::FunctionRef<bool(const scsi::Command&)> is_aborted,
                      const scsi::AbortToken& token);
  void request_scan();
  void send_ping();
  // A write can wait in the pool until the host has acknowledged an equal one. See RetryGuard.
  void request_other_acknowledgements() const;
  // True if start_request() can send the request to the pool, here or on the partner.
  [[nodiscard]] bool can_start(const HostRequest& request) const;
  void start_request(uint32_t task_tag, const HostRequest& request, RequestPayload payload,
                     PoolSession::ReplyCallback on_reply);
  void relay_request(HostOpcode opcode, ByteSpan payload, PoolSession::ReplyCallback on_reply);

  Connection& connection_;
  SessionIdentity identity_;
  Host& host_;
  Callback<> on_logout_;
  scsi::Nexus nexus_;
  SharedMappedVolumes volumes_;  // That nexus_ has.
  WriteTransfers transfers_;
  LateWriteGuard::Path path_;
  std::list<std::optional<PartnerRequest>> partner_requests_;
  // The requests for PoolPort::report_delivery(): by task tag until their command has a status, and
  // then with its StatSN.
  absl::flat_hash_map<uint32_t, std::vector<SessionRequestId>> tracked_requests_;
  std::deque<std::pair<uint32_t, SessionRequestId>> undelivered_replies_;
  std::optional<Probe> status_probe_;
  std::optional<Probe> ping_probe_;
  InactivityTimer age_;
  bool has_requested_scan_ = false;
  uint32_t ping_count_ = 0;
  uint32_t immediate_request_count_ = 0;
};

}  // namespace pairstore::iscsi
