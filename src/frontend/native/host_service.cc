#include "frontend/native/host_service.h"

#include "frontend/native/peer_address.h"
#include "pool/access/host_table.h"
#include "protocol/host_rules.h"

namespace pairstore {
namespace {

// Frees the connection slots and buffers of hosts that have vanished or do not read.
constexpr int kSilentTimeoutsBeforeClose = 30;

void send_reply_frame(Connection& connection, const HostRequest& request, Result<ByteSpan> result,
                      Lsn committed_lsn) {
  if (result && result->size() > kMaxFrameBodySize - sizeof(HostReply)) {
    result = make_error(ErrorCode::kLimitExceeded, "the reply has {} bytes, but a frame holds {}",
                        result->size(), kMaxFrameBodySize);
  }
  const HostReply reply{.client_id = request.client_id,
                        .sequence_number = request.sequence_number,
                        .committed_lsn = committed_lsn,
                        .status = result ? ErrorCode::kOk : result.error().code};
  connection.send_frame(
      FrameType::kHostReply,
      {view_struct_bytes(reply), result ? *result : view_as_bytes(result.error().message)});
}

// Sets the length of a query, which hosts leave at 0, to the limit of its reply's size.
void set_query_length(HostRequest& request, ByteSpan payload) {
  if (request.opcode != HostOpcode::kQuery) return;
  const auto query = parse_message<proto::Query>(payload);
  request.length = query && !query->has_first_name() ? kMaxFrameBodySize : kMaxTransferSize;
}

// Returns the memory to reserve for a frame, of which body has been received.
uint64_t get_frame_bytes(const FrameHeader& header, ByteSpan body) {
  auto request = body.size() == header.body_size ? consume_struct<HostRequest>(body) : std::nullopt;
  if (!request) return kRequestOverheadBytes + header.body_size;
  // An invalid length must close the connection, not make it wait.
  request->length =
      std::min(request->length,
               request->opcode == HostOpcode::kMapAllocation ? kMaxMapSize : kMaxTransferSize);
  set_query_length(*request, body);
  return get_request_bytes(*request);
}

}  // namespace

HostService::HostService(Clock& clock, const PoolLocator& pool, PoolPort& port)
    : port_(port),
      settings_(pool.get_settings().detection),
      relays_(clock, settings_, port.get_memory_budget()),
      tick_timer_(clock, settings_.heartbeat_interval, [this] { handle_tick(); }) {}

void HostService::add_connection(std::unique_ptr<Connection> connection, bool is_relayed,
                                 ConnectionSlot slot) {
  const uint64_t connection_id = ++last_connection_id_;
  const Principal principal = connection->get_principal();
  Host& host = hosts_[connection_id] = {
      .connection = std::move(connection),
      .slot = std::move(slot),
      .path = {.credential_id = principal.credential_id, .is_relayed = is_relayed}};
  if (!is_relayed) host.peer_address = host.connection->get_peer_host();
  open_account(host);
  open_channel(host);
  host.connection->set_callbacks({
      .on_frame = [this, &host](FrameType type, ByteSpan body) { handle_frame(host, type, body); },
      .on_close =
          [this, connection_id](const Error& /*error*/) { hosts_.erase(uint64_t{connection_id}); },
      .on_drain = [&host] { host.account->update_output(); },
      .admit_frame =
          [&host](const FrameHeader& header, ByteSpan body) {
            host.is_receiving_frame = body.size() < header.body_size;
            return host.account->try_reserve(get_frame_bytes(header, body));
          },
  });
  apply_credential_aliases(host);
  send_announcement(host);
}

void HostService::open_channel(Host& host) {
  const Principal principal{host.connection->get_principal().host_name, host.path.credential_id};
  host.channel = port_.open_channel(
      principal, HostKind::kNative,
      [&host](const HostRequest& request, const Result<ByteSpan>& result, Lsn committed_lsn) {
        send_reply_frame(*host.connection, request, result, committed_lsn);
        host.account->remove_request(get_request_bytes(request));
      });
}

// A connection keeps its identity until it closes, so no request fails in between. The client then
// reads its host file again, and resends them.
bool HostService::apply_credential_aliases(Host& host) {
  const Principal& principal = host.connection->get_principal();
  const HostTable* hosts = principal.is_administrator() ? nullptr : port_.find_hosts();
  if (hosts == nullptr) return true;
  host.host_table_change_count = hosts->get_change_count();
  const proto::HostRecord* record = hosts->find_by_name(principal.host_name);
  if (record == nullptr || !has_credential_aliases(*record)) return true;
  if (!is_credential_valid(*record, principal.credential_id)) {
    host.connection->close_with_error(
        make_error(ErrorCode::kPermissionDenied,
                   "credential {:016x} of host '{}' has been rotated; get the current host file "
                   "from 'pairstore host export'",
                   principal.credential_id, principal.host_name)
            .error());
    return false;
  }
  if (host.path.credential_id != record->credential_id()) {
    host.path.credential_id = record->credential_id();
    open_channel(host);
  }
  return true;
}

void HostService::handle_serving_start(const proto::OwnerAnnouncement& announcement) {
  for (auto& [connection_id, host] : hosts_) apply_credential_aliases(host);
  set_announcement(announcement);
}

void HostService::open_account(Host& host) {
  Connection& connection = *host.connection;
  host.account = std::make_unique<MemoryAccount>(
      port_.get_memory_budget(),
      MemoryAccount::Options{
          .peer_host = connection.get_peer_host(),
          .get_output_bytes = [&connection] { return connection.get_queued_bytes(); },
          .on_grant = [&connection] { connection.set_reading_paused(false); },
          .on_eviction =
              [&connection](const Error& error) { connection.close_with_error(error); }});
}

// A client names its session in the keepalives to both controllers.
std::vector<HostPath> HostService::list_paths() const {
  std::vector<HostPath> paths;
  for (const auto& [connection_id, host] : hosts_) {
    if (host.path.client_id != 0 && !host.inactivity.has_exceeded(settings_.host_timeout)) {
      paths.push_back(host.path);
    }
  }
  return paths;
}

void HostService::handle_offline_reason(const std::string& reason) {
  proto::OwnerAnnouncement announcement;
  announcement.set_offline_reason(reason);
  set_announcement(announcement);
}

void HostService::handle_frame(Host& host, FrameType type, ByteSpan body) {
  auto request = consume_struct<HostRequest>(body);
  if (type != FrameType::kHostRequest || !request) {
    host.connection->close_with_error(make_malformed_frame_error(type));
    return;
  }
  if (const Status status = validate_host_request(*request, body); !status) {
    host.connection->close_with_error(status.error());
    return;
  }
  // The pool cannot tell a host's credentials apart, so the end of an overlap must apply here.
  const HostTable* hosts = port_.find_hosts();
  if (hosts != nullptr && hosts->get_change_count() != host.host_table_change_count &&
      !apply_credential_aliases(host)) {
    return;
  }
  host.inactivity.record_activity();
  if (request->client_id != 0) host.path.client_id = request->client_id;
  if (host.path.volume_id == 0) host.path.volume_id = request->volume_id;

  set_query_length(*request, body);
  if (request->opcode != HostOpcode::kKeepalive)
    host.account->add_request(get_request_bytes(*request));
  if (request->opcode == HostOpcode::kKeepalive) {
    send_announcement(host);
    host.channel->submit_request(*request, view_as_bytes(host.peer_address));
  } else if (request->opcode == HostOpcode::kOpenSession && !host.path.is_relayed) {
    const std::string message =
        std::string(view_as_text(body)) + encode_peer_address(host.peer_address);
    host.channel->submit_request(*request, copy_bytes(view_as_bytes(message)));
  } else {
    host.channel->submit_request(*request, body);
  }
  host.account->release_reservation();
}

void HostService::set_announcement(const proto::OwnerAnnouncement& announcement) {
  std::string encoded = announcement.SerializeAsString();
  if (encoded == encoded_announcement_) return;
  encoded_announcement_ = std::move(encoded);
  for (auto& [connection_id, host] : hosts_) send_announcement(host);
}

void HostService::send_announcement(Host& host) const {
  host.connection->send_frame(FrameType::kOwnerAnnouncement,
                              {view_as_bytes(encoded_announcement_)});
  host.account->update_output();
}

void HostService::handle_tick() {
  for (auto& [connection_id, host] : hosts_) {
    apply_credential_aliases(host);
    host.inactivity.add_tick(settings_.heartbeat_interval);
    // The keepalives of a host that waits for admission, or sends a large frame on a slow link, are
    // unread, so answer them unprompted.
    const bool is_delayed = std::exchange(host.is_receiving_frame, false) &&
                            host.inactivity.has_exceeded(settings_.heartbeat_interval);
    if ((is_delayed || host.account->is_waiting()) && host.connection->get_queued_bytes() == 0) {
      host.inactivity.record_activity();
      send_announcement(host);
      host.channel->submit_request(
          {.client_id = host.path.client_id, .opcode = HostOpcode::kKeepalive}, ByteSpan());
    }
  }
  std::erase_if(hosts_, [this](const auto& entry) {
    return entry.second.inactivity.has_exceeded(kSilentTimeoutsBeforeClose *
                                                settings_.host_timeout);
  });
}

}  // namespace pairstore
