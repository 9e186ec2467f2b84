#pragma once

#include <deque>
#include <map>

#include "config/cluster_config.h"
#include "frontend/native/connection_group.h"
#include "frontend/native/relay_service.h"
#include "frontend/pool_port.h"

namespace pairstore {

// The native protocol on a pool's loop: it passes each connection's requests to the pool in their
// order, and tracks its credential and its path. The connections themselves are in
// ConnectionGroups. They stay open whether or not this controller serves the pool.
class HostService final : public FrontEnd, private ConnectionGroup::Handler {
 public:
  HostService(Runtime& runtime, const PoolLocator& pool, PoolPort& port, PoolThreads& threads);

  void add_connection(PortableConnection connection, ConnectionSlot slot);
  // For a connection of the loop, on which the partner relays a host.
  void add_relayed_connection(std::unique_ptr<Connection> connection, ConnectionSlot slot);
  [[nodiscard]] RelayService& get_relays() { return relays_; }

  [[nodiscard]] ProtocolTraits get_traits() const override {
    return {.name = "native", .has_relay = true};
  }
  [[nodiscard]] std::vector<HostPath> list_paths() const override;
  void handle_serving_start(const proto::OwnerAnnouncement& announcement) override;
  void handle_serving_stop(bool is_handover) override;
  void handle_offline_reason(const std::string& reason) override;
  ThreadReplySink* find_thread_sink(size_t thread_index) override {
    return &get_group(thread_index);
  }
  void record_thread_reply(uint64_t channel_id, const HostRequest& request) override;

 private:
  enum class State : uint8_t {
    kOpen,
    kRefused,  // Its group has been told to close it. Its further requests are dropped.
    kClosed,   // It stays until its last reply has released its memory.
  };

  struct Host {
    uint64_t connection_id = 0;  // That of channel.
    State state = State::kOpen;
    ConnectionGroup* group = nullptr;
    std::unique_ptr<RequestChannel> channel;
    uint64_t unanswered_bytes = 0;  // Of the requests in channel.
    // Of the replies that threads have sent. It wraps if a stray reply precedes its record.
    uint64_t unsettled_bytes = 0;
    uint64_t host_table_change_count = 0;  // When the credential was last checked.
    HostPath path;
    InactivityTimer inactivity;
    std::optional<ConnectionPlacer::Placement> placement;  // Absent if it cannot move.
    // While it moves to another group, its frames wait here.
    std::optional<std::vector<OutgoingFrame>> held_frames;
    ConnectionPlacer::Location next_location;
    Principal principal;
    ConnectionSlot slot;
  };

  void handle_request(IncomingRequest&& incoming) override;
  void handle_batch_end() override { threads_.publish_write_parameters(); }
  void handle_stray_reply(Epoch epoch, OutgoingFrame&& frame) override;
  void handle_close(uint64_t connection_id) override;
  void handle_release(uint64_t connection_id, PortableHost portable) override;

  Host& add_host(const Principal& principal, bool is_relayed, ConnectionSlot slot);
  ConnectionGroup& get_group(ConnectionPlacer::Location location) {
    return groups_[threads_.get_context_index(location)];
  }
  void place_host(Host& host, ConnectionPlacer::Location location, PortableHost portable);
  bool try_move_host(Host& host, ConnectionPlacer::Location location);
  void apply_credential_aliases(Host& host);
  static void close_refused_connection(const Host& host);
  void set_announcement(const proto::OwnerAnnouncement& announcement);
  void send_announcement(Host& host, uint64_t released_bytes = 0) const;
  static void send_reply(Host& host, const HostRequest& request, const Result<ByteSpan>& result,
                         Lsn committed_lsn);
  static void send_frame(Host& host, OutgoingFrame&& frame);
  static void send_held_frames(Host& host);
  // Releases all of the host's requests that the loop has received. They will get no reply.
  static void settle_requests(Host& host);
  void handle_tick();

  PoolPort& port_;
  PoolThreads& threads_;
  const Settings::Detection& settings_;
  RelayService relays_;
  std::shared_ptr<const std::string> encoded_announcement_ = std::make_shared<std::string>();
  std::deque<ConnectionGroup> groups_;               // By the index of their ThreadContext.
  std::map<uint64_t, std::unique_ptr<Host>> hosts_;  // By connection ID.
  absl::flat_hash_map<uint64_t, Host*> host_index_;
  PeriodicTimer tick_timer_;
};

}  // namespace pairstore
