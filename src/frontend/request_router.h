#pragma once

#include <absl/container/flat_hash_map.h>

#include "frontend/host_front_end.h"
#include "frontend/pool_port.h"
#include "frontend/target_directory.h"
#include "pool/access/host_table.h"
#include "runtime/periodic_timer.h"

namespace pairstore {

// Connects the front ends of all protocols to one pool. It routes requests and replies, charges
// those of stock hosts to the memory budget, audits refusals and tracks paths.
class RequestRouter final : public PoolPort, public HostFrontEnd {
 public:
  struct Callbacks {
    Callback<const RequestContext&, bool /*is_error*/> on_reply;
    // Returns null if the partner is down or silent.
    std::function<const proto::PeerStatus*()> find_partner_status;
    std::function<bool()> has_shelf_majority;
    std::function<const proto::MailboxRecord&()> get_record;
    // Gets null unless this controller is the owner.
    Callback<const PoolState*> on_tick = [](const PoolState*) {};
    CopyJobExecutor execute_copy_job;
  };

  RequestRouter(Clock& clock, const PoolLocator& pool, size_t controller_index,
                TargetDirectory& targets, MemoryBudget& budget, Callbacks callbacks);

  void add_front_end(FrontEnd& front_end) { front_ends_.push_back(&front_end); }
  // Call before the pool is destroyed while it is served. It tells the front ends nothing.
  void detach_pool() { server_ = nullptr; }
  // True from start_serving() to stop_serving().
  [[nodiscard]] bool is_owner() const { return server_ != nullptr; }
  // Also runs every detection.heartbeat_interval.
  void update_paths();
  // Returns null while this controller's copy of the pool's state may be out of date.
  [[nodiscard]] const HostTable* find_hosts() const override;

  std::unique_ptr<RequestChannel> open_channel(const Principal& principal, HostKind host_kind,
                                               RequestChannel::ReplyCallback on_reply) override;
  MemoryBudget& get_memory_budget() override { return budget_; }
  const std::shared_ptr<const WriteParameters>& get_write_parameters() override {
    return is_owner() ? server_->get_write_parameters() : no_write_parameters_;
  }
  [[nodiscard]] bool is_serving() const override { return is_owner() && !is_isolated_; }
  [[nodiscard]] bool is_isolated() const override { return is_isolated_; }
  [[nodiscard]] bool is_view_current() const override {
    return state_ != nullptr &&
           (is_owner() ? !is_isolated_ : callbacks_.find_partner_status() != nullptr);
  }
  [[nodiscard]] bool has_stalled_recently() const override {
    return !is_owner() && (ticks_until_recovery_ > 0 || is_tick_overdue());
  }
  [[nodiscard]] bool is_partner_serving() const override {
    const proto::PeerStatus* partner = callbacks_.find_partner_status();
    return partner != nullptr && partner->role() == proto::PeerStatus::ROLE_SERVING;
  }
  [[nodiscard]] bool has_feature(Feature feature) const override {
    return supports_feature(callbacks_.get_record(), feature);
  }
  [[nodiscard]] const std::shared_ptr<const AccessView>& get_access_view() override;
  [[nodiscard]] std::optional<Uuid> find_target_uuid(size_t pool_index) const override {
    return targets_.find_uuid(pool_index);
  }
  [[nodiscard]] std::set<SubsystemName> list_moved_subsystems(
      size_t pool_index, const std::string& host_nqn) const override {
    return targets_.list_moved_subsystems(pool_index, host_nqn);
  }
  [[nodiscard]] std::optional<uint64_t> find_used_bytes(VolumeId volume_id) const override {
    return is_serving() ? std::optional(server_->get_volume_used_bytes(volume_id)) : std::nullopt;
  }
  [[nodiscard]] bool admits_writer(CredentialId credential_id, InitiatorId initiator_id,
                                   VolumeId volume_id) const override;
  [[nodiscard]] bool has_write_access(CredentialId credential_id, ClientId client_id,
                                      VolumeId volume_id) const override;
  [[nodiscard]] bool has_registrations(VolumeId volume_id) const override;
  void deliver_events() override;
  [[nodiscard]] bool awaits_delivery(const SessionRequestId& id) const override {
    return state_ != nullptr && state_->get_comparisons().has_request(id);
  }
  void report_delivery(std::span<const SessionRequestId> ids) override;
  void report_abandonment(std::span<const SessionRequestId> ids) override {
    if (is_owner()) server_->record_abandonment(ids);
  }
  [[nodiscard]] StockPath find_partner_path(CredentialId credential_id,
                                            const std::string& protocol) const override {
    return paths_.find_partner_path(credential_id, protocol);
  }
  [[nodiscard]] uint64_t find_logout_id(CredentialId credential_id, std::string_view protocol,
                                        uint64_t boot_id) const override {
    return paths_.find_logout_id(credential_id, protocol, boot_id);
  }
  [[nodiscard]] bool is_clone_of_writer(CredentialId credential_id, const WriterIdentity& identity,
                                        std::string_view peer_address) const override;
  [[nodiscard]] bool is_clone_of_incoming_writer(const StockMachine& machine) const override;
  [[nodiscard]] bool must_yield_to_writer(const StockMachine& holder,
                                          const StockMachine& newcomer) const override;
  void report_login(const FrontEnd& front_end, CredentialId credential_id) override;
  void report_disconnect(const FrontEnd& front_end, const HostPath& path) override {
    paths_.record_disconnect(front_end.get_traits(), path);
  }

  void set_pool_state(const PoolState* state) override;
  void start_serving(PoolServer& server, const proto::OwnerAnnouncement& announcement) override;
  void stop_serving(bool is_handover) override;
  void set_offline_reason(const std::string& reason) override;
  [[nodiscard]] const PathTable& get_paths() const override { return paths_; }
  void send_reply(const RequestContext& context, const Result<ByteSpan>& result,
                  Lsn committed_lsn) override;
  void record_thread_reply(const RequestContext& context) override;
  ThreadReplySink* find_thread_sink(size_t thread_index) override;

 private:
  class Channel;

  [[nodiscard]] bool is_unit_reserved(VolumeId volume_id) const;
  void publish_target_uuid();
  void publish_moved_subsystems();
  // See MovePathQuery.
  void add_move_paths(uint64_t move_id, proto::MovePaths& paths) const;
  // True if this thread has not run for so long that the owner may have dropped its mirror.
  [[nodiscard]] bool is_tick_overdue() const;
  void update_stall();
  void update_isolation();
  void record_logins();
  void record_deliveries();
  void exchange_delivery_reports();

  const Clock& clock_;
  PoolLocator pool_;
  size_t controller_index_;
  TargetDirectory& targets_;
  MemoryBudget& budget_;
  bool is_target_uuid_stored_ = false;
  Callbacks callbacks_;
  std::vector<FrontEnd*> front_ends_;
  absl::flat_hash_map<uint64_t, Channel*> channels_;  // By RequestContext::connection_id.
  uint64_t last_channel_id_ = 0;
  PoolServer* server_ = nullptr;
  uint64_t serving_stop_count_ = 0;
  std::shared_ptr<const WriteParameters> no_write_parameters_;
  FrontEnd* threaded_front_end_ = nullptr;  // The one that has ThreadReplySinks.
  InactivityTimer isolation_timer_;
  bool is_isolated_ = false;
  TimePoint last_tick_time_ = clock_.get_time();
  int ticks_until_recovery_ = 0;
  const PoolState* state_ = nullptr;
  std::shared_ptr<const AccessView> access_view_;
  uint64_t access_view_version_ = 0;
  std::optional<uint64_t> published_view_version_;
  uint64_t delivered_event_count_ = 0;
  DeliveryReports delivery_reports_;
  PathTable paths_;
  PeriodicTimer tick_timer_;
};

}  // namespace pairstore
