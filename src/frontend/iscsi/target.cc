#include "frontend/iscsi/target.h"

#include "protocol/host_rules.h"

namespace pairstore::iscsi {
namespace {

constexpr Duration kTargetTickInterval = std::chrono::milliseconds(100);
constexpr size_t kMaxSessionCount = 16384;
constexpr size_t kMaxSessionCountPerHost = 32;
constexpr Duration kRefusalEventInterval = std::chrono::minutes(1);
// open-iscsi logs in again every 2 s, for ever. Its attempt on a silent portal takes 15 s.
constexpr ProtocolTraits kIscsiTraits{.name = "iscsi",
                                      .instance_name = kIscsiInstanceName,
                                      .reconnect_timeout = std::chrono::seconds(15),
                                      .path_loss_timeout = std::chrono::minutes(10)};

// Returns null unless the view has the session's host, with its IQN and its credential.
const HostView* find_session_host(const AccessView& view, const SessionIdentity& identity) {
  const HostView* host = view.find_host(identity.host_name);
  const bool is_valid = host != nullptr &&
                        is_credential_valid(host->record, identity.authenticated_credential_id) &&
                        std::ranges::count(host->record.iqns(), identity.initiator_name) > 0;
  return is_valid ? host : nullptr;
}

bool is_host_active(const Host& host) {
  return std::ranges::any_of(host.sessions, &Session::is_host_active);
}

bool has_open_session(const Host& host) {
  return std::ranges::any_of(
      host.sessions, [](const Session* session) { return !session->get_connection().is_closed(); });
}

HostPath get_host_path(const Host& host) {
  return {.credential_id = host.principal.credential_id, .boot_id = host.identity.boot_id};
}

void close_sessions(const Host& host, std::string_view reason) {
  for (const Session* session : host.sessions) session->get_connection().close(reason);
}

}  // namespace

Target::Target(Runtime& runtime, Network& link_network, const PoolLocator& pool,
               size_t controller_index, PoolPort& port, PoolThreads& threads, EventSink* events)
    : portal_{.runtime = runtime,
              .link_network = link_network,
              .pool = pool,
              .controller_index = controller_index,
              .logger = Logger(pool.get_pool().name + " iscsi", events),
              .port = port},
      port_({.clock = runtime,
             .pool = port,
             .controller_index = controller_index,
             .get_device_name = [this] { return portal_.get_target_name(); },
             .get_port_name =
                 [this] {
                   return fmt::format("{},t,0x{:04x}", portal_.get_target_name(),
                                      get_portal_group_tag(portal_.controller_index));
                 }}),
      groups_(runtime, threads),
      notifier_(runtime, port, kIscsiInstanceName,
                [this](CredentialId credential_id) { return hosts_.contains(credential_id); }),
      cleanup_timer_(runtime.create_timer([this] { destroy_closed_peers(); })) {}

Status Target::listen() {
  const std::optional<Address> address = find_portal(portal_.pool, portal_.controller_index);
  if (!address) return {};
  auto listener = portal_.runtime.listen(*address, std::bind_front(&Target::add_connection, this));
  if (!listener) return forward_error(listener);
  listener_ = std::move(*listener);
  tick_timer_.emplace(portal_.runtime, kTargetTickInterval, [this] { handle_tick(); });
  return {};
}

ProtocolTraits Target::get_traits() const { return kIscsiTraits; }

std::vector<HostPath> Target::list_paths() const {
  std::vector<HostPath> paths;
  for (const auto& [credential_id, host] : hosts_) {
    if (!is_host_active(host)) {
      if (has_open_session(host)) paths.emplace_back(get_host_path(host)).is_silent = true;
      continue;
    }
    HostPath& path = paths.emplace_back(get_host_path(host));
    path.is_probing = path.awaits_path_checks = true;
    for (const Session* session : host.sessions) {
      if (!session->is_host_active()) continue;
      path.is_probing &= session->get_nexus().is_probing();
      path.awaits_path_checks &= session->get_nexus().awaits_path_checks();
      path.is_checked |= session->get_nexus().is_checked();
    }
  }
  return paths;
}

std::optional<StockMachine> Target::find_standby_machine(
    CredentialId credential_id, const std::set<VolumeId>& volume_ids) const {
  const auto host = hosts_.find(credential_id);
  if (host == hosts_.end() || !host->second.can_submit()) return std::nullopt;
  scsi::VolumeIds unusable_ids = volume_ids;
  for (const Session* session : host->second.sessions) {
    if (session->is_host_active()) session->get_nexus().remove_usable_volumes(unusable_ids);
  }
  if (!unusable_ids.empty()) return std::nullopt;
  return StockMachine{host->second.identity, host->second.peer_address};
}

void Target::handle_serving_start(const proto::OwnerAnnouncement& /*announcement*/) {
  update_view();
  for (auto& [credential_id, host] : hosts_) {
    host.guard.begin_epoch();
    open_pool_session(host);
  }
  port_.update_access_state();
}

// After a handover, every journaled request has been answered, so the others had no effect and the
// host can retry them. Otherwise their outcome is unknown, which no status can express.
void Target::handle_serving_stop(bool is_handover) {
  notifier_.handle_serving_stop();
  port_.update_access_state();
  for (auto& [credential_id, host] : hosts_) {
    if (!is_handover) close_sessions(host, "this controller lost the pool, or is isolated");
    if (const auto session = std::exchange(host.pool_session, nullptr)) session->abort_requests();
    for (Session* session : host.sessions) session->handle_pool_session_change();
  }
}

void Target::handle_isolation_change() {
  portal_.port.is_isolated() ? handle_serving_stop(/*is_handover=*/false)
                             : handle_serving_start({});
}

void Target::handle_host_arrival(CredentialId credential_id) {
  notifier_.notify_pool(credential_id, /*is_departure=*/false);
}

void Target::handle_host_departure(CredentialId credential_id) {
  destroy_closed_peers();
  notifier_.notify_pool(credential_id, /*is_departure=*/true);
}

// A session supplies the host's access to the volumes, which decides whom the request affects.
bool Target::try_clear_task_sets(const TaskSetRequest& request, Callback<> on_complete) {
  update_view();
  const auto host = hosts_.find(request.credential_id);
  if (host == hosts_.end()) return false;
  const auto session = std::ranges::find_if(host->second.sessions, &Session::is_host_active);
  if (session == host->second.sessions.end()) return false;
  (*session)->execute_relayed_request(request, std::move(on_complete));
  return true;
}

void Target::add_connection(std::unique_ptr<Stream> stream) {
  const uint64_t id = next_peer_id_++;
  const bool is_eviction_due = anonymous_connections_.add_connection(id, stream->get_peer_host());
  peers_[id].connection = std::make_unique<Connection>(
      portal_, groups_, id, std::move(stream),
      Connection::Callbacks{.admit_session = std::bind_front(&Target::admit_session, this, id),
                            .before_request = std::bind_front(&Target::update_view, this),
                            .on_close = std::bind_front(&Target::handle_close, this, id)});
  if (!is_eviction_due) return;
  for (const uint64_t evicted_id : anonymous_connections_.select_evictions({})) {
    peers_.at(evicted_id).connection->close("too many unauthenticated connections");
  }
}

void Target::handle_close(uint64_t peer_id, std::string_view reason) {
  if (const auto& session = peers_.at(peer_id).session) {
    portal_.logger.log_info("closed a session of host {}: {}", session->get_identity().host_name,
                            reason);
  }
  anonymous_connections_.remove_connection(peer_id);
  closed_peer_ids_.push_back(peer_id);
  cleanup_timer_->start(Duration::zero());
}

void Target::destroy_closed_peers() {
  if (closed_peer_ids_.empty()) return;
  for (const uint64_t id : std::exchange(closed_peer_ids_, {})) {
    if (peers_.extract(id).mapped().session) --session_count_;
  }
  std::erase_if(hosts_, [](const auto& entry) {
    const Host& host = entry.second;
    if (host.sessions.empty() && host.pool_session) host.pool_session->close(/*is_final=*/false);
    return host.sessions.empty();
  });
}

LoginStatus Target::admit_session(uint64_t peer_id, const SessionIdentity& identity) {
  if (identity.is_discovery) return LoginStatus::kSuccess;
  update_view();
  if (!view_ || portal_.port.is_isolated()) return LoginStatus::kServiceUnavailable;
  const HostView* host_view = find_session_host(*view_, identity);
  if (host_view == nullptr) return LoginStatus::kAuthorizationFailure;
  const proto::HostRecord& record = host_view->record;
  Peer& peer = peers_.at(peer_id);
  const std::string address =
      record.allows_multiple_addresses() ? "" : peer.connection->get_peer_host();
  // An initiator states nothing that tells it from its clone, so only the address can.
  WriterIdentity writer =
      make_stock_identity(record.name(), kIscsiInstanceName, address, portal_.controller_index);
  writer.machine_name = kIscsiTraits.name;
  if (portal_.port.is_clone_of_writer(record.credential_id(), writer, address)) {
    return LoginStatus::kServiceUnavailable;
  }
  if (const auto entry = hosts_.find(record.credential_id());
      entry != hosts_.end() && !replace_sessions(entry->second, identity, {writer, address})) {
    return LoginStatus::kServiceUnavailable;
  }
  destroy_closed_peers();  // So that no request of a replaced session starts after one of this.
  if (session_count_ == kMaxSessionCount) return LoginStatus::kOutOfResources;

  const auto [entry, is_new] =
      hosts_.try_emplace(record.credential_id(), portal_.runtime,
                         Principal{record.name(), record.credential_id()}, address);
  Host& host = entry->second;
  if (host.sessions.size() == kMaxSessionCountPerHost) return LoginStatus::kOutOfResources;
  anonymous_connections_.remove_connection(peer_id);
  peer.session = std::make_unique<Session>(*peer.connection, identity, host, port_,
                                           [this, &host] { handle_logout(host); });
  ++session_count_;
  peer.session->set_volumes(host_view->volumes);
  if (is_new) {
    host.allows_multiple_addresses = record.allows_multiple_addresses();
    host.identity = std::move(writer);
    portal_.port.report_login(*this, record.credential_id());
    open_pool_session(host);
  }
  return LoginStatus::kSuccess;
}

bool Target::replace_sessions(Host& host, const SessionIdentity& identity,
                              const StockMachine& machine) {
  const std::string& address = machine.peer_address;
  if (address != host.peer_address && is_host_active(host) &&
      !portal_.port.must_yield_to_writer({host.identity, host.peer_address}, machine)) {
    const TimePoint now = portal_.runtime.get_time();
    std::erase_if(refusal_event_times_,
                  [now](const auto& entry) { return now - entry.second > kRefusalEventInterval; });
    if (refusal_event_times_.try_emplace(host.principal.credential_id, now).second) {
      portal_.logger.make_event_logger("writer").log_warning(
          "refused a second machine at {} with an IQN of host '{}', which is connected from {}; "
          "give each machine its own host, or see 'pairstore host set-iqn "
          "--allow-multiple-addresses'",
          address, host.principal.host_name, host.peer_address);
    }
    return false;
  }
  for (const Session* session : host.sessions) {
    const SessionIdentity& other = session->get_identity();
    if (address != host.peer_address ||
        (other.isid == identity.isid && other.initiator_name == identity.initiator_name)) {
      session->get_connection().close("the host has logged in again");
    }
  }
  return true;
}

void Target::open_pool_session(Host& host) {
  if (!portal_.port.is_serving()) return;
  host.pool_session = std::make_unique<PoolSession>(PoolSession::Options{
      .clock = portal_.runtime,
      .port = portal_.port,
      .principal = host.principal,
      .incarnation = portal_.runtime.generate_random(),
      .identity = host.identity,
      .peer_address = host.peer_address,
      .on_change =
          [&host] {
            for (Session* session : host.sessions) session->handle_pool_session_change();
          },
      .on_failure = [&host](const Error& error) { close_sessions(host, error.message); },
      .instance_name = kIscsiInstanceName});
  host.pool_session->open();
}

void Target::handle_logout(const Host& host) {
  if (!has_open_session(host)) {
    portal_.port.report_disconnect(*this, get_host_path(host));
  }
}

void Target::update_view() {
  portal_.port.deliver_events();
  apply_view();
}

void Target::apply_view() {
  if (peers_.empty()) return;  // Building a view takes time in proportion to the mappings.
  const std::shared_ptr<const AccessView>& view = portal_.port.get_access_view();
  if (view == view_) return;
  view_ = view;
  if (!view_) return;
  for (const auto& [credential_id, host] : hosts_) {
    for (Session* session : host.sessions) {
      const HostView* current = find_session_host(*view_, session->get_identity());
      if (current != nullptr && current->record.credential_id() == credential_id &&
          current->record.allows_multiple_addresses() == host.allows_multiple_addresses) {
        session->set_volumes(current->volumes);
      } else {
        session->get_connection().close("the host was removed, or its credential has changed");
        if (host.pool_session) {
          host.pool_session->cancel_requests(session->get_connection().get_account());
        }
      }
    }
  }
}

void Target::handle_tick() {
  update_view();
  port_.update_access_state();
  if (anonymous_connections_.add_tick(kTargetTickInterval)) {
    for (const uint64_t id : anonymous_connections_.select_expired()) {
      peers_.at(id).connection->close("authentication timeout");
    }
  }
  for (const auto& [credential_id, host] : hosts_) {
    for (Session* session : host.sessions) {
      session->get_connection().add_tick(kTargetTickInterval);
      session->handle_tick(kTargetTickInterval);
    }
    if (portal_.port.is_clone_of_writer(credential_id, host.identity, host.peer_address)) {
      close_sessions(host, "another machine with its IQN writes through the owner");
    }
    if (!host.pool_session || !is_host_active(host)) continue;
    host.pool_session->postpone_expiry();
    host.pool_session->confirm_partner_path();
  }
}

}  // namespace pairstore::iscsi
