#pragma once

#include "frontend/anonymous_connections.h"
#include "frontend/nvme/association_table.h"
#include "frontend/nvme/authentication_worker.h"
#include "frontend/nvme/tls_keys.h"

namespace pairstore::nvme {

// One pool's NVMe subsystem on one controller, and the pair's discovery subsystem. It takes each
// connection through Connect and authentication to its association.
class Target final : public FrontEnd {
 public:
  Target(Runtime& runtime, const PoolLocator& pool, size_t controller_index, PoolPort& port,
         PoolThreads& threads, size_t core_count, EventSink* events = nullptr);

  // Does nothing if the controller has no nvme_address.
  Status listen();

  [[nodiscard]] ProtocolTraits get_traits() const override;
  [[nodiscard]] std::vector<HostPath> list_paths() const override;
  void handle_serving_start(const proto::OwnerAnnouncement& announcement) override;
  void handle_serving_stop(bool is_handover) override;
  void handle_isolation_change() override;
  void handle_host_arrival(CredentialId credential_id) override;
  void handle_host_departure(CredentialId credential_id) override;
  void handle_persistent_reservation_event(const PersistentReservationEvent& event) override;
  [[nodiscard]] std::optional<StockMachine> find_standby_machine(
      CredentialId credential_id, const std::set<VolumeId>& volume_ids) const override {
    return associations_.find_standby_machine(credential_id, volume_ids);
  }
  void apply_revocations() override { apply_view(); }

 private:
  // Exists only to tell the pool that a host without an association here has arrived or left. Each
  // session pins its host, and only a final close releases it. See PinnedHosts.
  struct NotificationSession {
    std::unique_ptr<PoolSession> session;
    bool is_departure;
  };

  void add_connection(std::unique_ptr<Stream> stream);
  [[nodiscard]] AnonymousConnections::CountsByAddress count_expected_connections() const;
  void handle_command(Queue& queue, IncomingCommand& incoming);
  void pass_command(Queue& queue, IncomingCommand& incoming);
  void complete_setup_command(Queue& queue, const Command& command, const Response& response);
  void limit_anonymous_output(uint64_t added_bytes);
  void update_attachment(Queue& queue);
  void handle_authentication_command(Queue& queue, const Command& command, ByteSpan data);
  void complete_authentication_job(AuthenticationWorker::Job& job);
  void audit_refused_host(const std::string& host_nqn, std::string_view reason) const;
  // Returns false, and audits that, if queue has another host's TLS key or lacks a required one.
  [[nodiscard]] bool check_tls_key(const Queue& queue, const proto::HostRecord& host) const;
  Response connect_queue(Queue& queue, const Command& command, ByteSpan data);
  std::expected<Association*, StatusCode> create_association(Queue& queue, const Command& command,
                                                             const ConnectData& request);
  std::expected<Association*, StatusCode> find_association(const Queue& queue,
                                                           const ConnectData& request);

  void close_queue(Queue& queue, std::string_view reason);
  void destroy_closed_connections();
  void update_view();
  // The part of update_view() that is allowed while the pool sends a reply to another front end.
  void apply_view();
  void open_notification_session(CredentialId credential_id, bool is_departure);
  void close_notification_sessions();
  void handle_tick();

  Subsystem subsystem_;
  size_t controller_index_;
  QueueGroups groups_;
  std::map<uint64_t, Queue> queues_;  // By connection ID.
  AssociationTable associations_;
  AnonymousConnections anonymous_connections_;
  std::map<CredentialId, NotificationSession> notification_sessions_;
  AuthenticationWorker authentication_worker_;
  std::shared_ptr<TlsKeyStore> tls_keys_;  // A handshake can outlast the Target.
  uint64_t next_connection_id_ = 0;
  PeriodicTimer tick_timer_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace pairstore::nvme
