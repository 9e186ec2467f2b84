#include "host/client/owner_channel.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "config/config_file.h"
#include "config/units.h"
#include "protocol/endpoints.h"

namespace pairstore {
namespace {

constexpr int kTicksPerHostTimeout = 4;
constexpr Duration kMinReconnectDelay = std::chrono::milliseconds(2);
constexpr Duration kMaxReconnectDelay = std::chrono::milliseconds(250);
// Multiples of detection.host_timeout.
constexpr int kStableConnectionTimeouts = 4;
constexpr int kMaxAvoidanceExponent = 4;

}  // namespace

OwnerChannel::OwnerChannel(Runtime& runtime, const PoolLocator& pool, Callbacks callbacks)
    : runtime_(runtime),
      pool_(pool),
      callbacks_(std::move(callbacks)),
      host_timeout_(pool.get_settings().detection.host_timeout),
      read_connections_(runtime, make_read_callbacks()),
      tick_timer_(runtime, host_timeout_ / kTicksPerHostTimeout, [this] { handle_tick(); }) {
  for (Path& path : paths_) {
    path.reconnect_timer = runtime.create_timer([this, &path] { reconnect_path(path); });
  }
  for (size_t index = 0; index < kControllerCount; ++index) {
    paths_[index].controller_index = index;
    connect_path(paths_[index], index, Service::kHost);
  }
}

ReadConnections::Callbacks OwnerChannel::make_read_callbacks() {
  return {.open_connection = [this]() -> std::unique_ptr<Connection> {
            // A session belongs to the credential of its connection.
            if (is_relayed() || owner_path_->credential_id != principal_.credential_id) {
              return nullptr;
            }
            return connect_to_controller(get_owner_index(), Service::kHost);
          },
          .is_current_owner =
              [this](const proto::OwnerAnnouncement& announcement) {
                return announcement.is_owner() && announcement.epoch() == epoch_ &&
                       announcement.pool_uuid() == pool_uuid_;
              },
          .on_reply = std::bind_front(&OwnerChannel::handle_reply, this),
          .on_failure = [this] { callbacks_.on_read_connection_failure(); }};
}

bool OwnerChannel::send_request(const HostRequest& request, ByteSpan payload) {
  if (request.opcode == HostOpcode::kRead && read_connections_.try_send_read(request)) return true;
  owner_path_->connection->send_frame(FrameType::kHostRequest,
                                      {view_struct_bytes(request), payload});
  return false;
}

// A controller counts a path only once it knows its client ID, and planned operations wait for
// that.
void OwnerChannel::set_keepalive_client_id(ClientId client_id) {
  if (std::exchange(keepalive_client_id_, client_id) == client_id || client_id == 0) return;
  for (const Path& path : paths_) {
    if (path.connection && path.announcement) send_keepalive(path);
  }
}

void OwnerChannel::send_keepalive(const Path& path) const {
  const HostRequest keepalive{.client_id = keepalive_client_id_, .opcode = HostOpcode::kKeepalive};
  path.connection->send_frame(FrameType::kHostRequest, {view_struct_bytes(keepalive)});
}

void OwnerChannel::reject_reply(Error error) {
  owner_path_->connection->close_with_error(std::move(error));
}

void OwnerChannel::close() {
  is_closed_ = true;
  owner_path_ = nullptr;
  read_connections_.close_connections();
  for (Path& path : paths_) {
    path.connection.reset();
    path.reconnect_timer->cancel();
  }
}

bool OwnerChannel::is_pool_offline() const {
  const auto has_offline_reason = [](const Path& path) {
    return path.announcement && !path.announcement->offline_reason().empty();
  };
  return !has_owner() &&
         (std::ranges::any_of(paths_, has_offline_reason) || (paths_[0].error && paths_[1].error));
}

std::string OwnerChannel::describe_stall() const {
  if (owner_path_) {
    return fmt::format("its owner {} has not answered", get_controller_name(*owner_path_));
  }
  for (const Path& path : paths_) {
    if (path.announcement && !path.announcement->offline_reason().empty()) {
      return fmt::format("it is offline: {}", path.announcement->offline_reason());
    }
  }
  const auto describe_path = [this](const Path& path) {
    const std::string& name = get_controller_name(path);
    if (path.announcement) return fmt::format("{} is not its owner", name);
    if (path.error) return fmt::format("{} is unreachable ({})", name, path.error->message);
    return fmt::format("{} has not completed the handshake", name);
  };
  return fmt::format("{} and {}", describe_path(paths_[0]), describe_path(paths_[1]));
}

std::unique_ptr<Connection> OwnerChannel::connect_to_controller(size_t index, Service service) {
  Endpoint endpoint = get_controller_endpoint(pool_, index);
  endpoint.principal = principal_;
  endpoint.secret = secret_;
  return open_connection(runtime_, runtime_, endpoint, service);
}

void OwnerChannel::connect_path(Path& path, size_t first_hop_index, Service service) {
  path.credential_id = principal_.credential_id;
  path.connection = connect_to_controller(first_hop_index, service);
  path.connection->set_callbacks(
      {.on_frame = [this, &path](FrameType type, ByteSpan body) { handle_frame(path, type, body); },
       .on_close = [this, &path](const Error& error) { handle_close(path, error); },
       // On a slow link, one large reply can take longer than detection.host_timeout.
       .admit_frame =
           [&path](const FrameHeader& /*header*/, ByteSpan /*received_body*/) {
             path.connection_inactivity.record_activity();
             path.path_inactivity.record_activity();
             return true;
           }});
  path.connect_time = runtime_.get_time();
  path.connection_inactivity.record_activity();
}

void OwnerChannel::reconnect_path(Path& path) {
  const Path& relay = paths_[kRelayPathIndex];
  if (&path == &relay) {
    update_relay();
  } else if (relay.connection && relay.controller_index == path.controller_index &&
             runtime_.get_time() < path.avoidance_end_time) {
    path.reconnect_timer->start(kMaxReconnectDelay);
  } else {
    connect_path(path, path.controller_index, Service::kHost);
  }
}

void OwnerChannel::handle_frame(Path& path, FrameType type, ByteSpan body) {
  if (type == FrameType::kHostReply) {
    if (const auto reply = consume_struct<HostReply>(body)) {
      // A request that was sent on another path is resent to the owner, which answers it too.
      if (&path == owner_path_) handle_reply(*reply, body);
      return;
    }
  } else if (type == FrameType::kOwnerAnnouncement) {
    if (auto announcement = parse_message<proto::OwnerAnnouncement>(body)) {
      handle_announcement(path, std::move(*announcement));
      return;
    }
  }
  path.connection->close_with_error(
      {ErrorCode::kProtocolError, fmt::format("frame of type {} and {} bytes is invalid for a host",
                                              std::to_underlying(type), body.size())});
}

void OwnerChannel::handle_reply(const HostReply& reply, ByteSpan payload) {
  committed_lsn_ = std::max(committed_lsn_, reply.committed_lsn);
  callbacks_.on_reply(reply, payload);
}

void OwnerChannel::handle_announcement(Path& path, proto::OwnerAnnouncement announcement) {
  // A recreated pool repeats the epochs, LSNs and volume IDs of its predecessor.
  if (pool_uuid_.empty()) pool_uuid_ = announcement.pool_uuid();
  if (!announcement.pool_uuid().empty() && announcement.pool_uuid() != pool_uuid_) {
    report_failure({ErrorCode::kDataLoss,
                    fmt::format("pool {} has been replaced by another pool of that name; attach "
                                "the volumes again",
                                pool_.get_pool().name)});
    return;
  }
  const bool is_new_epoch = announcement.is_owner() && announcement.epoch() > epoch_;
  if (is_new_epoch) {
    if (const Status status = check_new_epoch(announcement); !status) {
      record_probe("client.data_loss");
      report_failure(status.error());
      return;
    }
    epoch_ = announcement.epoch();
    data_generation_ = announcement.data_generation();
  }
  has_ever_connected_ = true;
  if (!path.announcement && keepalive_client_id_ != 0) send_keepalive(path);
  path.announcement = std::move(announcement);
  path.error.reset();
  path.is_refused = false;
  path.reconnect_delay = Duration::zero();
  select_owner_path(is_new_epoch);
}

Status OwnerChannel::check_new_epoch(const proto::OwnerAnnouncement& announcement) const {
  if (epoch_ != 0 && announcement.data_generation() != data_generation_) {
    return make_error(ErrorCode::kDataLoss,
                      "an operator has accepted data loss in pool {}; check the data on its "
                      "volumes and attach them again",
                      pool_.get_pool().name);
  }
  if (announcement.last_lsn() < committed_lsn_) {
    return make_error(ErrorCode::kDataLoss,
                      "pool {} ends at LSN {} in epoch {} but had committed LSN {}; check the data "
                      "on its volumes and attach them again",
                      pool_.get_pool().name, announcement.last_lsn(), announcement.epoch(),
                      committed_lsn_);
  }
  return {};
}

void OwnerChannel::handle_close(Path& path, const Error& error) {
  if (error.code == ErrorCode::kPermissionDenied) {
    const ClusterConfig current = reload_host_credential(*pool_.cluster);
    principal_ = current.principal;
    secret_ = current.secret;
  }
  path.is_refused =
      !path.announcement && !error.is_retryable() && path.credential_id == principal_.credential_id;
  path.error = error;
  path.connection.reset();
  path.announcement.reset();
  path.reconnect_delay =
      std::clamp(2 * path.reconnect_delay, kMinReconnectDelay, kMaxReconnectDelay);
  // The jitter spreads the handshakes of many hosts at a restarted controller.
  const Duration half_delay = path.reconnect_delay / 2;
  path.reconnect_timer->start(half_delay +
                              Duration(runtime_.generate_random() % half_delay.count()));
  if (const Status status = check_handshakes(); !status) {
    report_failure(status.error());
    return;
  }
  select_owner_path(/*is_new_epoch=*/false);
}

// One refusal is not conclusive, because one misconfigured controller must not fail the hosts of
// its partner. It is enough only for a new client that cannot reach the partner either.
Status OwnerChannel::check_handshakes() const {
  for (size_t index = 0; index < kControllerCount; ++index) {
    const Path& path = paths_[index];
    const Path& partner_path = paths_[1 - index];
    if (path.is_refused &&
        (partner_path.is_refused || (partner_path.error && !has_ever_connected_))) {
      return make_error(path.error->code, "cannot connect to {}: {}", get_controller_name(path),
                        path.error->message);
    }
  }
  return {};
}

void OwnerChannel::handle_tick() {
  const Duration interval = host_timeout_ / kTicksPerHostTimeout;
  for (Path& path : paths_) {
    path.path_inactivity.add_tick(interval);
    path.connection_inactivity.add_tick(interval);
    if (!path.connection) continue;
    if (path.connection_inactivity.has_exceeded(host_timeout_)) {
      if (&path == owner_path_) record_owner_timeout(path);
      handle_close(path, {ErrorCode::kTimeout,
                          fmt::format("no answer for {}", format_duration(host_timeout_))});
    } else if (path.announcement) {
      send_keepalive(path);
    }
  }
  read_connections_.handle_tick(interval, host_timeout_);
  if (!is_closed_) update_relay();
}

// A path that drops only large packets completes each handshake, and then times out again. From
// the second timeout on, the relay replaces it for a time that doubles.
void OwnerChannel::record_owner_timeout(Path& path) const {
  const TimePoint now = runtime_.get_time();
  if (now - path.connect_time > kStableConnectionTimeouts * host_timeout_) path.timeout_count = 0;
  if (++path.timeout_count < 2) return;
  path.avoidance_end_time =
      now + (1 << std::min(path.timeout_count, kMaxAvoidanceExponent)) * host_timeout_;
}

void OwnerChannel::select_owner_path(bool is_new_epoch) {
  auto* const found = std::ranges::find_if(paths_, [this](const Path& path) {
    return path.announcement && path.announcement->is_owner() &&
           path.announcement->epoch() == epoch_;
  });
  const Path* previous_path = std::exchange(owner_path_, found == paths_.end() ? nullptr : found);
  update_relay();
  if (is_new_epoch || owner_path_ != previous_path) read_connections_.close_connections();
  if (owner_path_ && (is_new_epoch || owner_path_ != previous_path)) {
    if (is_relayed()) record_probe("client.relayed");
    callbacks_.on_new_owner();
  } else if (!owner_path_ && previous_path) {
    // The partner is about to serve. If it has just restarted, the backoff would extend the pause.
    Path& partner_path = paths_[1 - previous_path->controller_index];
    if (!partner_path.connection) partner_path.reconnect_timer->start(Duration::zero());
  }
}

void OwnerChannel::update_relay() {
  Path& relay = paths_[kRelayPathIndex];
  if (is_relayed()) return;
  if (owner_path_ || paths_[relay.controller_index].announcement) {
    relay.connection.reset();
    relay.announcement.reset();
  }
  if (owner_path_ || relay.connection || relay.reconnect_timer->is_pending()) return;
  for (size_t index = 0; index < kControllerCount; ++index) {
    const Path& path = paths_[index];
    const bool is_cut_off = !path.announcement && path.path_inactivity.has_exceeded(host_timeout_);
    if (is_cut_off && paths_[1 - index].announcement) {
      relay.controller_index = index;
      connect_path(relay, 1 - index, Service::kRelay);
    }
  }
}

void OwnerChannel::report_failure(const Error& error) {
  close();
  callbacks_.on_failure(error);
}

const std::string& OwnerChannel::get_controller_name(const Path& path) const {
  return pool_.get_pair().controllers[path.controller_index].name;
}

}  // namespace pairstore
