#include "frontend/native/host_connections.h"

#include "frontend/native/peer_address.h"
#include "frontend/pool_port.h"
#include "protocol/host_rules.h"

namespace pairstore {
namespace {

// Frees the connection slots and buffers of hosts that have vanished or do not read.
constexpr int kSilentTimeoutsBeforeClose = 30;
// As many as a client sends.
constexpr int kKeepalivesPerHostTimeout = 4;
// A redirect, which has the addresses of one pool.
constexpr uint64_t kMaxLocationBytes = 8 * kKiB;

// Sets the length of a query, which hosts leave at 0, to the limit of its reply's size.
void set_query_length(HostRequest& request, ByteSpan payload) {
  if (request.opcode == HostOpcode::kQuery) {
    const auto query = parse_message<proto::Query>(payload);
    request.length = query && !query->has_first_name() ? kMaxFrameBodySize : kMaxTransferSize;
  } else if (request.opcode == HostOpcode::kMoveQuery) {
    const auto query = parse_message<proto::MoveQuery>(payload);
    request.length = query && query->has_locate_volume_id() && payload.size() <= kMaxLocationBytes
                         ? kMaxLocationBytes
                         : kMaxExtentListBytes;
  }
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

OutgoingFrame OutgoingFrame::make_reply(const HostRequest& request, const Result<ByteSpan>& result,
                                        Lsn committed_lsn) {
  return {.released_bytes = get_request_bytes(request),
          .kind = Kind::kReply,
          .reply = {.client_id = request.client_id,
                    .sequence_number = request.sequence_number,
                    .committed_lsn = committed_lsn,
                    .status = result ? ErrorCode::kOk : result.error().code},
          .body = result ? *result : view_as_bytes(result.error().message)};
}

HostConnections::HostConnections(Runtime& runtime, const Settings::Detection& settings,
                                 MemoryBudget& budget, Callbacks callbacks)
    : runtime_(runtime),
      settings_(settings),
      callbacks_(std::move(callbacks)),
      budget_(budget),
      tick_timer_(runtime.create_timer([this] { handle_tick(); })) {}

void HostConnections::add_relayed_connection(uint64_t connection_id,
                                             std::unique_ptr<Connection> connection) {
  add_host(connection_id, std::move(connection));
}

void HostConnections::resume_host(uint64_t connection_id, PortableHost portable) {
  budget_.add_request(portable.request_bytes);
  std::string peer_address = portable.connection.peer_host;
  auto connection = resume_connection(runtime_, std::move(portable.connection));
  if (!connection) {
    closed_unsettled_bytes_ += portable.unsettled_bytes;
    callbacks_.on_close(connection_id);
    return;
  }
  Host& host = add_host(connection_id, std::move(*connection));
  host.peer_address = std::move(peer_address);
  host.client_id = portable.client_id;
  host.request_bytes = portable.request_bytes;
  host.unsettled_bytes = portable.unsettled_bytes;
  host.account->add_request(portable.request_bytes);
  host.account->update_output();
}

std::optional<PortableHost> HostConnections::release_host(uint64_t connection_id) {
  const auto entry = hosts_.find(connection_id);
  if (entry == hosts_.end()) return std::nullopt;
  const Host& host = entry->second;
  const uint64_t output_bytes = host.connection->get_queued_bytes();
  std::optional<PortableConnection> connection = host.connection->release();
  if (!connection) {
    handle_close(connection_id);
    return std::nullopt;
  }
  PortableHost portable{
      .connection = std::move(*connection),
      .client_id = host.client_id,
      .request_bytes = host.request_bytes,
      .unsettled_bytes = host.unsettled_bytes,
      .charge = MemoryBudget::PortableCharge(budget_, host.request_bytes + output_bytes)};
  remove_host(connection_id);
  budget_.remove_request(portable.request_bytes);
  return portable;
}

HostConnections::Host& HostConnections::add_host(uint64_t connection_id,
                                                 std::unique_ptr<Connection> new_connection) {
  Host& host = hosts_[connection_id] = {.connection_id = connection_id,
                                        .connection = std::move(new_connection)};
  host_index_[connection_id] = &host;
  Connection& connection = *host.connection;
  host.account = std::make_unique<MemoryAccount>(
      budget_, MemoryAccount::Options{
                   .peer_host = connection.get_peer_host(),
                   .get_output_bytes = [&connection] { return connection.get_queued_bytes(); },
                   .on_grant = [&connection] { connection.set_reading_paused(false); },
                   .on_eviction =
                       [&connection](const Error& error) { connection.close_with_error(error); }});
  connection.set_callbacks({
      .on_frame = [this, &host](FrameType type, ByteSpan body) { handle_frame(host, type, body); },
      .on_close = [this, connection_id](const Error& /*error*/) { handle_close(connection_id); },
      .on_drain = [&host] { host.account->update_output(); },
      .admit_frame =
          [&host](const FrameHeader& header, ByteSpan body) {
            host.is_receiving_frame = body.size() < header.body_size;
            return host.account->try_reserve(get_frame_bytes(header, body));
          },
  });
  if (!tick_timer_->is_pending()) tick_timer_->start(settings_.heartbeat_interval);
  return host;
}

HostConnections::Host* HostConnections::find_host(uint64_t connection_id) {
  const auto entry = host_index_.find(connection_id);
  return entry == host_index_.end() ? nullptr : entry->second;
}

void HostConnections::remove_host(uint64_t connection_id) {
  host_index_.erase(connection_id);
  hosts_.erase(connection_id);
}

void HostConnections::handle_close(uint64_t connection_id) {
  closed_unsettled_bytes_ += find_host(connection_id)->unsettled_bytes;
  remove_host(connection_id);
  callbacks_.on_close(connection_id);
}

void HostConnections::close_connection(uint64_t connection_id, const Error& error) {
  if (const Host* host = find_host(connection_id)) host->connection->close_with_error(error);
}

void HostConnections::handle_frame(Host& host, FrameType type, ByteSpan body) {
  auto request = consume_struct<HostRequest>(body);
  if (type != FrameType::kHostRequest || !request) {
    host.connection->close_with_error(make_malformed_frame_error(type));
    return;
  }
  if (const Status status = validate_host_request(*request, body); !status) {
    host.connection->close_with_error(status.error());
    return;
  }
  if (request->client_id != 0) host.client_id = request->client_id;
  set_query_length(*request, body);
  if (request->opcode == HostOpcode::kKeepalive) {
    submit_request(host, *request,
                   host.peer_address ? view_as_bytes(*host.peer_address) : ByteSpan());
  } else if (request->opcode == HostOpcode::kOpenSession && host.peer_address) {
    const std::string message =
        std::string(view_as_text(body)) + encode_peer_address(*host.peer_address);
    submit_request(host, *request, view_as_bytes(message));
  } else {
    submit_request(host, *request, body);
  }
  host.account->release_reservation();
}

void HostConnections::submit_request(Host& host, const HostRequest& request,
                                     RequestPayload payload) {
  host.inactivity.record_activity();
  if (request.opcode == HostOpcode::kKeepalive) host.keepalive_age.record_activity();
  const uint64_t bytes = get_request_bytes(request);
  host.request_bytes += bytes;
  host.account->add_request(bytes);
  budget_.add_request(bytes);
  callbacks_.on_request({host.connection_id, request, std::move(payload)});
}

void HostConnections::send_frame(const OutgoingFrame& frame) {
  Host* host = find_host(frame.connection_id);
  uint64_t bytes = frame.released_bytes;
  if (frame.kind == OutgoingFrame::Kind::kSettlement) {
    uint64_t& unsettled_bytes = host != nullptr ? host->unsettled_bytes : closed_unsettled_bytes_;
    const uint64_t settled_bytes = std::min(bytes, unsettled_bytes);
    unsettled_bytes -= settled_bytes;
    bytes -= settled_bytes;
  }
  host != nullptr ? send_frame(*host, frame, bytes) : budget_.remove_request(bytes);
}

bool HostConnections::try_send_own_reply(const OutgoingFrame& frame) {
  Host* host = find_host(frame.connection_id);
  if (host == nullptr) return false;
  host->unsettled_bytes += frame.released_bytes;
  send_frame(*host, frame, frame.released_bytes);
  return true;
}

void HostConnections::send_frame(Host& host, const OutgoingFrame& frame, uint64_t released_bytes) {
  if (frame.kind == OutgoingFrame::Kind::kReply) {
    host.connection->send_frame(FrameType::kHostReply,
                                {view_struct_bytes(frame.reply), frame.body});
  } else if (frame.kind == OutgoingFrame::Kind::kAnnouncement) {
    host.connection->send_frame(FrameType::kOwnerAnnouncement, {frame.body});
  }
  PAIRSTORE_CHECK(released_bytes <= host.request_bytes);
  host.request_bytes -= released_bytes;
  host.account->remove_request(released_bytes);
  // Only now, because the reply's bytes have passed to the connection's output.
  budget_.remove_request(released_bytes);
}

void HostConnections::handle_tick() {
  const Duration interval = settings_.heartbeat_interval;
  std::vector<uint64_t> silent_ids;
  for (auto& [connection_id, host] : hosts_) {
    host.inactivity.add_tick(interval);
    host.keepalive_age.add_tick(interval);
    // The keepalives of a host that waits for admission, or sends a large frame on a slow link, are
    // unread, so submit them in its place.
    const bool is_delayed =
        std::exchange(host.is_receiving_frame, false) && host.inactivity.has_exceeded(interval);
    if ((is_delayed || host.account->is_waiting()) && host.connection->get_queued_bytes() == 0 &&
        host.keepalive_age.has_exceeded((settings_.host_timeout / kKeepalivesPerHostTimeout) -
                                        interval)) {
      submit_request(host, {.client_id = host.client_id, .opcode = HostOpcode::kKeepalive},
                     ByteSpan());
    }
    if (host.inactivity.has_exceeded(kSilentTimeoutsBeforeClose * settings_.host_timeout)) {
      silent_ids.push_back(connection_id);
    }
  }
  for (const uint64_t connection_id : silent_ids) handle_close(connection_id);
  if (!hosts_.empty()) tick_timer_->start(runtime_.get_tick_delay(interval));
}

}  // namespace pairstore
