#include "frontend/request_router.h"

#include "frontend/incoming_writers.h"
#include "frontend/refusal_audit.h"
#include "protocol/frame.h"

namespace pairstore {

Status validate_host_request(const HostRequest& request, ByteSpan payload) {
  return PoolServer::validate_request(request, payload);
}

class RequestRouter::Channel final : public RequestChannel {
 public:
  Channel(RequestRouter& router, Principal principal, HostKind host_kind, ReplyCallback on_reply)
      : router_(router),
        id_(++router.last_channel_id_),
        principal_(std::move(principal)),
        host_kind_(host_kind),
        on_reply_(std::move(on_reply)) {
    router_.channels_[id_] = this;
  }
  Channel(const Channel&) = delete;
  Channel& operator=(const Channel&) = delete;
  ~Channel() override {
    router_.channels_.erase(id_);
    if (!has_cancelled_) cancel_requests();
  }

  bool submit_request(const HostRequest& request, RequestPayload payload) override {
    const bool has_reply = request.opcode != HostOpcode::kKeepalive;
    if (router_.server_ == nullptr) {
      if (!has_reply) return false;
      on_reply_(request,
                make_error(ErrorCode::kNotOwner, "this controller does not serve the pool"), 0);
      return false;
    }
    if (request.opcode == HostOpcode::kClearTaskSets) {
      clear_task_sets(request, payload.get_bytes());
      return false;
    }
    if (const Status status = check_unit_reservation(request, payload.get_bytes()); !status) {
      on_reply_(request, forward_error(status), 0);
      return false;
    }
    MemoryBudget& budget = router_.budget_;
    const uint64_t bytes = get_request_bytes(request);
    const bool is_from_stock_host = host_kind_ == HostKind::kStock;
    // A request that accepts deferral waits only briefly.
    const bool can_wait_for_limit =
        is_from_stock_host
            ? budget.has_limited_space(bytes)
            : (request.flags & kAcceptsDeferralFlag) != 0 || budget.has_general_space();
    if (has_reply && is_from_stock_host) budget.add_request(bytes);
    const bool is_exempt =
        router_.server_->handle_request({.connection_id = id_,
                                         .request = request,
                                         .arrival_time = router_.clock_.get_wake_time(),
                                         .credential_id = principal_.credential_id,
                                         .is_from_stock_host = is_from_stock_host,
                                         .can_wait_for_limit = can_wait_for_limit,
                                         .thread_index = thread_index_},
                                        std::move(payload));
    if (is_exempt) budget.move_request_to_limited_share(bytes);
    return is_exempt;
  }

  void cancel_requests() override {
    has_cancelled_ = true;
    if (router_.is_owner()) router_.server_->cancel_requests(id_);
  }

  [[nodiscard]] uint64_t get_id() const override { return id_; }
  void set_credential_id(CredentialId credential_id) override {
    principal_.credential_id = credential_id;
  }
  void set_thread_index(std::optional<uint8_t> thread_index) override {
    thread_index_ = thread_index;
  }

  void deliver_reply(const RequestContext& context, const Result<ByteSpan>& result,
                     Lsn committed_lsn) {
    const HostRequest& request = context.request;
    if (!result) audit_refusal(router_.pool_.get_pool().name, principal_, request, result.error());
    on_reply_(request, result, committed_lsn);
  }

 private:
  // Applies RESERVE(6) to the requests of NVMe hosts, and to those that the standby has relayed.
  // The owner's SCSI port checks its own.
  [[nodiscard]] Status check_unit_reservation(const HostRequest& request, ByteSpan payload) const {
    const bool is_reservation_request = is_persistent_reservation_request(request.opcode);
    const bool is_checked = host_kind_ == HostKind::kStock
                                ? request.flags == kNvmeInitiatorId
                                : is_reservation_request && principal_.is_administrator();
    if (!is_checked) return {};
    VolumeId volume_id = request.volume_id;
    if (is_reservation_request) {
      const auto command = parse_message<proto::PersistentReservationCommand>(payload);
      volume_id = command ? command->volume_id() : 0;
    }
    if (!router_.is_unit_reserved(volume_id)) return {};
    return make_error(ErrorCode::kReservationConflict, "volume ID {} has a RESERVE(6)", volume_id);
  }

  void clear_task_sets(const HostRequest& request, ByteSpan payload) {
    if (!principal_.is_administrator()) {
      on_reply_(request,
                make_error(ErrorCode::kPermissionDenied, "opcode {} is for controllers",
                           std::to_underlying(request.opcode)),
                0);
      return;
    }
    const auto send_reply = [&router = router_, id = id_, request,
                             stop_count = router_.serving_stop_count_] {
      const auto entry = router.channels_.find(id);
      if (entry == router.channels_.end() || stop_count != router.serving_stop_count_) return;
      entry->second->on_reply_(request, ByteSpan(), 0);
    };
    const auto task_set_request = consume_struct<TaskSetRequest>(payload).value();
    for (FrontEnd* front_end : router_.front_ends_) {
      if (front_end->try_clear_task_sets(task_set_request, send_reply)) return;
    }
    on_reply_(request,
              make_error(ErrorCode::kNotFound, "credential {:016x} has no SCSI session here",
                         task_set_request.credential_id),
              0);
  }

  RequestRouter& router_;
  uint64_t id_;
  Principal principal_;
  HostKind host_kind_;
  ReplyCallback on_reply_;
  std::optional<uint8_t> thread_index_;
  bool has_cancelled_ = false;
};

RequestRouter::RequestRouter(Clock& clock, const PoolLocator& pool, size_t controller_index,
                             TargetDirectory& targets, MemoryBudget& budget, Callbacks callbacks)
    : clock_(clock),
      pool_(pool),
      controller_index_(controller_index),
      targets_(targets),
      budget_(budget),
      callbacks_(std::move(callbacks)),
      paths_(clock),
      tick_timer_(clock, pool.get_settings().detection.heartbeat_interval, [this] {
        publish_target_uuid();
        publish_moved_subsystems();
        update_stall();
        update_isolation();
        update_paths();
        record_logins();
        exchange_delivery_reports();
        deliver_events();
        callbacks_.on_tick(is_owner() ? state_ : nullptr);
      }) {}

void RequestRouter::update_paths() {
  std::vector<ProtocolPaths> local_paths;
  local_paths.reserve(front_ends_.size());
  for (const FrontEnd* front_end : front_ends_) {
    local_paths.push_back({front_end->get_traits(), front_end->list_paths()});
  }
  const auto notify_front_ends = [this](const std::vector<PathTable::ClientKey>& clients,
                                        void (FrontEnd::*handler)(CredentialId)) {
    for (const auto& [protocol, credential_id, client_id] : clients) {
      for (FrontEnd* front_end : front_ends_) {
        if (front_end->get_traits().name == protocol) (front_end->*handler)(credential_id);
      }
    }
  };
  notify_front_ends(
      paths_.update_paths(std::move(local_paths), callbacks_.find_partner_status(), state_),
      &FrontEnd::handle_host_departure);
  if (is_serving())
    notify_front_ends(paths_.take_arrived_clients(), &FrontEnd::handle_host_arrival);
}

void RequestRouter::report_login(const FrontEnd& front_end, CredentialId credential_id) {
  paths_.cancel_disconnect(front_end.get_traits(), credential_id);
  if (is_serving()) {
    server_->update_stock_logins(credential_id, std::string(front_end.get_traits().instance_name),
                                 1U << controller_index_, /*logout_mask=*/0);
  }
}

void RequestRouter::record_logins() {
  if (!is_serving()) return;
  for (const auto& [key, masks] : paths_.list_logins(controller_index_)) {
    server_->update_stock_logins(key.first, std::string(key.second), masks.login_mask,
                                 masks.logout_mask);
  }
}

void RequestRouter::report_delivery(std::span<const SessionRequestId> ids) {
  add_delivery_reports(ids, delivery_reports_);
  record_deliveries();
}

void RequestRouter::record_deliveries() {
  while (is_serving() && !delivery_reports_.empty() &&
         server_->try_record_delivery(delivery_reports_.front())) {
    delivery_reports_.pop_front();
  }
}

void RequestRouter::exchange_delivery_reports() {
  record_deliveries();
  for (const proto::DeliveredReplies& report : paths_.get_partner_delivery_reports()) {
    if (!is_serving() || !server_->try_record_delivery(report)) break;
  }
  // The mirror shows what the owner has journaled.
  std::erase_if(delivery_reports_, [this](const proto::DeliveredReplies& report) {
    return state_ != nullptr &&
           std::ranges::none_of(report.sequence_numbers(), [&](uint64_t number) {
             return awaits_delivery({report.client_id(), number});
           });
  });
  paths_.set_delivery_reports(delivery_reports_);
}

bool RequestRouter::is_tick_overdue() const {
  return clock_.get_time() - last_tick_time_ >
         pool_.get_settings().detection.heartbeat_interval * 3 / 2;
}

void RequestRouter::update_stall() {
  constexpr int kRecoveryTickCount = 2;
  ticks_until_recovery_ =
      is_tick_overdue() ? kRecoveryTickCount : std::max(ticks_until_recovery_ - 1, 0);
  last_tick_time_ = clock_.get_time();
}

void RequestRouter::update_isolation() {
  const Settings::Detection& detection = pool_.get_settings().detection;
  isolation_timer_.add_tick(detection.heartbeat_interval);
  if (!is_owner() || callbacks_.has_shelf_majority() ||
      callbacks_.find_partner_status() != nullptr) {
    isolation_timer_.record_activity();
  }
  const bool is_isolated = isolation_timer_.has_exceeded(detection.shelf_timeout);
  if (std::exchange(is_isolated_, is_isolated) == is_isolated) return;
  for (FrontEnd* front_end : front_ends_) front_end->handle_isolation_change();
}

void RequestRouter::publish_target_uuid() {
  if (is_target_uuid_stored_) return;
  const proto::MailboxRecord& record = callbacks_.get_record();
  if (record.epoch() == 0) return;
  targets_.set_uuid(pool_.pool_index, get_target_uuid(pool_, record));
  is_target_uuid_stored_ = !record.target_uuid().empty();
}

void RequestRouter::publish_moved_subsystems() {
  if (state_ == nullptr) return;
  const uint64_t version = state_->get_access().get_view_versions().get_version();
  if (std::exchange(published_view_version_, version) == version) return;
  targets_.set_moved_subsystems(pool_.pool_index, pairstore::list_moved_subsystems(*state_));
}

void RequestRouter::add_move_paths(uint64_t move_id, proto::MovePaths& paths) const {
  const Uuid uuid = get_target_uuid(pool_, callbacks_.get_record());
  paths.mutable_source_target()->mutable_subsystem()->set_target_uuid(uuid.to_bytes());
  const AccessControl& access = state_->get_access();
  for (const auto& [host_name, mappings] : access.get_standby_mappings()) {
    std::set<VolumeId> volume_ids;
    for (const auto& [volume_id, standby] : mappings) {
      if (standby.move_id() == move_id) volume_ids.insert(volume_id);
    }
    if (volume_ids.empty()) continue;
    paths.set_has_standby_mappings(true);
    const CredentialId credential_id = access.get_hosts().find_by_name(host_name)->credential_id();
    for (const FrontEnd* front_end : front_ends_) {
      const auto machine = front_end->find_standby_machine(credential_id, volume_ids);
      if (!machine) continue;
      const IncomingWriterMatch match = match_incoming_writers(*state_, *machine);
      if (match == IncomingWriterMatch::kOtherMachine) continue;
      const ProtocolTraits traits = front_end->get_traits();
      proto::MovePaths::Host& host = *paths.add_hosts();
      host.set_name(host_name);
      host.set_instance_name(std::string(traits.instance_name));
      // The mover's wait for a second path gives the writer time to displace a clone.
      host.set_is_redundant(match != IncomingWriterMatch::kUncertain &&
                            (callbacks_.find_partner_status() == nullptr ||
                             paths_.has_usable_partner_path(traits.name, credential_id)));
    }
  }
}

std::unique_ptr<RequestChannel> RequestRouter::open_channel(
    const Principal& principal, HostKind host_kind, RequestChannel::ReplyCallback on_reply) {
  return std::make_unique<Channel>(*this, principal, host_kind, std::move(on_reply));
}

const std::shared_ptr<const AccessView>& RequestRouter::get_access_view() {
  if (state_ != nullptr &&
      (!access_view_ || access_view_version_ != state_->get_metadata_version())) {
    access_view_ = update_access_view(*state_, access_view_);
    access_view_version_ = state_->get_metadata_version();
  }
  return access_view_;
}

const HostTable* RequestRouter::find_hosts() const {
  return state_ == nullptr ? nullptr : &state_->get_access().get_hosts();
}

void RequestRouter::set_pool_state(const PoolState* state) {
  if (state != nullptr) publish_target_uuid();
  if (std::exchange(state_, state) == state) return;
  access_view_.reset();
  published_view_version_.reset();
  if (state != nullptr) {
    delivered_event_count_ = state->get_access().get_persistent_reservations().get_event_count();
  }
}

bool RequestRouter::admits_writer(CredentialId credential_id, InitiatorId initiator_id,
                                  VolumeId volume_id) const {
  return state_ == nullptr || state_->get_access().check_persistent_reservation(
                                  credential_id, initiator_id, volume_id, /*is_write=*/true);
}

bool RequestRouter::has_write_access(CredentialId credential_id, ClientId client_id,
                                     VolumeId volume_id) const {
  if (state_ == nullptr) return true;
  const AccessControl& access = state_->get_access();
  const Volume* volume = state_->get_catalog().find_by_id(volume_id);
  if (volume == nullptr || !access.check_mapping(credential_id, volume_id, /*is_write=*/true) ||
      !access.check_stock_request(credential_id, volume_id, /*is_write=*/true)) {
    return false;
  }
  if (client_id == 0) return true;
  if (!state_->get_sessions().check_session(client_id)) return false;
  const WriterSession writer = access.get_writer(client_id);
  // Only a write decides whether it replaces an earlier boot of its host. It must not exclude a
  // gateway that holds the claim.
  return access.get_claims().check_write(*volume, writer) ||
         (!access.get_claims().list_other_boots(*volume, writer).empty() &&
          access.check_reserver(*volume, writer));
}

bool RequestRouter::is_clone_of_writer(CredentialId credential_id, const WriterIdentity& identity,
                                       std::string_view peer_address) const {
  if (is_owner() || state_ == nullptr || paths_.has_partner_path(credential_id, identity.boot_id)) {
    return false;
  }
  const AccessControl& access = state_->get_access();
  for (const Volume& volume : access.select_mapped_volumes(credential_id, "")) {
    for (const auto& [holder, writer] : access.get_claims().get_claim(volume.id()).writers) {
      // The machine name of a stock writer is its protocol.
      if (holder.machine_name == identity.machine_name &&
          paths_.has_partner_path(credential_id, holder.boot_id) &&
          compare_writers(holder, writer.peer_address, identity, peer_address) ==
              WriterMatch::kOtherBoot) {
        return true;
      }
    }
  }
  return false;
}

bool RequestRouter::is_clone_of_incoming_writer(const StockMachine& machine) const {
  return state_ != nullptr &&
         match_incoming_writers(*state_, machine) == IncomingWriterMatch::kOtherMachine;
}

bool RequestRouter::must_yield_to_writer(const StockMachine& holder,
                                         const StockMachine& newcomer) const {
  return state_ != nullptr && is_displaced_by_incoming_writer(*state_, holder, newcomer);
}

bool RequestRouter::is_unit_reserved(VolumeId volume_id) const {
  return std::ranges::any_of(front_ends_, [volume_id](const FrontEnd* front_end) {
    return front_end->is_unit_reserved(volume_id);
  });
}

bool RequestRouter::has_registrations(VolumeId volume_id) const {
  if (state_ == nullptr) return false;
  const PersistentReservationTable& table = state_->get_access().get_persistent_reservations();
  return !table.get_reservation(volume_id).registrations().empty();
}

void RequestRouter::deliver_events() {
  if (state_ == nullptr) return;
  const PersistentReservationTable& table = state_->get_access().get_persistent_reservations();
  const uint64_t first_number = std::exchange(delivered_event_count_, table.get_event_count());
  if (first_number == delivered_event_count_) return;
  for (const PersistentReservationEvent& event : table.list_events(first_number)) {
    for (FrontEnd* front_end : front_ends_) front_end->handle_persistent_reservation_event(event);
  }
}

void RequestRouter::start_serving(PoolServer& server,
                                  const proto::OwnerAnnouncement& announcement) {
  server_ = &server;
  server.set_unit_reservation_query(std::bind_front(&RequestRouter::is_unit_reserved, this));
  server.set_copy_job_executor(callbacks_.execute_copy_job);
  server.set_move_path_query(std::bind_front(&RequestRouter::add_move_paths, this));
  publish_target_uuid();
  for (FrontEnd* front_end : front_ends_) front_end->handle_serving_start(announcement);
}

void RequestRouter::stop_serving(bool is_handover) {
  server_ = nullptr;
  ++serving_stop_count_;
  is_isolated_ = false;
  isolation_timer_.record_activity();
  budget_.drop_requests();
  if (!is_handover) set_pool_state(nullptr);
  for (FrontEnd* front_end : front_ends_) front_end->handle_serving_stop(is_handover);
  if (is_handover) update_paths();  // So that the next heartbeat lists the paths as probing.
}

void RequestRouter::set_offline_reason(const std::string& reason) {
  for (FrontEnd* front_end : front_ends_) front_end->handle_offline_reason(reason);
}

ThreadReplySink* RequestRouter::find_thread_sink(size_t thread_index) {
  for (FrontEnd* front_end : front_ends_) {
    if (ThreadReplySink* sink = front_end->find_thread_sink(thread_index)) {
      threaded_front_end_ = front_end;
      return sink;
    }
  }
  return nullptr;
}

void RequestRouter::record_thread_reply(const RequestContext& context) {
  callbacks_.on_reply(context, /*is_error=*/false);
  threaded_front_end_->record_thread_reply(context.connection_id, context.request);
}

void RequestRouter::send_reply(const RequestContext& context, const Result<ByteSpan>& result,
                               Lsn committed_lsn) {
  if (result || (result.error().code != ErrorCode::kCancelled &&
                 result.error().code != ErrorCode::kDeferred)) {
    callbacks_.on_reply(context, /*is_error=*/!result);
  }
  if (context.request.opcode == HostOpcode::kCommand && !context.is_from_stock_host) {
    for (FrontEnd* front_end : front_ends_) front_end->apply_revocations();
  }
  const auto entry = channels_.find(context.connection_id);
  if (entry != channels_.end()) entry->second->deliver_reply(context, result, committed_lsn);
  if (!context.is_from_stock_host) return;
  // Only now, because the reply's bytes have passed to the connection's output.
  const uint64_t bytes = get_request_bytes(context.request);
  context.is_exempt_from_flow_control ? budget_.remove_limited_request(bytes)
                                      : budget_.remove_request(bytes);
}

}  // namespace pairstore
