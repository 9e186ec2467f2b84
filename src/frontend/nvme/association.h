#pragma once

#include "frontend/nvme/admin_queue.h"
#include "frontend/nvme/authenticator.h"
#include "frontend/nvme/write_history.h"
#include "frontend/pool_session.h"
#include "runtime/periodic_timer.h"

namespace pairstore::nvme {

class Association;

// Outlasts Linux's default reconnect delay of 10 s.
inline constexpr Duration kReconnectTimeout = std::chrono::seconds(15);

struct Queue {
  uint64_t connection_id = 0;
  std::string peer_address;
  std::unique_ptr<QueueConnection> connection;
  Association* association = nullptr;  // Set by Connect.
  std::unique_ptr<Authenticator> authenticator;
  bool has_pending_authentication = false;  // The AuthenticationWorker has one of its commands.
  // The queue has authenticated, and it now ends together with its association.
  bool is_attached = false;
  std::vector<uint16_t> redirected_command_ids;  // They have not been completed yet.
  WriteHistory::QueueState write_state;
  // Deallocations with their remaining ranges.
  std::vector<std::pair<Command, Bytes>> continued_commands;

  [[nodiscard]] bool is_encrypted() const {
    return connection->get_tls_credential_id().has_value();
  }
};

// Tells apart the machines that connect with one NQN.
struct Initiator {
  std::optional<WriterIdentity> identity;  // Absent for a session that does not write.
  std::string peer_address;                // Empty if the host may use multiple addresses.

  bool operator==(const Initiator&) const = default;
};

// Requires that the controller serves the pool. See PoolSession::Options for the callbacks.
std::unique_ptr<PoolSession> create_host_session(Subsystem& subsystem, const HostIdentity& host,
                                                 const Initiator& initiator, Callback<> on_change,
                                                 Callback<const Error&> on_failure,
                                                 std::string instance_name = kStockInstanceName);

// A host's admin queue and I/O queues, which NVMe calls a controller.
//
// A host that abandons an association retries its writes elsewhere at once, while the originals can
// still arrive here. So an association executes I/O only in a session, which ends when it stops
// being optimized. It gets one only after the host has shown that it used the association after it
// became optimized. spec/late_writes.pml models this.
class Association {
 public:
  // host is null for the discovery subsystem.
  Association(Subsystem& subsystem, const HostView* host, Initiator initiator, Queue& admin_queue,
              const AdminQueue::Options& options);

  [[nodiscard]] bool can_attach(uint16_t queue_id) const {
    return queue_id == 0 || (is_enabled() && !is_shut_down());
  }
  // An I/O queue replaces the one with its ID, whose end may still be in the network.
  void attach_queue(Queue& queue);
  // Requires an attached queue.
  void handle_command(Queue& queue, IncomingCommand& incoming);
  // Requires an attached I/O queue. See FusedCommands.
  void handle_fused_commands(Queue& queue, const Command& compare, const Command& write,
                             ByteSpan data);
  // No waiting command of the queue is executed afterwards. Not while the session gets a reply.
  void close_io_queue(Queue& queue);

  void handle_serving_start() { update_ana_state(); }
  void handle_serving_stop(bool is_handover);
  // Subsystem::hosts has changed.
  void handle_view_change();
  void handle_tick(Duration interval);
  void handle_reservation_event(const PersistentReservationEvent& event);

  // See AssociationTable. Not while the pool sends a reply.
  void activate();
  void deactivate();

  // Stops all input and output at once.
  void close(std::string_view reason);
  // Call before closed queues are destroyed, and not while the pool sends a reply.
  void release_unused_session();

  [[nodiscard]] bool is_closed() const { return is_closed_; }
  [[nodiscard]] bool is_active() const { return is_active_; }
  [[nodiscard]] bool is_encrypted() const { return admin_queue_.is_encrypted(); }
  [[nodiscard]] bool has_session() const { return session_ != nullptr; }
  [[nodiscard]] bool is_enabled() const { return admin_.is_enabled(); }
  [[nodiscard]] bool is_shut_down() const { return admin_.is_shut_down(); }
  // True if the host keeps the controller enabled and has met its keep-alive timeout.
  [[nodiscard]] bool is_in_use() const;
  // The same, but the host must also have I/O queues.
  [[nodiscard]] bool is_live_path() const { return !io_queues_.empty() && is_in_use(); }
  // True if the host is still adding the I/O queues that it has announced.
  [[nodiscard]] bool is_connecting() const;
  // True if the host has connected so recently that its paths to other subsystems may yet follow.
  [[nodiscard]] bool is_recent() const;
  // As is_live_path(), but a host without a keep-alive timeout must have sent a command within
  // idle_timeout.
  [[nodiscard]] bool is_host_reachable(Duration idle_timeout) const;
  [[nodiscard]] bool has_keep_alive_timeout() const {
    return admin_.get_keep_alive_timeout() != Duration::zero();
  }
  [[nodiscard]] bool has_missed_keep_alive(Duration grace_period) const;
  // Returns how many more I/O queues the host has announced.
  [[nodiscard]] size_t get_expected_queue_count() const;
  // Returns those with which the host may authenticate.
  [[nodiscard]] const std::vector<CredentialId>& get_credential_ids() const {
    return credential_ids_;
  }
  [[nodiscard]] bool has_valid_credential(const Queue& queue) const;
  // Requires get_host().
  [[nodiscard]] bool has_host_identifier(const ConnectData& request) const {
    return initiator_.identity->host_identifier_digest ==
           derive_writer_id(request.get_host_identifier());
  }
  [[nodiscard]] const Initiator& get_initiator() const { return initiator_; }
  [[nodiscard]] const std::string& get_source_address() const { return source_address_; }
  // Requires get_host().
  [[nodiscard]] HostPath get_path() const {
    return {.credential_id = host_->credential_id, .boot_id = initiator_.identity->boot_id};
  }
  [[nodiscard]] uint16_t get_controller_id() const { return controller_id_; }
  [[nodiscard]] const SubsystemName& get_subsystem_name() const {
    return admin_.get_subsystem_name();
  }
  [[nodiscard]] std::string get_subsystem_nqn() const {
    return format_subsystem_nqn(get_subsystem_name());
  }
  // Those of all volumes of the host in this pool. nullopt stands for the pool's own.
  [[nodiscard]] const std::set<std::optional<SubsystemName>>& get_required_subsystems() const {
    return required_subsystems_;
  }
  // See FrontEnd::find_standby_machine().
  void remove_usable_volumes(std::set<VolumeId>& volume_ids) const;
  [[nodiscard]] const std::optional<HostIdentity>& get_host() const { return host_; }

 private:
  void handle_admin_command(const Command& command);
  // See IncomingCommand for data_checksum.
  void handle_io_command(Queue& queue, const Command& command, RequestPayload payload,
                         std::optional<uint32_t> data_checksum = std::nullopt);
  // These require the session.
  void handle_compare(Queue& queue, const Command& command, ByteSpan data);
  void handle_reservation_command(Queue& queue, const Command& command, ByteSpan data);
  // Returns the status of a command that this association must not execute now.
  [[nodiscard]] std::optional<StatusCode> check_path(const Command& command) const;
  void update_moved_volumes();
  // Requires check_path(). The command determines the request's volume.
  void submit_request(Queue& queue, const Command& command, HostRequest request,
                      RequestPayload payload, PoolSession::ReplyCallback on_reply);
  // Call at the arrival of each command.
  void record_host_activity();
  void report_deliveries();
  // Returns the status of a command that needs no request.
  [[nodiscard]] StatusCode check_empty_command(const Command& command) const;
  // False if the namespace's reservation excludes the host.
  [[nodiscard]] bool may_write(uint32_t namespace_id) const;
  void complete_io_command(Queue& queue, const Command& command, StatusCode status, ByteSpan data);
  void complete_redirected_commands();
  void continue_commands();
  void close_io_queues();
  void set_ana_state(AnaState state);
  void update_ana_state();
  void update_session();
  // While optimized, I/O queues are paused until the session is ready.
  [[nodiscard]] bool must_pause_io() const;
  void update_io_queue_pauses() const;
  void check_timeouts();

  Subsystem& subsystem_;
  uint16_t controller_id_;
  std::optional<HostIdentity> host_;
  std::vector<CredentialId> credential_ids_;
  Initiator initiator_;
  std::string source_address_;
  HostStatistics& statistics_;
  Queue& admin_queue_;
  AdminQueue admin_;
  std::map<uint16_t, Queue*> io_queues_;   // By queue ID.
  std::set<uint16_t> tracking_queue_ids_;  // See QueueConnection::track_request().
  WriteHistory write_history_;
  SharedMappedVolumes volumes_;  // The source of the next two.
  std::set<std::optional<SubsystemName>> required_subsystems_;
  std::shared_ptr<const VolumeIdsByNamespace> moved_volume_ids_;  // Null if there are none.
  std::unique_ptr<PoolSession> session_;
  std::unique_ptr<Timer> redirection_timer_;
  std::unique_ptr<Timer> continuation_timer_;
  InactivityTimer inactivity_;
  InactivityTimer ana_state_age_;
  InactivityTimer proof_age_;  // Of the ANA event whose answer I/O needs.
  InactivityTimer last_queue_age_;
  // An I/O queue is older than the ANA state, and the host has not answered the state's event.
  bool needs_proof_ = false;
  bool is_active_ = false;
  bool is_closed_ = false;
};

}  // namespace pairstore::nvme
