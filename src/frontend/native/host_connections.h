#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "config/settings.h"
#include "frontend/memory_budget.h"
#include "frontend/thread_link.h"
#include "pool/requests/request_payload.h"
#include "protocol/connection.h"

namespace pairstore {

// A valid request. Its get_request_bytes() stay charged until an OutgoingFrame releases them.
struct IncomingRequest {
  uint64_t connection_id;
  HostRequest request;
  RequestPayload payload;
};

struct OutgoingFrame {
  enum class Kind : uint8_t {
    kNone,
    kReply,
    kAnnouncement,
    // No frame. released_bytes include all that try_send_own_reply() has released since the last
    // settlement, so the loop needs no message for each of those replies.
    kSettlement,
  };

  static OutgoingFrame make_reply(const HostRequest& request, const Result<ByteSpan>& result,
                                  Lsn committed_lsn);

  // Makes body independent of the caller's buffer.
  void retain_body() {
    if (!body_owner) body_owner = retain_bytes(body);
  }

  uint64_t connection_id = 0;
  uint64_t released_bytes = 0;  // Also if the connection has ended.
  Kind kind = Kind::kNone;
  HostReply reply{};  // Precedes the body of a kReply.
  ByteSpan body;
  std::shared_ptr<const void> body_owner;  // Null if body is borrowed.
};

// A host's connection on its way to a HostConnections.
struct PortableHost {
  PortableConnection connection;
  ClientId client_id = 0;
  uint64_t request_bytes = 0;  // Of its unanswered requests.
  uint64_t unsettled_bytes = 0;
  std::optional<MemoryBudget::PortableCharge> charge;
};

// The native connections of one pool on one thread: their sockets, TLS, frames and memory. It does
// not read a request until the memory budget has room for it and its reply. It uses no state of the
// pool, and only that thread may use it.
class HostConnections {
 public:
  struct Callbacks {
    // The payload is borrowed.
    Callback<IncomingRequest&&> on_request;
    // No request of the connection follows.
    Callback<uint64_t /*connection_id*/> on_close;
  };

  HostConnections(Runtime& runtime, const Settings::Detection& settings, MemoryBudget& budget,
                  Callbacks callbacks);

  // For a connection of this thread, on which the partner relays a host.
  void add_relayed_connection(uint64_t connection_id, std::unique_ptr<Connection> connection);
  void resume_host(uint64_t connection_id, PortableHost portable);
  // Returns nullopt if the connection has ended, possibly inside this call. Not from a callback.
  std::optional<PortableHost> release_host(uint64_t connection_id);

  void send_frame(const OutgoingFrame& frame);
  // For a reply that has not passed through the loop. Returns false if the connection is not here.
  [[nodiscard]] bool try_send_own_reply(const OutgoingFrame& frame);
  void close_connection(uint64_t connection_id, const Error& error);

 private:
  struct Host {
    uint64_t connection_id = 0;
    std::unique_ptr<Connection> connection;
    std::unique_ptr<MemoryAccount> account;
    std::optional<std::string> peer_address;  // Absent if the partner relays the connection.
    ClientId client_id = 0;                   // Of the last request that had one.
    uint64_t request_bytes = 0;
    uint64_t unsettled_bytes = 0;  // See OutgoingFrame::Kind::kSettlement.
    InactivityTimer inactivity;
    InactivityTimer keepalive_age;
    bool is_receiving_frame = false;  // The last input was part of one, and followed the last tick.
  };

  Host& add_host(uint64_t connection_id, std::unique_ptr<Connection> connection);
  Host* find_host(uint64_t connection_id);
  void send_frame(Host& host, const OutgoingFrame& frame, uint64_t released_bytes);
  void remove_host(uint64_t connection_id);
  void handle_close(uint64_t connection_id);
  void handle_frame(Host& host, FrameType type, ByteSpan body);
  void submit_request(Host& host, const HostRequest& request, RequestPayload payload);
  void handle_tick();

  Runtime& runtime_;
  const Settings::Detection& settings_;
  Callbacks callbacks_;
  MemoryBudget& budget_;
  std::map<uint64_t, Host> hosts_;  // By connection ID.
  absl::flat_hash_map<uint64_t, Host*> host_index_;
  uint64_t closed_unsettled_bytes_ = 0;  // Of the connections that have ended here.
  std::unique_ptr<Timer> tick_timer_;    // Pending while there are hosts.
};

}  // namespace pairstore
