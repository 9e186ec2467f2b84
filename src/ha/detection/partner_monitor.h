#pragma once

#include "base/logger.h"
#include "config/cluster_config.h"
#include "ha/detection/echo_thread.h"
#include "protocol/connection.h"
#include "protocol/pair.pb.h"
#include "protocol/watchdog.pb.h"
#include "runtime/periodic_timer.h"

namespace pairstore {

// What a controller hears about its partner: the link heartbeats, the heartbeat datagrams, and the
// reports of the partner's watchdog. It also sends this controller's heartbeats.
class PartnerMonitor {
 public:
  struct Callbacks {
    std::move_only_function<proto::PeerStatus()> get_local_status;
    // Something that a takeover depends on has changed.
    Callback<> on_change;
  };

  PartnerMonitor(Runtime& runtime, Network& link_network, const PoolLocator& pool,
                 size_t partner_index, Logger logger, Callbacks callbacks);

  // Does nothing unless detection.peer_timeout is adaptive.
  void start_echo_thread(const PoolLocator& pool, size_t controller_index);
  // Call when the pool has requests. An idle pool on a quiet network sends no datagrams.
  void record_pool_activity() { echo_demand_inactivity_.record_activity(); }

  void accept_heartbeat_connection(std::unique_ptr<Connection> connection);
  void accept_watchdog_connection(std::unique_ptr<Connection> connection);
  std::unique_ptr<Connection> connect_to_partner(Service service);

  // Sends a heartbeat now if the local status has changed in a way that matters to the partner.
  void publish_status();

  // Treats the link as silent until the next heartbeat.
  void discard_status();

  // The partner's last heartbeat, or nullopt if the link is silent.
  [[nodiscard]] const std::optional<proto::PeerStatus>& get_status() const;
  // The same, but it lasts for at least the fixed detection.peer_timeout. This and the next method
  // are for decisions that affect safety: see "Safety" in docs/detection.md.
  [[nodiscard]] const std::optional<proto::PeerStatus>& get_recent_status() const {
    return status_;
  }
  // True until the partner has exited, or has been silent or hung for the fixed timeout.
  [[nodiscard]] bool is_presumed_running() const;
  // True if only an adaptive timeout has expired so far.
  [[nodiscard]] bool is_suspected() const {
    return is_presumed_running() && (is_link_silent() || get_alert());
  }
  [[nodiscard]] uint64_t get_heartbeat_count() const { return heartbeat_count_; }
  // Describes the watchdog's alert about the partner's current incarnation, if there is one.
  [[nodiscard]] std::optional<std::string_view> get_alert() const;
  [[nodiscard]] bool is_exit_reported() const {
    return get_alert() && report_ && report_->state() == proto::WatchdogReport::STATE_EXITED;
  }
  // True if the alert is about a hang that a pool's work can have caused.
  [[nodiscard]] bool is_loop_hang_reported() const {
    return get_alert() && report_ && report_->state() == proto::WatchdogReport::STATE_HUNG &&
           !report_->is_frozen();
  }
  // Returns the status if the partner is running, does not hold the pool, and has seen epoch.
  [[nodiscard]] const proto::PeerStatus* find_standby_status(Epoch epoch) const;
  // The time since the partner exited, hung or released epoch. Nullopt if none of these is known.
  [[nodiscard]] std::optional<Duration> get_failure_age(Epoch epoch) const;

  // True if the echoes on the pair link have stopped, and so have the link heartbeats' replies.
  [[nodiscard]] bool is_link_silent() const;
  // For how long the link has been silent. Nullopt unless the main network is silent too.
  [[nodiscard]] std::optional<Duration> get_node_silence() const;
  [[nodiscard]] bool has_heavy_echo_loss() const { return echo_.has_heavy_loss; }
  // The silence after which the partner or the pair link counts as failed.
  [[nodiscard]] Duration get_peer_timeout() const;
  // The same for a TCP connection alone, which retransmissions and a busy event loop also delay.
  [[nodiscard]] Duration get_stream_timeout() const;
  // The silence of its TCP connections that costs a running owner its pool. Congestion can stall
  // all of them for seconds, and would stall a takeover too.
  [[nodiscard]] Duration get_running_owner_timeout() const;

  [[nodiscard]] bool is_watchdog_up() const { return watchdog_connection_ && report_; }
  void request_test_alert();
  // Empty unless the watchdog is up and reports its process.
  [[nodiscard]] proto::ProcessStatus get_watchdog_process() const {
    return is_watchdog_up() ? report_->process() : proto::ProcessStatus();
  }
  Status request_watchdog_restart();
  [[nodiscard]] uint64_t get_test_alert_count() const { return test_alert_count_; }

 private:
  [[nodiscard]] bool is_link_echoing() const {
    return echo_.has_link_echo && !echo_.link_expiry_time;
  }
  void handle_tick();
  [[nodiscard]] bool needs_echoes() const;
  void handle_overdue_reply();
  void update_echo_thread(std::optional<Duration> initial_silence = std::nullopt);
  void stop_echoes();
  void handle_echo_state(const EchoState& state);
  void send_heartbeat();
  void handle_heartbeat_reply();
  void handle_heartbeat(FrameType type, ByteSpan body);
  void handle_report(FrameType type, ByteSpan body);

  Runtime& runtime_;
  Network& link_network_;
  const Settings& settings_;
  Endpoint partner_endpoint_;
  Logger logger_;
  Callbacks callbacks_;

  std::unique_ptr<Connection> outgoing_connection_;
  InactivityTimer outgoing_inactivity_;
  proto::PeerStatus sent_status_;
  std::optional<TimePoint> last_reply_time_;

  std::unique_ptr<Connection> incoming_connection_;
  InactivityTimer incoming_inactivity_;
  std::optional<proto::PeerStatus> status_;
  uint64_t heartbeat_count_ = 0;
  TimePoint status_change_time_;
  TimePoint last_heartbeat_time_;
  // These three are from the partner's last heartbeat, however old.
  uint64_t partner_incarnation_ = 0;
  bool is_partner_adaptive_ = false;
  bool does_partner_need_echoes_ = false;
  AdaptiveTimeout stream_timeout_{kDefaultPeerTimeout, kMaxAdaptiveTimeout};

  std::unique_ptr<Connection> watchdog_connection_;
  InactivityTimer watchdog_inactivity_;
  std::optional<proto::WatchdogReport> report_;
  TimePoint reported_state_time_;  // When the partner entered the state in report_.
  uint64_t test_alert_count_ = 0;

  InactivityTimer echo_demand_inactivity_;
  EchoState echo_;
  // True if this incarnation of the partner echoed on both networks when datagrams were last sent.
  bool are_echoes_expected_ = false;
  std::unique_ptr<Timer> reply_timer_;
  std::unique_ptr<EchoThread> echo_thread_;

  PeriodicTimer tick_timer_;
};

}  // namespace pairstore
