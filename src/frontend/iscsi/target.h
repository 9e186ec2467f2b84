#pragma once

#include "frontend/anonymous_connections.h"
#include "frontend/host_notifier.h"
#include "frontend/iscsi/session.h"

namespace pairstore::iscsi {

// One pool's iSCSI target on one controller, which also serves discovery for the pair. It takes
// each connection through its login to a session of its host.
class Target final : public FrontEnd {
 public:
  Target(Runtime& runtime, Network& link_network, const PoolLocator& pool, size_t controller_index,
         PoolPort& port, PoolThreads& threads, EventSink* events = nullptr);

  // Does nothing if the controller has no iscsi_address.
  Status listen();

  [[nodiscard]] ProtocolTraits get_traits() const override;
  [[nodiscard]] std::vector<HostPath> list_paths() const override;
  void handle_serving_start(const proto::OwnerAnnouncement& announcement) override;
  void handle_serving_stop(bool is_handover) override;
  void handle_isolation_change() override;
  void handle_host_arrival(CredentialId credential_id) override;
  void handle_host_departure(CredentialId credential_id) override;
  void handle_persistent_reservation_event(const PersistentReservationEvent& event) override {
    port_.handle_persistent_reservation_event(event);
  }
  bool try_clear_task_sets(const TaskSetRequest& request, Callback<> on_complete) override;
  [[nodiscard]] std::optional<StockMachine> find_standby_machine(
      CredentialId credential_id, const std::set<VolumeId>& volume_ids) const override;
  [[nodiscard]] bool is_unit_reserved(VolumeId volume_id) const override {
    return port_.has_effective_holder(volume_id);
  }
  void apply_revocations() override { apply_view(); }

 private:
  struct Peer {
    std::unique_ptr<Connection> connection;
    std::unique_ptr<Session> session;  // From the end of a normal login on.
  };

  void add_connection(std::unique_ptr<Stream> stream);
  void handle_close(uint64_t peer_id, std::string_view reason);
  void destroy_closed_peers();

  LoginStatus admit_session(uint64_t peer_id, const SessionIdentity& identity);
  // Closes the sessions that the new one replaces. Returns false if it is of a second machine.
  bool replace_sessions(Host& host, const SessionIdentity& identity, const StockMachine& machine);
  void open_pool_session(Host& host);
  void handle_logout(const Host& host);

  void update_view();
  // The part of update_view() that is allowed while the pool sends a reply to another front end.
  void apply_view();
  void handle_tick();

  Portal portal_;
  scsi::TargetPort port_;
  TransportGroups<PduTransport> groups_;
  std::shared_ptr<const AccessView> view_;  // That the sessions have.
  std::map<CredentialId, Host> hosts_;
  std::map<uint64_t, Peer> peers_;
  std::vector<uint64_t> closed_peer_ids_;
  uint64_t next_peer_id_ = 0;
  size_t session_count_ = 0;
  AnonymousConnections anonymous_connections_;
  HostNotifier notifier_;
  std::map<CredentialId, TimePoint> refusal_event_times_;
  std::unique_ptr<Timer> cleanup_timer_;
  std::optional<PeriodicTimer> tick_timer_;  // While it listens.
  std::unique_ptr<Listener> listener_;
};

}  // namespace pairstore::iscsi
