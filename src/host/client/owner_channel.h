#pragma once

#include <array>
#include <memory>
#include <optional>
#include <string>

#include "config/cluster_config.h"
#include "host/client/read_connections.h"
#include "protocol/connection.h"
#include "protocol/host.pb.h"
#include "protocol/host_protocol.h"
#include "runtime/periodic_timer.h"

namespace pairstore {

// Keeps connections to both controllers of a pool, and a relay connection where necessary, and
// exchanges frames with whichever has announced ownership under the highest epoch.
class OwnerChannel {
 public:
  // Called from the event loop. None may destroy the OwnerChannel.
  struct Callbacks {
    // There is a new owner, epoch or connection. Earlier requests may never be answered.
    Callback<> on_new_owner;
    Callback<const HostReply&, ByteSpan /*payload*/> on_reply;
    // The reads for which send_request() has returned true may never be answered.
    Callback<> on_read_connection_failure;
    // The failure is permanent, and the channel has closed.
    Callback<const Error&> on_failure;
  };

  OwnerChannel(Runtime& runtime, const PoolLocator& pool, Callbacks callbacks);

  // The credential of the connection to the owner, or without one, that of the next connection.
  [[nodiscard]] CredentialId get_credential_id() const {
    return owner_path_ == nullptr ? principal_.credential_id : owner_path_->credential_id;
  }
  [[nodiscard]] bool has_owner() const { return owner_path_ != nullptr; }
  // The next three require has_owner().
  [[nodiscard]] size_t get_owner_index() const { return owner_path_->controller_index; }
  [[nodiscard]] const proto::OwnerAnnouncement& get_owner_announcement() const {
    return *owner_path_->announcement;
  }
  // Returns true if it is a read that has taken one of the ReadConnections.
  bool send_request(const HostRequest& request, ByteSpan payload);
  // Replaces the connection to the owner, which has sent an invalid reply.
  void reject_reply(Error error);
  void set_keepalive_client_id(ClientId client_id);
  // Closes every connection. No callback follows.
  void close();

  // Returns the latest on the direct connection to a controller, or null without a connection.
  [[nodiscard]] const proto::OwnerAnnouncement* find_announcement(size_t controller_index) const {
    const auto& announcement = paths_[controller_index].announcement;
    return announcement ? &*announcement : nullptr;
  }
  [[nodiscard]] Epoch get_epoch() const { return epoch_; }
  [[nodiscard]] bool is_relayed() const { return owner_path_ == &paths_[kRelayPathIndex]; }
  // True if no owner is known, and a controller says why or no controller can be reached.
  [[nodiscard]] bool is_pool_offline() const;
  // Returns the likely reason why requests are not being answered.
  [[nodiscard]] std::string describe_stall() const;

 private:
  // paths_ holds the direct path to each controller, followed by the relay.
  static constexpr size_t kRelayPathIndex = kControllerCount;

  struct Path {
    size_t controller_index = 0;  // Of the controller that answers on this path.
    std::unique_ptr<Connection> connection;
    std::optional<proto::OwnerAnnouncement> announcement;  // The latest on this connection.
    std::optional<Error> error;  // Why the last connection ended, until the next announcement.
    bool is_refused = false;     // The last handshake failed because of the secret or the version.
    CredentialId credential_id = kAdministratorCredentialId;  // Of the last connection.
    InactivityTimer connection_inactivity;
    InactivityTimer path_inactivity;  // Continues across connections.
    Duration reconnect_delay{};
    std::unique_ptr<Timer> reconnect_timer;
    int timeout_count = 0;  // Of its recent connections, while they were the path to the owner.
    TimePoint connect_time;
    TimePoint avoidance_end_time;  // Until then it stays closed while a relay replaces it.
  };

  std::unique_ptr<Connection> connect_to_controller(size_t index, Service service);
  ReadConnections::Callbacks make_read_callbacks();
  void handle_reply(const HostReply& reply, ByteSpan payload);
  void connect_path(Path& path, size_t first_hop_index, Service service);
  void reconnect_path(Path& path);
  void handle_frame(Path& path, FrameType type, ByteSpan body);
  void handle_announcement(Path& path, proto::OwnerAnnouncement announcement);
  [[nodiscard]] Status check_new_epoch(const proto::OwnerAnnouncement& announcement) const;
  void handle_close(Path& path, const Error& error);
  [[nodiscard]] Status check_handshakes() const;
  void handle_tick();
  void record_owner_timeout(Path& path) const;
  void send_keepalive(const Path& path) const;
  void select_owner_path(bool is_new_epoch);
  void update_relay();
  void report_failure(const Error& error);
  [[nodiscard]] const std::string& get_controller_name(const Path& path) const;

  Runtime& runtime_;
  PoolLocator pool_;
  // As in pool_, until a controller refuses them and the host file has others.
  Principal principal_ = pool_.cluster->principal;
  std::string secret_ = pool_.cluster->secret;
  Callbacks callbacks_;
  Duration host_timeout_;
  std::array<Path, kControllerCount + 1> paths_;
  Path* owner_path_ = nullptr;
  ReadConnections read_connections_;  // Beside owner_path_.
  Epoch epoch_ = 0;
  uint64_t data_generation_ = 0;
  std::string pool_uuid_;  // The first that an owner has announced.
  Lsn committed_lsn_ = 0;  // The highest in any reply.
  ClientId keepalive_client_id_ = 0;
  bool has_ever_connected_ = false;
  bool is_closed_ = false;
  PeriodicTimer tick_timer_;
};

}  // namespace pairstore
