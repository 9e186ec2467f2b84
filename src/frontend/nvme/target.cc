#include "frontend/nvme/target.h"

#include <ranges>

#include "base/audit.h"
#include "frontend/nvme/identifiers.h"

namespace pairstore::nvme {
namespace {

constexpr Duration kTickInterval = std::chrono::milliseconds(100);
constexpr size_t kMaxConnectionCount = 65536;
constexpr const char* kInvalidTlsKeyReason = "the TLS key is not valid for this host";
// Linux's default controller loss timeout is 600 s.
constexpr ProtocolTraits kTraits{.name = "nvme",
                                 .instance_name = kStockInstanceName,
                                 .reconnect_timeout = kReconnectTimeout,
                                 .path_loss_timeout = std::chrono::minutes(10)};

bool is_queue_closed(const Queue& queue) {
  return queue.connection->is_closed() ||
         (queue.association != nullptr && queue.association->is_closed());
}

bool is_authentication_command(const Command& command) {
  return command.is_fabrics(FabricsType::kAuthenticationSend) ||
         command.is_fabrics(FabricsType::kAuthenticationReceive);
}

}  // namespace

Target::Target(Runtime& runtime, const PoolLocator& pool, size_t controller_index, PoolPort& port,
               PoolThreads& threads, size_t core_count, EventSink* events)
    : subsystem_{.runtime = runtime,
                 .pool = pool,
                 .logger = Logger(pool.get_pool().name + " nvme", events),
                 .port = port,
                 .start_time = runtime.get_time(),
                 .cleanup_timer = runtime.create_timer([this] { destroy_closed_connections(); })},
      controller_index_(controller_index),
      groups_(runtime, threads),
      associations_(subsystem_, controller_index),
      authentication_worker_(runtime, core_count,
                             std::bind_front(&Target::complete_authentication_job, this)),
      tls_keys_(std::make_shared<TlsKeyStore>(pool.cluster->secret)),
      tick_timer_(runtime, kTickInterval, [this] { handle_tick(); }) {}

Status Target::listen() {
  const ControllerConfig& controller = subsystem_.pool.get_pair().controllers[controller_index_];
  if (!controller.has_nvme_target()) return {};
  Address address = get_pool_address(controller.nvme_address, subsystem_.pool.pool_index);
  address.tls = std::make_shared<TlsOptions>(
      TlsOptions{.find_pre_shared_key = std::bind_front(&TlsKeyStore::find_key, tls_keys_)});
  auto listener =
      subsystem_.runtime.listen(address, std::bind_front(&Target::add_connection, this));
  if (!listener) return forward_error(listener);
  listener_ = std::move(*listener);
  return {};
}

void Target::add_connection(std::unique_ptr<Stream> stream) {
  if (queues_.size() >= kMaxConnectionCount) return;
  const uint64_t connection_id = next_connection_id_++;
  Queue& queue = queues_[connection_id];
  queue.connection_id = connection_id;
  queue.peer_address = stream->get_peer_host();
  queue.connection = std::make_unique<QueueConnection>(
      subsystem_.runtime, groups_, connection_id, std::move(stream),
      subsystem_.port.get_memory_budget(),
      QueueConnection::Callbacks{
          // So that a revocation or a preemption applies to this PDU.
          .on_pdu = [this] { update_view(); },
          .on_command = std::bind_front(&Target::handle_command, this, std::ref(queue)),
          .on_close = std::bind_front(&Target::close_queue, this, std::ref(queue))});
  update_view();  // For the TLS handshake.
  if (!anonymous_connections_.add_connection(connection_id, queue.peer_address)) return;
  for (const uint64_t id : anonymous_connections_.select_evictions(count_expected_connections())) {
    close_queue(queues_.at(id), "too many unauthenticated connections");
  }
}

// Linux opens the connections of all its I/O queues, and then authenticates one after another.
AnonymousConnections::CountsByAddress Target::count_expected_connections() const {
  AnonymousConnections::CountsByAddress counts;
  for (const auto& [id, association] : associations_.get_associations()) {
    const size_t count = association.get_expected_queue_count();
    if (count > 0) counts[association.get_source_address()] += count;
  }
  return counts;
}

void Target::handle_serving_start(const proto::OwnerAnnouncement& /*announcement*/) {
  update_view();
  for (auto& [id, association] : associations_.get_associations()) {
    association.handle_serving_start();
  }
}

void Target::handle_serving_stop(bool is_handover) {
  notification_sessions_.clear();
  for (auto& [id, association] : associations_.get_associations()) {
    association.handle_serving_stop(is_handover);
  }
}

// An isolated owner still accepts associations, which are inaccessible. Linux would delete a path
// that it cannot connect for ctrl_loss_tmo, and fail all I/O with the last one.
void Target::handle_isolation_change() {
  subsystem_.port.is_isolated() ? handle_serving_stop(/*is_handover=*/false)
                                : handle_serving_start({});
}

void Target::handle_host_arrival(CredentialId credential_id) {
  open_notification_session(credential_id, /*is_departure=*/false);
}

void Target::handle_host_departure(CredentialId credential_id) {
  open_notification_session(credential_id, /*is_departure=*/true);
}

void Target::open_notification_session(CredentialId credential_id, bool is_departure) {
  if (!subsystem_.port.is_serving()) return;
  const auto& view = subsystem_.port.get_access_view();
  if (!view) return;
  const HostView* host = view->find_host_by_credential(credential_id);
  if (host == nullptr) return;
  NotificationSession& notification = notification_sessions_[credential_id];
  notification.is_departure = is_departure;
  notification.session = create_host_session(
      subsystem_, get_host_identity(*host), /*initiator=*/{},
      [this] { subsystem_.cleanup_timer->start(Duration::zero()); }, [](const Error& /*error*/) {});
  notification.session->open();
}

void Target::close_notification_sessions() {
  std::erase_if(notification_sessions_, [this](const auto& entry) {
    const auto& [session, is_departure] = entry.second;
    if (!session->is_ready()) return false;
    const bool has_returned = std::ranges::any_of(
        std::views::values(associations_.get_associations()), [&entry](const Association& other) {
          return other.has_session() && other.get_host()->credential_id == entry.first;
        });
    session->close(/*is_final=*/is_departure && !has_returned);
    return true;
  });
}

void Target::handle_persistent_reservation_event(const PersistentReservationEvent& event) {
  if (event.registrant.initiator_id() != kNvmeInitiatorId) return;
  for (auto& [id, association] : associations_.get_associations()) {
    const auto& host = association.get_host();
    if (host && host->name == event.registrant.host_name())
      association.handle_reservation_event(event);
  }
}

ProtocolTraits Target::get_traits() const { return kTraits; }

std::vector<HostPath> Target::list_paths() const {
  std::vector<HostPath> paths;
  for (const auto& [id, association] : associations_.get_associations()) {
    if (!association.get_host()) continue;
    if (association.is_live_path()) {
      HostPath& path = paths.emplace_back(association.get_path());
      const bool lacks_subsystem = associations_.lacks_subsystem(association);
      path.is_probing = association.is_connecting() || (association.is_recent() && lacks_subsystem);
      // Without a timeout, a path is incomplete only if the one to the other controller is not.
      path.awaits_path_checks = lacks_subsystem;
      path.is_checked = !lacks_subsystem;
    } else if (association.has_missed_keep_alive(Duration::zero())) {
      paths.emplace_back(association.get_path()).is_silent = true;
    }
  }
  return paths;
}

void Target::handle_command(Queue& queue, IncomingCommand& incoming) {
  if (is_queue_closed(queue)) return;
  const Command& command = incoming.command;
  const ByteSpan data = incoming.data.get_bytes();
  if (incoming.fused_write) {
    queue.association->handle_fused_commands(queue, command, *incoming.fused_write, data);
  } else if (queue.authenticator && is_authentication_command(command)) {
    handle_authentication_command(queue, command, data);
  } else if (queue.is_attached && !is_authentication_command(command)) {
    pass_command(queue, incoming);
  } else if (queue.association == nullptr && command.is_fabrics(FabricsType::kConnect)) {
    complete_setup_command(queue, command, connect_queue(queue, command, data));
  } else {
    queue.connection->send_response(command.id, queue.authenticator
                                                    ? StatusCode::kAuthenticationRequired
                                                    : StatusCode::kCommandSequenceError);
  }
}

void Target::pass_command(Queue& queue, IncomingCommand& incoming) {
  Association& association = *queue.association;
  const bool was_enabled = association.is_enabled();
  const bool was_shut_down = association.is_shut_down();
  association.handle_command(queue, incoming);
  if (!association.get_host()) limit_anonymous_output(queue.connection->get_output_bytes());
  // Not at Connect, because a delayed Connect of an abandoned association gets no further.
  if (!was_enabled && association.is_enabled()) associations_.handle_enable(association);
  if (const auto& host = association.get_host();
      host && !was_shut_down && association.is_shut_down() &&
      !associations_.has_live_path(host->credential_id)) {
    subsystem_.port.report_disconnect(*this, association.get_path());
  }
}

void Target::limit_anonymous_output(uint64_t added_bytes) {
  if (!anonymous_connections_.add_output(added_bytes)) return;
  const auto get_output_bytes = [this](uint64_t id) {
    return queues_.at(id).connection->get_output_bytes();
  };
  for (const uint64_t id : anonymous_connections_.select_unread(get_output_bytes)) {
    close_queue(queues_.at(id), "unauthenticated connections have too many unread replies");
  }
}

void Target::complete_setup_command(Queue& queue, const Command& command,
                                    const Response& response) {
  queue.connection->send_response(command.id, response.status, response.data, response.result);
  update_attachment(queue);
}

void Target::update_attachment(Queue& queue) {
  Association* association = queue.association;
  if (association == nullptr) return;
  if (queue.authenticator && !queue.authenticator->is_authenticated()) {
    if (queue.is_attached) close_queue(queue, "reauthentication failed");
  } else if (!association->has_valid_credential(queue)) {
    close_queue(queue, "its credential has been rotated");
  } else if (!association->can_attach(queue.connection->get_queue_id())) {
    close_queue(queue, "the controller is not enabled");
  } else if (!queue.is_attached) {
    association->get_host() ? anonymous_connections_.remove_connection(queue.connection_id)
                            : anonymous_connections_.cancel_timeout(queue.connection_id);
    association->attach_queue(queue);
  }
}

void Target::handle_authentication_command(Queue& queue, const Command& command, ByteSpan data) {
  if (queue.has_pending_authentication) {
    queue.connection->send_response(command.id, StatusCode::kCommandSequenceError);
  } else if (data.size() > kMaxAdminDataSize) {
    queue.connection->send_response(command.id, StatusCode::kInvalidDataLength);
  } else if (command.is_fabrics(FabricsType::kAuthenticationReceive)) {
    complete_setup_command(queue, command, queue.authenticator->handle_receive(command));
  } else {
    const Association& association = *queue.association;
    queue.has_pending_authentication = true;
    authentication_worker_.submit_job(
        {.connection_id = queue.connection_id,
         .authenticator = *queue.authenticator,
         .secrets = derive_chap_secrets(*subsystem_.pool.cluster, association.get_host()->name,
                                        association.get_credential_ids()),
         .command = command,
         .data = copy_bytes(data)});
  }
}

void Target::complete_authentication_job(AuthenticationWorker::Job& job) {
  update_view();  // So that a revocation applies to this queue.
  const auto entry = queues_.find(job.connection_id);
  if (entry == queues_.end() || is_queue_closed(entry->second)) return;
  Queue& queue = entry->second;
  if (const auto failure = job.authenticator.get_failure();
      failure && !queue.authenticator->get_failure()) {
    audit_refused_host(
        queue.authenticator->get_host_nqn(),
        failure == ChapFailure::kWrongResponse
            ? "wrong DH-HMAC-CHAP secret"
            : fmt::format("DH-HMAC-CHAP failed with explanation {}", std::to_underlying(*failure)));
  }
  *queue.authenticator = std::move(job.authenticator);
  queue.has_pending_authentication = false;
  complete_setup_command(queue, job.command, job.response);
  queue.connection->get_account().update_output();
}

void Target::audit_refused_host(const std::string& host_nqn, std::string_view reason) const {
  record_audit_event({.pool_name = subsystem_.pool.get_pool().name,
                      .action = fmt::format("connect with NQN {:?}", host_nqn),
                      .result = make_error(ErrorCode::kPermissionDenied, "{}", reason)});
}

bool Target::check_tls_key(const Queue& queue, const proto::HostRecord& host) const {
  const std::optional<CredentialId> credential_id = queue.connection->get_tls_credential_id();
  if (credential_id ? is_credential_valid(host, *credential_id) : !host.requires_tls()) return true;
  audit_refused_host(host.nqn(),
                     credential_id ? kInvalidTlsKeyReason : "the host's registration requires TLS");
  return false;
}

Response Target::connect_queue(Queue& queue, const Command& command, ByteSpan data) {
  const auto request = consume_struct<ConnectData>(data);
  const uint32_t record_format = command.dword10 & 0xffffU;
  const auto queue_id = static_cast<uint16_t>(command.dword10 >> 16U);
  const uint32_t queue_size = (command.dword11 & 0xffffU) + 1;
  if (!request || record_format != 0 || queue_id > kMaxIoQueueCount || queue_size > kMaxQueueSize) {
    return {.status = StatusCode::kInvalidConnectParameters};
  }
  const auto association = queue_id == 0 ? create_association(queue, command, *request)
                                         : find_association(queue, *request);
  if (!association) return {.status = association.error()};
  if (!(*association)->can_attach(queue_id)) return {.status = StatusCode::kControllerBusy};

  queue.association = *association;
  queue.connection->set_queue(queue_id, static_cast<uint16_t>(queue_size));
  Response response{.result = queue.association->get_controller_id()};
  if (const auto& host = queue.association->get_host();
      host && !host->allows_nqn_alone && !queue.is_encrypted()) {
    queue.authenticator =
        std::make_unique<Authenticator>(host->nqn, queue.association->get_subsystem_nqn());
    response.result |= kAuthenticationRequiredFlag;
  }
  return response;
}

std::expected<Association*, StatusCode> Target::create_association(Queue& queue,
                                                                   const Command& command,
                                                                   const ConnectData& request) {
  const HostView* host = nullptr;
  std::optional<SubsystemName> name = subsystem_.get_name();
  if (const std::string nqn = parse_nqn(request.subsystem_nqn); nqn != kDiscoveryNqn) {
    // After a final refusal, Linux deletes the path instead of connecting again.
    if (!subsystem_.hosts) return std::unexpected(StatusCode::kControllerBusy);
    host = subsystem_.hosts->find_host(parse_nqn(request.host_nqn));
    if (nqn != subsystem_.get_nqn()) {
      name = host == nullptr ? std::nullopt : find_moved_subsystem(*host, nqn);
    }
    if (!name) return std::unexpected(StatusCode::kInvalidConnectParameters);
    if (host == nullptr) {
      audit_refused_host(parse_nqn(request.host_nqn), "no registered host has this NQN");
      return std::unexpected(StatusCode::kInvalidHost);
    }
    if (!check_tls_key(queue, host->record)) return std::unexpected(StatusCode::kInvalidHost);
  }
  Association* association =
      associations_.create_association(host, *name, request, queue, command.dword12);
  if (association == nullptr) return std::unexpected(StatusCode::kControllerBusy);
  return association;
}

std::expected<Association*, StatusCode> Target::find_association(const Queue& queue,
                                                                 const ConnectData& request) {
  Association* association =
      associations_.find_association(parse_nqn(request.subsystem_nqn), request.controller_id);
  if (association != nullptr) {
    const auto& host = association->get_host();
    if (host && host->nqn == parse_nqn(request.host_nqn) &&
        association->has_host_identifier(request)) {
      if (queue.is_encrypted() != association->is_encrypted()) {
        audit_refused_host(host->nqn, "only one of the admin queue and an I/O queue uses TLS");
      } else if (!association->has_valid_credential(queue)) {
        audit_refused_host(host->nqn, kInvalidTlsKeyReason);
      } else {
        return association;
      }
      return std::unexpected(StatusCode::kInvalidHost);
    }
  }
  // Retryable, because this target may have closed the association while the host was connecting.
  return std::unexpected(StatusCode::kControllerBusy);
}

// A queue that has not authenticated cannot end an association that another queue has created.
void Target::close_queue(Queue& queue, std::string_view reason) {
  if (queue.association != nullptr && queue.connection->get_queue_id() == 0) {
    queue.association->close(reason);
  } else if (queue.is_attached) {
    queue.association->close_io_queue(queue);
  }
  queue.connection->close();
  anonymous_connections_.remove_connection(queue.connection_id);
  subsystem_.cleanup_timer->start(Duration::zero());
}

void Target::destroy_closed_connections() {
  close_notification_sessions();
  associations_.activate_standbys();
  for (auto& [id, association] : associations_.get_associations()) {
    association.release_unused_session();
  }
  authentication_worker_.cancel_jobs(
      [this](uint64_t connection_id) { return is_queue_closed(queues_.at(connection_id)); });
  std::erase_if(queues_, [this](const auto& entry) {
    if (!is_queue_closed(entry.second)) return false;
    anonymous_connections_.remove_connection(entry.first);
    return true;
  });
  associations_.destroy_closed_associations();
}

void Target::update_view() {
  subsystem_.port.deliver_events();
  apply_view();
}

void Target::apply_view() {
  if (queues_.empty()) return;  // Building a view takes time in proportion to the mappings.
  const std::shared_ptr<const AccessView>& view = subsystem_.port.get_access_view();
  if (view.get() == (subsystem_.hosts ? subsystem_.hosts->get_view() : nullptr)) return;
  subsystem_.hosts = view ? std::make_shared<HostIndex>(view, subsystem_.hosts.get()) : nullptr;
  if (view) subsystem_.id_offset = view->id_offset;
  tls_keys_->set_hosts(subsystem_.hosts, subsystem_.get_nqn());
  for (auto& [id, association] : associations_.get_associations()) association.handle_view_change();
}

void Target::handle_tick() {
  update_view();
  associations_.handle_tick(kTickInterval);
  if (!anonymous_connections_.add_tick(kTickInterval)) return;
  for (const uint64_t id : anonymous_connections_.select_expired(count_expected_connections())) {
    close_queue(queues_.at(id), "authentication timeout");
  }
}

}  // namespace pairstore::nvme
