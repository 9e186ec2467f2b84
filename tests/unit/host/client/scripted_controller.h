#pragma once

#include <deque>
#include <list>
#include <map>

#include "protocol/endpoints.h"
#include "protocol/host.pb.h"
#include "protocol/host_protocol.h"

namespace pairstore {

// The host side of a controller, which announces and answers only what a test tells it to.
class ScriptedController {
 public:
  struct Request {
    HostRequest header;
    std::string payload;
    Service service;
    std::weak_ptr<Connection> connection;

    void send_reply(ErrorCode status = ErrorCode::kOk, std::string_view data = {},
                    Lsn committed_lsn = 0) const {
      const HostReply reply{header.client_id, header.sequence_number, committed_lsn, status};
      std::shared_ptr(connection)
          ->send_frame(FrameType::kHostReply, {view_struct_bytes(reply), view_as_bytes(data)});
    }

    void grant_session(ClientId client_id) const {
      proto::SessionGrant grant;
      grant.set_client_id(client_id);
      send_reply(ErrorCode::kOk, grant.SerializeAsString());
    }

    template <typename Message>
    [[nodiscard]] Message parse_payload() const {
      return parse_message<Message>(view_as_bytes(payload)).value();
    }
  };

  ScriptedController(Runtime& runtime, const Endpoint& endpoint)
      : listener_(listen_for_connections(runtime, runtime, endpoint,
                                         std::bind_front(&ScriptedController::add_host, this))
                      .value()) {}

  static proto::OwnerAnnouncement make_ownership(Epoch epoch, Lsn last_lsn = 0) {
    proto::OwnerAnnouncement announcement;
    announcement.set_is_owner(true);
    announcement.set_epoch(epoch);
    announcement.set_last_lsn(last_lsn);
    return announcement;
  }

  // Applies to the connections of one service, so a relay can speak for the partner.
  void set_announcement(const proto::OwnerAnnouncement& announcement,
                        Service service = Service::kHost) {
    announcements_[service] = announcement;
    for (const Host& host : hosts) send_announcement(host);
  }

  struct Host {
    Service service;
    std::shared_ptr<Connection> connection;
  };

  std::list<Host> hosts;
  std::deque<Request> requests;  // Received and not yet taken by the test, without keepalives.
  std::vector<ClientId> keepalive_client_ids;
  Callback<const Request&> on_request = [this](const Request& request) {
    requests.push_back(request);
  };
  bool is_silent = false;

 private:
  void add_host(Service service, std::unique_ptr<Connection> connection) {
    const auto host = hosts.insert(hosts.end(), {service, std::move(connection)});
    host->connection->set_callbacks(
        {.on_frame = [this, host](FrameType, ByteSpan body) { handle_request(*host, body); },
         .on_close = [this, host](const Error&) { hosts.erase(host); }});
    send_announcement(*host);
  }

  void handle_request(const Host& host, ByteSpan body) {
    const auto header = consume_struct<HostRequest>(body).value();
    if (header.opcode == HostOpcode::kKeepalive) {
      keepalive_client_ids.push_back(header.client_id);
      send_announcement(host);
    } else {
      on_request({header, std::string(view_as_text(body)), host.service, host.connection});
    }
  }

  void send_announcement(const Host& host) {
    if (is_silent) return;
    host.connection->send_message(FrameType::kOwnerAnnouncement, announcements_[host.service]);
  }

  std::map<Service, proto::OwnerAnnouncement> announcements_;
  std::unique_ptr<Listener> listener_;
};

// One pair on the machine "node", with a pool on each controller.
inline ClusterConfig make_pair_config() {
  PairConfig pair{.name = "pair"};
  pair.controllers = {ControllerConfig{.name = "a", .address = {"node", 100}},
                      ControllerConfig{.name = "b", .address = {"node", 200}}};
  pair.pools = {{.name = "pool-a", .home_owner_index = 0},
                {.name = "pool-b", .home_owner_index = 1}};
  return {.secret = "secret", .pairs = {pair}};
}

}  // namespace pairstore
