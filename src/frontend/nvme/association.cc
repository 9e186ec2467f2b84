#include "frontend/nvme/association.h"

#include "frontend/nvme/io_commands.h"
#include "protocol/frame.h"
#include "protocol/host_rules.h"
#include "protocol/principal.h"

namespace pairstore::nvme {
namespace {

// The keep-alive timeout only frees resources here, so a host that stalls keeps its paths.
constexpr Duration kKeepAliveGracePeriod = std::chrono::seconds(10);
// For discovery without keep-alives, and for a disabled controller, as NVMe over Fabrics specifies.
constexpr Duration kUnusedTimeout = std::chrono::minutes(2);
// A host that has not answered an ANA event by then must reconnect, which is a proof too.
constexpr Duration kEventAnswerTimeout = std::chrono::seconds(15);
// The same for a host that has not enabled ANA events. One that is connecting may be about to.
constexpr Duration kEventEnableTimeout = std::chrono::seconds(1);
// A host that adds no I/O queue for this long uses fewer than it has announced.
constexpr Duration kQueueConnectTimeout = std::chrono::seconds(3);
// After a handover, the former owner stays non-optimized this long and answers I/O with path
// errors. SPDK sleeps for 1 s whenever all paths are inaccessible, however briefly.
constexpr Duration kRedirectionPeriod = std::chrono::seconds(1);
// Hosts retry a path error at once, on this path while they know no optimized one.
constexpr Duration kRedirectionDelay = std::chrono::milliseconds(2);

Bytes compute_data_digest(ByteSpan data) { return compute_hmac_sha256("compare", data); }

// A command that needs several requests.
struct Batch {
  size_t unanswered_count;
  Bytes remaining_data;  // See translate_io_command().
  StatusCode status = StatusCode::kSuccess;
};

}  // namespace

std::unique_ptr<PoolSession> create_host_session(Subsystem& subsystem, const HostIdentity& host,
                                                 const Initiator& initiator, Callback<> on_change,
                                                 Callback<const Error&> on_failure,
                                                 std::string instance_name) {
  return std::make_unique<PoolSession>(
      PoolSession::Options{.clock = subsystem.runtime,
                           .port = subsystem.port,
                           .principal = host.get_principal(),
                           .incarnation = subsystem.runtime.generate_random(),
                           .identity = initiator.identity,
                           .peer_address = initiator.peer_address,
                           .on_change = std::move(on_change),
                           .on_failure = std::move(on_failure),
                           .instance_name = std::move(instance_name)});
}

Association::Association(Subsystem& subsystem, const HostView* host, Initiator initiator,
                         Queue& admin_queue, const AdminQueue::Options& options)
    : subsystem_(subsystem),
      controller_id_(options.controller_id),
      initiator_(std::move(initiator)),
      source_address_(admin_queue.peer_address),
      statistics_(subsystem.statistics_by_host[host == nullptr ? "" : host->record.name()]),
      admin_queue_(admin_queue),
      admin_(subsystem, *admin_queue.connection, statistics_, options),
      redirection_timer_(
          subsystem.runtime.create_timer([this] { complete_redirected_commands(); })),
      continuation_timer_(subsystem.runtime.create_timer([this] { continue_commands(); })) {
  if (host == nullptr) return;
  host_ = get_host_identity(*host);
  credential_ids_ = list_valid_credentials(host->record);
  // Subsystem::hosts can be null by the end of the authentication.
  std::ignore = admin_.set_namespaces(host->volumes, /*has_io_queues=*/false);
  update_moved_volumes();
}

void Association::attach_queue(Queue& queue) {
  queue.is_attached = true;
  if (&queue == &admin_queue_) {
    handle_view_change();
    return;
  }
  const uint16_t queue_id = queue.connection->get_queue_id();
  if (const auto entry = io_queues_.find(queue_id); entry != io_queues_.end()) {
    close_io_queue(*entry->second);
  }
  if (moved_volume_ids_) queue.connection->set_moved_volumes(moved_volume_ids_);
  queue.connection->allow_io_transfers(subsystem_.id_offset);
  io_queues_[queue_id] = &queue;
  last_queue_age_ = {};
  queue.write_state = write_history_.add_queue();
  update_session();
  queue.connection->set_reading_paused(must_pause_io());
}

void Association::close_io_queue(Queue& queue) {
  const auto entry = io_queues_.find(queue.connection->get_queue_id());
  if (entry == io_queues_.end() || entry->second != &queue) return;
  io_queues_.erase(entry);
  queue.connection->close();
  if (session_) session_->remove_account(queue.connection->get_account());
  // The host sends I/O on a later queue only after that queue's Connect has completed.
  if (io_queues_.empty()) needs_proof_ = false;
  subsystem_.cleanup_timer->start(Duration::zero());
}

void Association::close_io_queues() {
  while (!io_queues_.empty()) close_io_queue(*io_queues_.begin()->second);
}

// NVMe has no acknowledgement of a completion. But a host that still uses the association processes
// those that its kernel has received.
void Association::record_host_activity() {
  inactivity_.record_activity();
  for (const uint16_t queue_id : tracking_queue_ids_) {
    if (const auto entry = io_queues_.find(queue_id); entry != io_queues_.end()) {
      entry->second->connection->confirm_responses();
    }
  }
  report_deliveries();
}

void Association::report_deliveries() {
  if (tracking_queue_ids_.empty()) return;
  std::vector<SessionRequestId> ids;
  std::erase_if(tracking_queue_ids_, [&](uint16_t queue_id) {
    const auto entry = io_queues_.find(queue_id);
    return entry == io_queues_.end() || !entry->second->connection->take_delivered_replies(ids);
  });
  subsystem_.port.report_delivery(ids);
}

void Association::handle_command(Queue& queue, IncomingCommand& incoming) {
  record_host_activity();
  if (&queue == &admin_queue_) {
    handle_admin_command(incoming.command);
  } else {
    handle_io_command(queue, incoming.command, std::move(incoming.data), incoming.data_checksum);
  }
}

void Association::handle_admin_command(const Command& command) {
  admin_.handle_command(command);
  if (!is_enabled() || is_shut_down()) {
    close_io_queues();
  } else if (needs_proof_ && admin_.has_acknowledged(kAnaEvent)) {
    needs_proof_ = false;
    update_session();
  }
}

void Association::handle_io_command(Queue& queue, const Command& command, RequestPayload payload,
                                    std::optional<uint32_t> data_checksum) {
  const ByteSpan data = payload.get_bytes();  // That of a Write may be ciphertext.
  if (const std::optional<StatusCode> refusal = check_path(command)) {
    complete_io_command(queue, command, *refusal, {});
    return;
  }
  if (command.opcode == Opcode::kCompare) {
    handle_compare(queue, command, data);
    return;
  }
  if (is_reservation_opcode(command.opcode)) {
    handle_reservation_command(queue, command, data);
    return;
  }
  Bytes remaining_data;
  const auto requests =
      translate_io_command(command, data, PoolSession::kMaxBatchSize, remaining_data);
  if (!requests) {
    queue.connection->send_response(command.id, requests.error());
    return;
  }
  if (requests->empty()) {
    queue.connection->send_response(command.id, check_empty_command(command));
    return;
  }
  if (!write_history_.admit_command(queue.write_state, *requests, data, data_checksum)) {
    complete_io_command(queue, command, StatusCode::kInternalPathError, {});
    return;
  }
  const auto batch = requests->size() > 1
                         ? std::make_shared<Batch>(requests->size(), std::move(remaining_data))
                         : nullptr;
  const auto on_reply = [this, &queue, batch, command](const Result<ByteSpan>& result) {
    StatusCode status = result ? StatusCode::kSuccess : translate_error(command, result.error());
    if (batch) {
      if (!result) batch->status = status;
      if (--batch->unanswered_count > 0) return;
      status = batch->status;
      if (status == StatusCode::kSuccess && !batch->remaining_data.empty()) {
        queue.continued_commands.emplace_back(command, std::move(batch->remaining_data));
        continuation_timer_->start(Duration::zero());
        return;
      }
    }
    complete_io_command(queue, command, status, result.value_or(ByteSpan()));
  };
  if (command.opcode == Opcode::kWrite) {
    submit_request(queue, command, requests->front(), std::move(payload), on_reply);
    return;
  }
  for (const HostRequest& request : *requests)
    submit_request(queue, command, request, {}, on_reply);
}

void Association::handle_compare(Queue& queue, const Command& command, ByteSpan data) {
  const auto request = translate_block_command(command, HostOpcode::kRead);
  if (!request) {
    queue.connection->send_response(command.id, request.error());
    return;
  }
  // A digest replaces the data, which would have to stay in the memory budget.
  submit_request(queue, command, *request, {},
                 [this, &queue, command,
                  expected = compute_data_digest(data)](const Result<ByteSpan>& result) {
                   StatusCode status =
                       result ? StatusCode::kSuccess : translate_error(command, result.error());
                   if (result && compute_data_digest(*result) != expected)
                     status = StatusCode::kCompareFailure;
                   complete_io_command(queue, command, status, {});
                 });
}

void Association::handle_fused_commands(Queue& queue, const Command& compare, const Command& write,
                                        ByteSpan data) {
  record_host_activity();
  const auto complete_both = [this, &queue, compare, write](StatusCode status) {
    complete_io_command(queue, compare, status, {});
    // A host retries a fused operation only as a whole.
    complete_io_command(queue, write,
                        is_final_error(status) ? StatusCode::kFailedFusedCommand : status, {});
  };
  const auto request = translate_block_command(write, HostOpcode::kCompareAndWrite);
  if (const std::optional<StatusCode> refusal = check_path(write); refusal || !request) {
    complete_both(refusal ? *refusal : request.error());
    return;
  }
  if (!write_history_.admit_command(queue.write_state, std::array{*request}, data)) {
    complete_both(StatusCode::kInternalPathError);
    return;
  }
  submit_request(
      queue, write, *request, data, [complete_both, compare](const Result<ByteSpan>& result) {
        if (result) {
          complete_both(result->empty() ? StatusCode::kSuccess : StatusCode::kCompareFailure);
        } else {
          complete_both(translate_error(compare, result.error()));
        }
      });
}

void Association::handle_reservation_command(Queue& queue, const Command& command, ByteSpan data) {
  auto message = subsystem_.has_reservations()
                     ? translate_reservation_command(command, data, admin_.get_host_identifier())
                     : std::unexpected(StatusCode::kInvalidOpcode);
  if (!message) {
    queue.connection->send_response(command.id, message.error());
    return;
  }
  message->set_volume_id(admin_.find_volume(command.namespace_id).value());
  const bool is_report = command.opcode == Opcode::kReservationReport;
  auto on_reply = [this, &queue, command, is_report](const Result<ByteSpan>& result) {
    Bytes report;
    if (result && is_report) {
      report = encode_reservation_report(
          parse_message<proto::PersistentReservation>(*result).value(), command.data_length);
    }
    complete_io_command(queue, command,
                        result ? StatusCode::kSuccess : translate_error(command, result.error()),
                        report);
  };
  submit_request(queue, command,
                 {.volume_id = command.namespace_id,
                  .opcode = is_report ? HostOpcode::kReadPersistentReservation
                                      : HostOpcode::kChangePersistentReservation},
                 view_as_bytes(message->SerializeAsString()), std::move(on_reply));
}

std::optional<StatusCode> Association::check_path(const Command& command) const {
  if (!session_) return StatusCode::kAnaInaccessible;
  if (command.opcode == Opcode::kFlush && command.namespace_id == kAllNamespaces) {
    return std::nullopt;
  }
  const auto volume_id = admin_.find_volume(command.namespace_id);
  return volume_id ? std::nullopt : std::optional(volume_id.error());
}

void Association::update_moved_volumes() {
  VolumeIdsByNamespace volume_ids;
  for (const auto& [namespace_id, volume] : admin_.get_namespaces()) {
    if (volume.subsystem) volume_ids[namespace_id] = volume.volume_id;
  }
  if (moved_volume_ids_ ? *moved_volume_ids_ == volume_ids : volume_ids.empty()) return;
  moved_volume_ids_ = std::make_shared<const VolumeIdsByNamespace>(std::move(volume_ids));
  for (const auto& [queue_id, queue] : io_queues_) {
    queue->connection->set_moved_volumes(moved_volume_ids_);
  }
}

void Association::remove_usable_volumes(std::set<VolumeId>& volume_ids) const {
  if (is_live_path() && !is_connecting() && session_ && session_->is_ready()) {
    admin_.remove_usable_volumes(volume_ids);
  }
}

void Association::submit_request(Queue& queue, const Command& command, HostRequest request,
                                 RequestPayload payload, PoolSession::ReplyCallback on_reply) {
  request.flags = kNvmeInitiatorId;
  request.volume_id = admin_.find_volume(command.namespace_id).value();
  session_->submit_request(request, std::move(payload), &queue.connection->get_account(),
                           std::move(on_reply),
                           [this, &queue, command_id = command.id](const SessionRequestId& id) {
                             queue.connection->track_request(command_id, id);
                             tracking_queue_ids_.insert(queue.connection->get_queue_id());
                           });
}

StatusCode Association::check_empty_command(const Command& command) const {
  const StatusCode status = admin_.check_namespace_access(command.namespace_id);
  const bool is_excluded = status == StatusCode::kSuccess && !may_write(command.namespace_id);
  return is_excluded ? StatusCode::kReservationConflict : status;
}

bool Association::may_write(uint32_t namespace_id) const {
  return subsystem_.port.admits_writer(get_path().credential_id, kNvmeInitiatorId,
                                       admin_.find_volume(namespace_id).value_or(0));
}

void Association::complete_io_command(Queue& queue, const Command& command, StatusCode status,
                                      ByteSpan data) {
  if (status != StatusCode::kSuccess && !is_final_error(status)) {
    subsystem_.port.report_abandonment(queue.connection->take_tracked_requests(command.id));
  }
  if ((status == StatusCode::kAnaInaccessible &&
       admin_.get_ana_state() == AnaState::kNonOptimized) ||
      (status == StatusCode::kInternalPathError && admin_.has_unproven_namespace())) {
    queue.redirected_command_ids.push_back(command.id);
    if (!redirection_timer_->is_pending()) redirection_timer_->start(kRedirectionDelay);
    return;
  }
  inactivity_.record_activity();  // A host that gets completions omits its keep-alives.
  statistics_.record_completion(command, queue.connection->get_queue_id(), status);
  queue.connection->send_response(command.id, status, data);
}

void Association::complete_redirected_commands() {
  for (const auto& [queue_id, queue] : io_queues_) {
    for (const uint16_t command_id : std::exchange(queue->redirected_command_ids, {})) {
      queue->connection->send_response(command_id, StatusCode::kInternalPathError);
    }
    queue->connection->get_account().update_output();
  }
}

void Association::continue_commands() {
  for (const auto& [queue_id, queue] : std::map(io_queues_)) {
    for (const auto& [command, data] : std::exchange(queue->continued_commands, {})) {
      if (is_closed_) return;
      if (must_pause_io()) {
        complete_io_command(*queue, command, StatusCode::kInternalPathError, {});
      } else {
        handle_io_command(*queue, command, ByteSpan(data));
      }
    }
  }
}

void Association::activate() {
  is_active_ = true;
  update_ana_state();
}

// The outcome of a command in the pool is unknown, which no completion can express.
void Association::deactivate() {
  is_active_ = false;
  if (!io_queues_.empty()) close("it has missed a keep-alive, and the host has another one");
  update_ana_state();
  release_unused_session();
}

// After a handover, every journaled request has been answered, so the others had no effect and the
// host can retry them. Otherwise their outcome is unknown, which no completion can express. An
// association that has submitted none stays, because Linux ignores a close while it connects.
void Association::handle_serving_stop(bool is_handover) {
  if (!is_handover && session_ && session_->is_ready()) {
    close("this controller lost the pool, or is isolated");
  }
  admin_.release_unconfirmed_pages(/*is_confirmed=*/is_handover);
  if (admin_.get_ana_state() == AnaState::kOptimized) {
    set_ana_state(is_handover ? AnaState::kNonOptimized : AnaState::kInaccessible);
  }
  if (const auto session = std::exchange(session_, nullptr)) session->abort_requests();
}

void Association::update_ana_state() {
  set_ana_state(is_active_ && subsystem_.port.is_serving() ? AnaState::kOptimized
                                                           : AnaState::kInaccessible);
}

void Association::set_ana_state(AnaState state) {
  if (state == admin_.get_ana_state()) return;
  needs_proof_ = !io_queues_.empty();
  ana_state_age_ = proof_age_ = {};
  admin_.set_ana_state(state, /*must_report=*/needs_proof_);
  update_io_queue_pauses();
}

void Association::update_session() {
  if (session_ || io_queues_.empty() || needs_proof_ ||
      admin_.get_ana_state() != AnaState::kOptimized) {
    return;
  }
  // A session fences only those of its own subsystem. The others have other volumes.
  session_ = create_host_session(
      subsystem_, *host_, initiator_, [this] { update_io_queue_pauses(); },
      [this](const Error& error) { close(error.message); },
      admin_.is_own_subsystem()
          ? kStockInstanceName
          : std::string(kSubsystemInstancePrefix) + get_subsystem_name().target_uuid.to_text());
  session_->open();
}

bool Association::must_pause_io() const {
  return admin_.get_ana_state() == AnaState::kOptimized && (!session_ || !session_->can_submit());
}

void Association::update_io_queue_pauses() const {
  for (const auto& [queue_id, queue] : io_queues_) {
    queue->connection->set_reading_paused(must_pause_io());
  }
}

void Association::handle_view_change() {
  if (!host_ || !subsystem_.hosts) return;
  const HostView* host = subsystem_.hosts->find_host(host_->nqn);
  if (host == nullptr || get_host_identity(*host) != host_) {
    close("the host was removed, or its credential or NVMe settings have changed");
    return;
  }
  if (host->record.requires_tls() && !is_encrypted()) {
    close("the host's registration now requires TLS");
    return;
  }
  if (admin_queue_.is_attached && !admin_.set_namespaces(host->volumes, !io_queues_.empty())) {
    close("it must reconnect, because its volumes outnumber the MNAN that it has read");
    return;
  }
  if (std::exchange(volumes_, host->volumes) != host->volumes) {
    update_moved_volumes();
    required_subsystems_.clear();
    for (const auto& [volume_id, volume] : *volumes_) required_subsystems_.insert(volume.subsystem);
  }
  std::vector<CredentialId> credential_ids = list_valid_credentials(host->record);
  if (credential_ids == credential_ids_) return;
  credential_ids_ = std::move(credential_ids);
  if (!has_valid_credential(admin_queue_)) close("its credential has been rotated");
  for (const auto& [queue_id, queue] : std::map(io_queues_)) {
    if (!has_valid_credential(*queue)) close_io_queue(*queue);
  }
}

bool Association::has_valid_credential(const Queue& queue) const {
  if (!host_) return true;  // Discovery requires no credential.
  const auto credential_id = queue.authenticator ? queue.authenticator->get_credential_id()
                                                 : queue.connection->get_tls_credential_id();
  return !credential_id || std::ranges::count(credential_ids_, *credential_id) > 0;
}

// The pool applies the same rule to the writes that have reached it.
void Association::handle_reservation_event(const PersistentReservationEvent& event) {
  const auto entry = std::ranges::find_if(admin_.get_namespaces(), [&event](const auto& other) {
    return other.second.volume_id == event.volume_id;
  });
  if (entry == admin_.get_namespaces().end()) return;
  const uint32_t namespace_id = entry->first;
  admin_.report_reservation_event(namespace_id, event.kind);
  if (!event.aborts_writes) return;
  for (const auto& [queue_id, queue] : io_queues_) {
    queue->connection->abort_incomplete_writes(namespace_id);
  }
}

void Association::handle_tick(Duration interval) {
  if (is_closed_) return;
  inactivity_.add_tick(interval);
  ana_state_age_.add_tick(interval);
  proof_age_.add_tick(interval);
  last_queue_age_.add_tick(interval);
  report_deliveries();  // The host's kernel may have delayed an acknowledgement.
  check_timeouts();
  admin_.retry_delayed_commands();
  admin_.repeat_activation_event();
  host_ ? admin_.report_unidentified_namespaces() : admin_.update_discovery_log();
  if (admin_.get_ana_state() == AnaState::kNonOptimized &&
      ana_state_age_.has_exceeded(kRedirectionPeriod)) {
    update_ana_state();
  }
  if (host_ && subsystem_.port.is_clone_of_writer(host_->credential_id, *initiator_.identity,
                                                  initiator_.peer_address)) {
    close("another machine with its NQN writes through the owner");
  }
  if (!session_) return;
  session_->postpone_expiry();
  session_->confirm_partner_path();
}

void Association::check_timeouts() {
  if (has_missed_keep_alive(kKeepAliveGracePeriod)) close("keep-alive timeout");
  if (!has_keep_alive_timeout() && (!host_ || !is_in_use()) &&
      inactivity_.has_exceeded(kUnusedTimeout)) {
    close("the controller is unused");
  }
  if (!needs_proof_ && !admin_.has_unproven_namespace()) proof_age_ = {};
  if (admin_.get_ana_state() != AnaState::kOptimized) return;
  if (is_connecting() || !last_queue_age_.has_exceeded(kEventEnableTimeout)) return;
  if (!admin_.is_event_enabled(kAnaEvent) && proof_age_.has_exceeded(kEventEnableTimeout)) {
    close("it has not enabled ANA events, so it must reconnect to use this path");
  } else if (proof_age_.has_exceeded(kEventAnswerTimeout)) {
    close("it has not answered an ANA event, so it must reconnect to use this path");
  }
}

void Association::close(std::string_view reason) {
  if (std::exchange(is_closed_, true)) return;
  if (host_ && admin_queue_.is_attached) {
    subsystem_.logger.log_info("closed the association of host {}: {}", host_->name, reason);
  }
  admin_queue_.connection->close();
  if (session_) session_->cancel_requests();
  for (const auto& [queue_id, queue] : std::exchange(io_queues_, {})) queue->connection->close();
  subsystem_.cleanup_timer->start(Duration::zero());
}

void Association::release_unused_session() {
  if (!io_queues_.empty() || !session_) return;
  session_->close(/*is_final=*/false);
  session_.reset();
}

bool Association::is_in_use() const {
  return !is_closed_ && is_enabled() && !is_shut_down() && !has_missed_keep_alive(Duration::zero());
}

// Linux enables events after its last queue.
bool Association::is_connecting() const {
  return !admin_.is_event_enabled(kAnaEvent) && get_expected_queue_count() > 0 &&
         !last_queue_age_.has_exceeded(kQueueConnectTimeout);
}

bool Association::is_recent() const { return !last_queue_age_.has_exceeded(kReconnectTimeout); }

bool Association::is_host_reachable(Duration idle_timeout) const {
  return is_live_path() && (has_keep_alive_timeout() || !inactivity_.has_exceeded(idle_timeout));
}

size_t Association::get_expected_queue_count() const {
  const size_t queue_count = admin_.get_io_queue_count();
  return is_in_use() ? queue_count - std::min(queue_count, io_queues_.size()) : 0;
}

bool Association::has_missed_keep_alive(Duration grace_period) const {
  const Duration timeout = admin_.get_keep_alive_timeout();
  return timeout != Duration::zero() && inactivity_.has_exceeded(timeout + grace_period);
}

}  // namespace pairstore::nvme
