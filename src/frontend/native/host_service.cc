#include "frontend/native/host_service.h"

#include "base/test_hooks.h"
#include "pool/access/host_table.h"
#include "protocol/host_rules.h"

namespace pairstore {

HostService::HostService(Runtime& runtime, const PoolLocator& pool, PoolPort& port,
                         PoolThreads& threads)
    : port_(port),
      threads_(threads),
      settings_(pool.get_settings().detection),
      relays_(runtime, settings_, port.get_memory_budget()),
      tick_timer_(runtime, settings_.heartbeat_interval, [this] { handle_tick(); }) {
  Handler& handler = *this;
  for (ThreadContext& context : threads.get_contexts()) {
    groups_.emplace_back(runtime, context, settings_, handler);
  }
}

void HostService::add_connection(PortableConnection connection, ConnectionSlot slot) {
  Host& host = add_host(connection.principal, /*is_relayed=*/false, std::move(slot));
  host.placement.emplace(threads_.get_placer(),
                         std::bind_front(&HostService::try_move_host, this, std::ref(host)));
  place_host(host, host.placement->get_location(), {.connection = std::move(connection)});
  apply_credential_aliases(host);
  send_announcement(host);
}

void HostService::add_relayed_connection(std::unique_ptr<Connection> connection,
                                         ConnectionSlot slot) {
  Host& host = add_host(connection->get_principal(), /*is_relayed=*/true, std::move(slot));
  host.group = &get_group(std::nullopt);
  host.group->add_relayed_connection(host.connection_id, std::move(connection));
  apply_credential_aliases(host);
  send_announcement(host);
}

HostService::Host& HostService::add_host(const Principal& principal, bool is_relayed,
                                         ConnectionSlot slot) {
  auto new_host = std::make_unique<Host>();
  Host& host = *new_host;
  host.channel = port_.open_channel(principal, HostKind::kNative,
                                    std::bind_front(&send_reply, std::ref(host)));
  host.connection_id = host.channel->get_id();
  host.path = {.credential_id = principal.credential_id, .is_relayed = is_relayed};
  host.principal = principal;
  host.slot = std::move(slot);
  hosts_[host.connection_id] = std::move(new_host);
  host_index_[host.connection_id] = &host;
  return host;
}

void HostService::place_host(Host& host, ConnectionPlacer::Location location,
                             PortableHost portable) {
  host.group = &get_group(location);
  host.channel->set_thread_index(location);
  host.group->resume_host(host.connection_id, std::move(portable));
}

// A connection keeps its identity until it closes, so no request fails in between. The client then
// reads its host file again, and resends them.
void HostService::apply_credential_aliases(Host& host) {
  const Principal& principal = host.principal;
  const HostTable* hosts = port_.find_hosts();
  if (hosts == nullptr || host.state != State::kOpen) return;
  host.host_table_change_count = hosts->get_change_count();
  const proto::HostRecord* record =
      principal.is_administrator() ? nullptr : hosts->find_by_name(principal.host_name);
  if (record == nullptr || !has_credential_aliases(*record)) return;
  if (!is_credential_valid(*record, principal.credential_id)) {
    host.state = State::kRefused;
    host.channel->cancel_requests();
    if (!host.held_frames) close_refused_connection(host);
  } else if (host.path.credential_id != record->credential_id()) {
    host.path.credential_id = record->credential_id();
    host.channel->set_credential_id(record->credential_id());
  }
}

void HostService::close_refused_connection(const Host& host) {
  host.group->close_connection(
      host.connection_id,
      {ErrorCode::kPermissionDenied,
       fmt::format("credential {:016x} of host '{}' has been rotated; get the current host file "
                   "from 'pairstore host export'",
                   host.principal.credential_id, host.principal.host_name)});
}

void HostService::handle_request(IncomingRequest&& incoming) {
  Host& host = *host_index_.at(incoming.connection_id);
  const HostRequest& request = incoming.request;
  const uint64_t bytes = get_request_bytes(request);
  // The pool cannot tell a host's credentials apart, so the end of an overlap must apply here.
  const HostTable* hosts = port_.find_hosts();
  if (hosts != nullptr && hosts->get_change_count() != host.host_table_change_count) {
    apply_credential_aliases(host);
  }
  if (host.state != State::kOpen) {
    send_frame(host, {.released_bytes = bytes});
    return;
  }
  host.inactivity.record_activity();
  if (request.client_id != 0) host.path.client_id = request.client_id;
  if (host.path.volume_id == 0) host.path.volume_id = request.volume_id;

  if (request.opcode == HostOpcode::kKeepalive) {
    send_announcement(host, bytes);
  } else {
    host.unanswered_bytes += bytes;
    const bool is_transfer =
        request.opcode == HostOpcode::kRead || request.opcode == HostOpcode::kWrite;
    if (host.placement && is_transfer) host.placement->record_request(request.length);
  }
  host.channel->submit_request(request, std::move(incoming.payload));
}

void HostService::handle_close(uint64_t connection_id) {
  Host& host = *host_index_.at(connection_id);
  host.state = State::kClosed;
  host.slot.reset();
  host.channel->cancel_requests();
  send_held_frames(host);
}

bool HostService::try_move_host(Host& host, ConnectionPlacer::Location location) {
  if (host.state != State::kOpen || host.held_frames) return false;
  host.held_frames.emplace();
  host.next_location = location;
  host.group->release_host(host.connection_id);
  return true;
}

void HostService::handle_release(uint64_t connection_id, PortableHost portable) {
  Host& host = *host_index_.at(connection_id);
  place_host(host, host.next_location, std::move(portable));
  send_held_frames(host);
  if (host.state == State::kRefused) close_refused_connection(host);
}

void HostService::send_reply(Host& host, const HostRequest& request, const Result<ByteSpan>& result,
                             Lsn committed_lsn) {
  if (result && result->size() > kMaxFrameBodySize - sizeof(HostReply)) {
    send_reply(host, request,
               make_error(ErrorCode::kLimitExceeded, "the reply has {} bytes, but a frame holds {}",
                          result->size(), kMaxFrameBodySize),
               committed_lsn);
    return;
  }
  OutgoingFrame frame = OutgoingFrame::make_reply(request, result, committed_lsn);
  host.unanswered_bytes -= frame.released_bytes;
  // Cancellations must not reach the client of a refused connection, which resends those requests.
  if (host.state != State::kOpen) frame = {.released_bytes = frame.released_bytes};
  send_frame(host, std::move(frame));
}

void HostService::record_thread_reply(uint64_t channel_id, const HostRequest& request) {
  Host& host = *host_index_.at(channel_id);
  const uint64_t bytes = get_request_bytes(request);
  host.unanswered_bytes -= bytes;
  host.unsettled_bytes += bytes;
}

void HostService::handle_stray_reply(Epoch epoch, OutgoingFrame&& frame) {
  const auto entry = host_index_.find(frame.connection_id);
  // Otherwise a settlement has released its request.
  if (entry == host_index_.end() || !threads_.is_published_epoch(epoch)) return;
  entry->second->unsettled_bytes -= frame.released_bytes;
  send_frame(*entry->second, std::move(frame));
}

void HostService::send_announcement(Host& host, uint64_t released_bytes) const {
  if (host.state != State::kOpen) return;
  send_frame(host, {.released_bytes = released_bytes,
                    .kind = OutgoingFrame::Kind::kAnnouncement,
                    .body = view_as_bytes(*encoded_announcement_),
                    .body_owner = encoded_announcement_});
}

void HostService::settle_requests(Host& host) {
  const uint64_t bytes =
      std::exchange(host.unanswered_bytes, 0) + std::exchange(host.unsettled_bytes, 0);
  if (bytes > 0)
    send_frame(host, {.released_bytes = bytes, .kind = OutgoingFrame::Kind::kSettlement});
}

void HostService::send_frame(Host& host, OutgoingFrame&& frame) {
  frame.connection_id = host.connection_id;
  if (!host.held_frames) {
    host.group->send_frame(std::move(frame));
    return;
  }
  record_probe("front_end.frame_held_for_move");
  frame.retain_body();
  host.held_frames->push_back(std::move(frame));
}

void HostService::send_held_frames(Host& host) {
  auto frames = std::exchange(host.held_frames, std::nullopt);
  if (!frames) return;
  for (OutgoingFrame& frame : *frames) host.group->send_frame(std::move(frame));
}

// A client names its session in the keepalives to both controllers.
std::vector<HostPath> HostService::list_paths() const {
  std::vector<HostPath> paths;
  for (const auto& [connection_id, host] : hosts_) {
    if (host->state != State::kClosed && host->path.client_id != 0 &&
        !host->inactivity.has_exceeded(settings_.host_timeout)) {
      paths.push_back(host->path);
    }
  }
  return paths;
}

void HostService::handle_serving_start(const proto::OwnerAnnouncement& announcement) {
  threads_.publish_write_parameters();
  for (auto& [connection_id, host] : hosts_) apply_credential_aliases(*host);
  set_announcement(announcement);
}

void HostService::handle_serving_stop(bool /*is_handover*/) {
  threads_.publish_write_parameters();
  for (auto& [connection_id, host] : hosts_) settle_requests(*host);
  set_announcement({});
}

void HostService::handle_offline_reason(const std::string& reason) {
  proto::OwnerAnnouncement announcement;
  announcement.set_offline_reason(reason);
  set_announcement(announcement);
}

void HostService::set_announcement(const proto::OwnerAnnouncement& announcement) {
  std::string encoded = announcement.SerializeAsString();
  if (encoded == *encoded_announcement_) return;
  encoded_announcement_ = std::make_shared<std::string>(std::move(encoded));
  for (auto& [connection_id, host] : hosts_) send_announcement(*host);
}

void HostService::handle_tick() {
  for (auto entry = hosts_.begin(); entry != hosts_.end();) {
    Host& host = *entry->second;
    if (host.state == State::kClosed && host.unanswered_bytes == 0) {
      settle_requests(host);
      host_index_.erase(entry->first);
      entry = hosts_.erase(entry);
      continue;
    }
    apply_credential_aliases(host);
    host.inactivity.add_tick(settings_.heartbeat_interval);
    ++entry;
  }
}

}  // namespace pairstore
