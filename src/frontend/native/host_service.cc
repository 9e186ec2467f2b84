#include "frontend/native/host_service.h"

#include "frontend/refusal_audit.h"

namespace pairstore {
namespace {

// Frees the connection slots and buffers of hosts that have vanished or do not read.
constexpr int kSilentTimeoutsBeforeClose = 30;

void send_reply_frame(Connection& connection, const HostRequest& request,
                      const Result<ByteSpan>& result, Lsn committed_lsn) {
  const HostReply reply{.client_id = request.client_id,
                        .sequence_number = request.sequence_number,
                        .committed_lsn = committed_lsn,
                        .status = result ? ErrorCode::kOk : result.error().code};
  connection.send_frame(
      FrameType::kHostReply,
      {view_struct_bytes(reply), result ? *result : view_as_bytes(result.error().message)});
}

}  // namespace

HostService::HostService(Clock& clock, const PoolLocator& pool)
    : clock_(clock),
      pool_name_(pool.get_pool().name),
      settings_(pool.get_settings().detection),
      relays_(clock, settings_),
      tick_timer_(clock, settings_.heartbeat_interval, [this] { handle_tick(); }) {}

void HostService::add_connection(std::unique_ptr<Connection> connection, bool is_relayed,
                                 ConnectionSlot slot) {
  const uint64_t connection_id = ++last_connection_id_;
  Host& host = hosts_[connection_id] = {
      .connection = std::move(connection), .slot = std::move(slot), .is_relayed = is_relayed};
  host.connection->set_callbacks({
      .on_frame = [this, connection_id, &host](
                      FrameType type,
                      ByteSpan body) { handle_frame(connection_id, host, type, body); },
      .on_close =
          [this, connection_id](const Error& /*error*/) { hosts_.erase(uint64_t{connection_id}); },
      .on_drain = [this, &host] { update_flow_control(host); },
  });
  send_announcement(host);
}

void HostService::start_serving(PoolServer& server, const proto::OwnerAnnouncement& announcement) {
  server_ = &server;
  set_announcement(announcement);
}

void HostService::stop_serving(bool /*is_handover*/) {
  server_ = nullptr;
  flow_control_ = {};
  for (auto& [connection_id, host] : hosts_) {
    host.held_bytes = 0;
    update_flow_control(host);
  }
  set_announcement({});
}

void HostService::set_offline_reason(const std::string& reason) {
  proto::OwnerAnnouncement announcement;
  announcement.set_offline_reason(reason);
  set_announcement(announcement);
}

void HostService::send_reply(const RequestContext& context, const Result<ByteSpan>& result,
                             Lsn committed_lsn) {
  flow_control_.remove_request(context.request);
  const auto entry = hosts_.find(context.connection_id);
  if (entry == hosts_.end()) return;
  Host& host = entry->second;
  host.held_bytes -= FlowControl::get_held_bytes(context.request);
  if (!result) {
    audit_refusal(pool_name_, host.connection->get_principal(), context.request, result.error());
  }
  send_reply_frame(*host.connection, context.request, result, committed_lsn);
  update_flow_control(host);
}

void HostService::handle_frame(uint64_t connection_id, Host& host, FrameType type, ByteSpan body) {
  const auto request = consume_struct<HostRequest>(body);
  if (type != FrameType::kHostRequest || !request) {
    host.connection->close_with_error(make_malformed_frame_error(type));
    return;
  }
  if (const Status status = PoolServer::validate_request(*request, body); !status) {
    host.connection->close_with_error(status.error());
    return;
  }
  host.inactivity.record_activity();

  if (request->opcode == HostOpcode::kKeepalive) {
    send_announcement(host);
  } else if (server_ == nullptr) {
    send_reply_frame(*host.connection, *request,
                     make_error(ErrorCode::kNotOwner, "this controller does not serve the pool"),
                     0);
  } else {
    host.held_bytes += FlowControl::get_held_bytes(*request);
    flow_control_.add_request(*request);
  }
  if (server_ != nullptr) {
    server_->handle_request({.connection_id = connection_id,
                             .request = *request,
                             .arrival_time = clock_.get_wake_time(),
                             .credential_id = host.connection->get_principal().credential_id},
                            body);
  }
  update_flow_control(host);
}

void HostService::update_flow_control(Host& host) const {
  const bool is_over_limit =
      flow_control_.is_over_limit(host.held_bytes + host.connection->get_queued_bytes());
  if (is_over_limit == host.is_paused) return;
  host.is_paused = is_over_limit;
  host.connection->set_reading_paused(is_over_limit);
}

void HostService::set_announcement(const proto::OwnerAnnouncement& announcement) {
  std::string encoded = announcement.SerializeAsString();
  if (encoded == encoded_announcement_) return;
  encoded_announcement_ = std::move(encoded);
  for (const auto& [connection_id, host] : hosts_) send_announcement(host);
}

void HostService::send_announcement(const Host& host) const {
  host.connection->send_frame(FrameType::kOwnerAnnouncement,
                              {view_as_bytes(encoded_announcement_)});
}

void HostService::handle_tick() {
  host_count_ = 0;
  for (auto& [connection_id, host] : hosts_) {
    host.inactivity.add_tick(settings_.heartbeat_interval);
    // The keepalives of a host that waits for admission are unread, so answer them unprompted.
    if (host.is_paused && host.connection->get_queued_bytes() == 0) {
      host.inactivity.record_activity();
      send_announcement(host);
    }
    if (!host.is_relayed && !host.inactivity.has_exceeded(settings_.host_timeout)) ++host_count_;
  }
  std::erase_if(hosts_, [this](const auto& entry) {
    return entry.second.inactivity.has_exceeded(kSilentTimeoutsBeforeClose *
                                                settings_.host_timeout);
  });
}

}  // namespace pairstore
