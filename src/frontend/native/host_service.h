#pragma once

#include <map>

#include "config/cluster_config.h"
#include "frontend/native/relay_service.h"
#include "frontend/pool_port.h"

namespace pairstore {

// The native protocol's connections. They stay open whether or not this controller serves the pool.
// It does not read a request until the memory budget has room for it and its reply.
class HostService final : public FrontEnd {
 public:
  HostService(Clock& clock, const PoolLocator& pool, PoolPort& port);

  void add_connection(std::unique_ptr<Connection> connection, bool is_relayed, ConnectionSlot slot);
  [[nodiscard]] RelayService& get_relays() { return relays_; }

  [[nodiscard]] ProtocolTraits get_traits() const override {
    return {.name = "native", .has_relay = true};
  }
  [[nodiscard]] std::vector<HostPath> list_paths() const override;
  void handle_serving_start(const proto::OwnerAnnouncement& announcement) override;
  void handle_serving_stop(bool /*is_handover*/) override { set_announcement({}); }
  void handle_offline_reason(const std::string& reason) override;

 private:
  struct Host {
    std::unique_ptr<Connection> connection;
    ConnectionSlot slot;
    std::unique_ptr<RequestChannel> channel;
    HostPath path;
    std::string peer_address;  // Empty if the partner relays the connection.
    std::unique_ptr<MemoryAccount> account;
    InactivityTimer inactivity;
    bool is_receiving_frame = false;  // The last input was part of one, and followed the last tick.
    uint64_t host_table_change_count = 0;  // When the credential was last checked.
  };

  void open_account(Host& host);
  void open_channel(Host& host);
  // Returns false if it has closed the connection.
  bool apply_credential_aliases(Host& host);
  void handle_frame(Host& host, FrameType type, ByteSpan body);
  void set_announcement(const proto::OwnerAnnouncement& announcement);
  void send_announcement(Host& host) const;
  void handle_tick();

  PoolPort& port_;
  const Settings::Detection& settings_;
  RelayService relays_;
  std::string encoded_announcement_;
  std::map<uint64_t, Host> hosts_;  // By connection ID.
  uint64_t last_connection_id_ = 0;
  PeriodicTimer tick_timer_;
};

}  // namespace pairstore
