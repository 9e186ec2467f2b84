#pragma once

#include <map>

#include "frontend/flow_control.h"
#include "frontend/host_front_end.h"
#include "frontend/native/relay_service.h"

namespace pairstore {

// The native protocol's connections. They stay open whether or not this controller serves the pool.
// It bounds the memory of requests and replies by not reading from connections that hold too much.
class HostService final : public HostFrontEnd {
 public:
  HostService(Clock& clock, const PoolLocator& pool);

  void add_connection(std::unique_ptr<Connection> connection, bool is_relayed, ConnectionSlot slot);
  [[nodiscard]] RelayService& get_relays() { return relays_; }

  void start_serving(PoolServer& server, const proto::OwnerAnnouncement& announcement) override;
  void stop_serving(bool is_handover) override;
  void set_offline_reason(const std::string& reason) override;
  [[nodiscard]] size_t get_host_count() const override { return host_count_; }
  [[nodiscard]] size_t get_relay_count() const override { return relays_.get_relay_count(); }
  void send_reply(const RequestContext& context, const Result<ByteSpan>& result,
                  Lsn committed_lsn) override;

 private:
  struct Host {
    std::unique_ptr<Connection> connection;
    ConnectionSlot slot;
    bool is_relayed = false;
    bool is_paused = false;
    uint64_t held_bytes = 0;  // By unanswered requests.
    InactivityTimer inactivity;
  };

  void handle_frame(uint64_t connection_id, Host& host, FrameType type, ByteSpan body);
  void update_flow_control(Host& host) const;
  void set_announcement(const proto::OwnerAnnouncement& announcement);
  void send_announcement(const Host& host) const;
  void handle_tick();

  const Clock& clock_;
  const std::string& pool_name_;
  const Settings::Detection& settings_;
  RelayService relays_;
  PoolServer* server_ = nullptr;
  std::string encoded_announcement_;
  std::map<uint64_t, Host> hosts_;  // By connection ID.
  uint64_t last_connection_id_ = 0;
  FlowControl flow_control_;
  size_t host_count_ = 0;
  PeriodicTimer tick_timer_;
};

}  // namespace pairstore
