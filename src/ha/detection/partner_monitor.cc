#include "ha/detection/partner_monitor.h"

#include <tuple>

#include "base/test_hooks.h"
#include "protocol/endpoints.h"
#include "protocol/feature_level.h"

namespace pairstore {
namespace {

constexpr int kMissedKeepaliveLimit = 3;
constexpr int kRunningOwnerTimeoutFactor = 4;
// The datagrams continue for this long after the last request or late heartbeat.
constexpr Duration kEchoDemandLifetime = std::chrono::seconds(10);
// A link heartbeat without a reply after this long starts the datagrams of an idle pool.
constexpr Duration kReplyTimeout = std::chrono::milliseconds(40);
// The partner has then been silent for 40 to 140 ms. With this value, the timeout expires at most
// 280 ms after the failure.
constexpr Duration kSilenceAtReplyTimeout = std::chrono::milliseconds(100);

auto get_takeover_inputs(const proto::PeerStatus& status) {
  return std::tuple(status.incarnation(), status.role(), status.record_epoch(),
                    status.has_mailbox(), status.can_take_pool());
}

}  // namespace

PartnerMonitor::PartnerMonitor(Runtime& runtime, Network& link_network, const PoolLocator& pool,
                               size_t partner_index, Logger logger, Callbacks callbacks)
    : runtime_(runtime),
      link_network_(link_network),
      settings_(pool.get_settings()),
      partner_endpoint_(get_link_endpoint(pool, partner_index)),
      logger_(std::move(logger)),
      callbacks_(std::move(callbacks)),
      reply_timer_(runtime.create_timer([this] { handle_overdue_reply(); })),
      tick_timer_(runtime, settings_.detection.heartbeat_interval, [this] { handle_tick(); }) {}

void PartnerMonitor::start_echo_thread(const PoolLocator& pool, size_t controller_index) {
  if (!settings_.detection.is_peer_timeout_adaptive) return;
  auto thread = EchoThread::start(runtime_, link_network_, pool, controller_index,
                                  std::bind_front(&PartnerMonitor::handle_echo_state, this));
  if (thread) {
    echo_thread_ = std::move(*thread);
  } else {
    logger_.log_warning("until a restart, detecting a silent partner takes at least {} s: {}",
                        to_seconds(get_stream_timeout()), thread.error().message);
  }
}

void PartnerMonitor::accept_heartbeat_connection(std::unique_ptr<Connection> connection) {
  incoming_connection_ = std::move(connection);
  incoming_connection_->set_callbacks({
      .on_frame = [this](FrameType type, ByteSpan body) { handle_heartbeat(type, body); },
      .on_close = [this](const Error& /*error*/) { incoming_connection_.reset(); },
  });
  if (!outgoing_connection_) send_heartbeat();
}

void PartnerMonitor::accept_watchdog_connection(std::unique_ptr<Connection> connection) {
  watchdog_connection_ = std::move(connection);
  watchdog_inactivity_.record_activity();
  watchdog_connection_->set_callbacks({
      .on_frame = [this](FrameType type, ByteSpan body) { handle_report(type, body); },
      .on_close = [this](const Error& /*error*/) { watchdog_connection_.reset(); },
  });
}

std::unique_ptr<Connection> PartnerMonitor::connect_to_partner(Service service) {
  return open_connection(runtime_, link_network_, partner_endpoint_, service);
}

void PartnerMonitor::publish_status() {
  if (get_takeover_inputs(callbacks_.get_local_status()) != get_takeover_inputs(sent_status_)) {
    send_heartbeat();
  }
}

void PartnerMonitor::discard_status() {
  status_.reset();
  callbacks_.on_change();
}

const std::optional<proto::PeerStatus>& PartnerMonitor::get_status() const {
  static const std::optional<proto::PeerStatus> no_status;
  return is_link_silent() ? no_status : status_;
}

bool PartnerMonitor::is_presumed_running() const {
  if (!status_ || is_exit_reported()) return false;
  return !get_alert() ||
         runtime_.get_time() - reported_state_time_ < settings_.watchdog.hang_timeout;
}

std::optional<std::string_view> PartnerMonitor::get_alert() const {
  if (!report_ || (status_ && status_->incarnation() != report_->incarnation()))
    return std::nullopt;
  switch (report_->state()) {
    case proto::WatchdogReport::STATE_EXITED:
      return "its watchdog reports that it has exited";
    case proto::WatchdogReport::STATE_HUNG:
      return "its watchdog reports that it is hung";
    default:
      return std::nullopt;
  }
}

const proto::PeerStatus* PartnerMonitor::find_standby_status(Epoch epoch) const {
  if (!status_ || is_link_silent() || status_->role() != proto::PeerStatus::ROLE_STANDBY ||
      status_->record_epoch() != epoch || get_alert()) {
    return nullptr;
  }
  return &*status_;
}

std::optional<Duration> PartnerMonitor::get_failure_age(Epoch epoch) const {
  if (get_alert()) return runtime_.get_time() - reported_state_time_;
  if (find_standby_status(epoch) != nullptr) return runtime_.get_time() - status_change_time_;
  return std::nullopt;
}

// A reply well after the last echo shows that only datagrams are missing: a firewall drops them,
// or the partner has restarted with a fixed timeout.
bool PartnerMonitor::is_link_silent() const {
  return echo_.link_expiry_time &&
         last_reply_time_ < *echo_.link_expiry_time - (kMinAdaptivePeerTimeout / 2);
}

std::optional<Duration> PartnerMonitor::get_node_silence() const {
  if (!echo_.link_expiry_time || !is_link_silent() || !echo_.is_main_network_silent)
    return std::nullopt;
  return echo_.timeout + (runtime_.get_time() - *echo_.link_expiry_time);
}

Duration PartnerMonitor::get_peer_timeout() const {
  return is_link_echoing() || is_link_silent() ? echo_.timeout : get_stream_timeout();
}

// A reverted owner with a fixed timeout does not wait for a longer one.
Duration PartnerMonitor::get_stream_timeout() const {
  if (!settings_.detection.is_peer_timeout_adaptive || !is_partner_adaptive_) {
    return settings_.detection.peer_timeout;
  }
  return std::clamp(2 * echo_.timeout, stream_timeout_.get_timeout(runtime_.get_time()),
                    kMaxAdaptiveTimeout);
}

Duration PartnerMonitor::get_running_owner_timeout() const {
  if (!is_partner_adaptive_ || !is_link_echoing()) return get_stream_timeout();
  return std::max(get_stream_timeout(), kRunningOwnerTimeoutFactor * echo_.timeout);
}

bool PartnerMonitor::needs_echoes() const {
  return echo_thread_ && !echo_demand_inactivity_.has_exceeded(kEchoDemandLifetime);
}

void PartnerMonitor::handle_overdue_reply() {
  if (!status_ || echo_.has_link_echo) return;
  echo_demand_inactivity_.record_activity();
  update_echo_thread(are_echoes_expected_ ? std::optional(kSilenceAtReplyTimeout) : std::nullopt);
}

void PartnerMonitor::update_echo_thread(std::optional<Duration> initial_silence) {
  if (echo_thread_ && is_partner_adaptive_ && (needs_echoes() || does_partner_need_echoes_)) {
    echo_thread_->enable_monitor(initial_silence);
  } else {
    stop_echoes();
  }
}

void PartnerMonitor::stop_echoes() {
  if (echo_thread_) echo_thread_->disable_monitor();
  handle_echo_state({});
}

void PartnerMonitor::handle_echo_state(const EchoState& state) {
  const bool was_link_silent = is_link_silent();
  const bool was_node_silent = get_node_silence().has_value();
  echo_ = state;
  if (state.has_link_echo) {
    are_echoes_expected_ =
        !state.link_expiry_time && state.has_main_network_echo && !state.is_main_network_silent;
  }
  if (is_link_silent() && !was_link_silent) {
    record_probe("partner.echo_timeout");
    logger_.log_warning("the link heartbeats of {} have stopped for {} ms",
                        partner_endpoint_.node_name, to_milliseconds(state.timeout));
  }
  if (is_link_silent() != was_link_silent || (get_node_silence() && !was_node_silent)) {
    callbacks_.on_change();
  }
}

Status PartnerMonitor::request_watchdog_restart() {
  if (!is_watchdog_up()) {
    return make_error(ErrorCode::kFailedPrecondition, "the watchdog of {} is silent",
                      partner_endpoint_.node_name);
  }
  proto::WatchdogReply reply;
  reply.set_is_restart_requested(true);
  watchdog_connection_->send_message(FrameType::kWatchdogReply, reply);
  return {};
}

void PartnerMonitor::request_test_alert() {
  if (!watchdog_connection_) return;
  proto::WatchdogReply reply;
  reply.set_is_test_requested(true);
  watchdog_connection_->send_message(FrameType::kWatchdogReply, reply);
}

void PartnerMonitor::handle_tick() {
  const Settings::Detection& detection = settings_.detection;
  for (InactivityTimer* inactivity : {&outgoing_inactivity_, &incoming_inactivity_,
                                      &watchdog_inactivity_, &echo_demand_inactivity_}) {
    inactivity->add_tick(detection.heartbeat_interval);
  }
  const Duration late_time = 2 * detection.heartbeat_interval;
  const bool is_heartbeat_late =
      incoming_inactivity_.has_exceeded(late_time) || outgoing_inactivity_.has_exceeded(late_time);
  if ((status_ && is_heartbeat_late) || echo_.timeout > kMinAdaptivePeerTimeout) {
    echo_demand_inactivity_.record_activity();
  }
  update_echo_thread();
  // A new connection works as soon as a partition heals. TCP's retransmission can take minutes.
  if (outgoing_inactivity_.has_exceeded(get_stream_timeout())) outgoing_connection_.reset();
  send_heartbeat();
  if (echo_thread_ && !reply_timer_->is_pending()) reply_timer_->start(kReplyTimeout);

  if (report_ && watchdog_inactivity_.has_exceeded(kMissedKeepaliveLimit *
                                                   settings_.watchdog.keepalive_interval)) {
    logger_.log_warning("the watchdog of {} is silent", partner_endpoint_.node_name);
    report_.reset();
    callbacks_.on_change();
  }
  if (status_ && incoming_inactivity_.has_exceeded(get_stream_timeout())) {
    if (!is_link_silent()) {
      logger_.log_warning("the link heartbeats of {} have stopped", partner_endpoint_.node_name);
    }
    discard_status();
  }
}

void PartnerMonitor::send_heartbeat() {
  if (!outgoing_connection_) {
    outgoing_inactivity_.record_activity();
    outgoing_connection_ = connect_to_partner(Service::kHeartbeat);
    outgoing_connection_->set_callbacks({
        .on_frame = [this](FrameType /*type*/, ByteSpan /*body*/) { handle_heartbeat_reply(); },
        .on_close = [this](const Error& /*error*/) { outgoing_connection_.reset(); },
    });
  }
  sent_status_ = callbacks_.get_local_status();
  sent_status_.set_feature_level(kSupportedFeatureLevel);
  sent_status_.set_is_peer_timeout_adaptive(settings_.detection.is_peer_timeout_adaptive);
  sent_status_.set_needs_echoes(needs_echoes());
  outgoing_connection_->send_message(FrameType::kPeerStatus, sent_status_);
}

void PartnerMonitor::handle_heartbeat_reply() {
  outgoing_inactivity_.record_activity();
  reply_timer_->cancel();
  const bool was_link_silent = is_link_silent();
  last_reply_time_ = runtime_.get_time();
  if (was_link_silent) callbacks_.on_change();
}

void PartnerMonitor::handle_heartbeat(FrameType type, ByteSpan body) {
  auto status = parse_message<proto::PeerStatus>(body);
  if (type != FrameType::kPeerStatus || !status) {
    incoming_connection_->close_with_error(make_malformed_frame_error(type));
    return;
  }
  incoming_connection_->send_frame(FrameType::kPeerStatusAck, {});
  incoming_inactivity_.record_activity();
  ++heartbeat_count_;
  const TimePoint now = runtime_.get_time();
  const Duration gap = now - std::exchange(last_heartbeat_time_, now);
  // The time that a restart takes is no latency.
  const bool has_restarted =
      std::exchange(partner_incarnation_, status->incarnation()) != status->incarnation();
  if (status_ && !has_restarted) {
    stream_timeout_.add_sample(gap - settings_.detection.heartbeat_interval, now);
  }
  const bool has_changed =
      !status_ || get_takeover_inputs(*status_) != get_takeover_inputs(*status);
  if (!status_) {
    logger_.log_info("the link to {} is up", partner_endpoint_.node_name);
    echo_demand_inactivity_.record_activity();  // Determines are_echoes_expected_.
  }
  is_partner_adaptive_ = status->is_peer_timeout_adaptive();
  does_partner_need_echoes_ = status->needs_echoes();
  status_ = std::move(status);
  if (has_restarted) {
    stop_echoes();
    are_echoes_expected_ = false;
  }
  update_echo_thread();
  if (!has_changed) return;
  status_change_time_ = runtime_.get_time();
  callbacks_.on_change();
}

void PartnerMonitor::handle_report(FrameType type, ByteSpan body) {
  auto report = parse_message<proto::WatchdogReport>(body);
  if (type != FrameType::kWatchdogReport || !report ||
      report->controller() != partner_endpoint_.node_name) {
    watchdog_connection_->close_with_error(make_malformed_frame_error(type));
    return;
  }
  watchdog_connection_->send_message(FrameType::kWatchdogReply, proto::WatchdogReply());
  watchdog_inactivity_.record_activity();
  const bool is_test_alert = report->is_test_alert();
  if (is_test_alert) ++test_alert_count_;
  const auto previous_alert = get_alert();
  if (!report_) logger_.log_info("the watchdog of {} reports", partner_endpoint_.node_name);
  if (!report_ || report_->state() != report->state()) {
    const bool is_hung = report->state() == proto::WatchdogReport::STATE_HUNG;
    const Duration hang_timeout = report->hang_timeout_ns() != 0
                                      ? Duration(report->hang_timeout_ns())
                                      : settings_.watchdog.hang_timeout;
    reported_state_time_ = runtime_.get_time() - (is_hung ? hang_timeout : Duration());
  }
  report_ = std::move(report);
  const auto alert = get_alert();
  if (alert && alert != previous_alert) {
    logger_.log_warning("{} has failed: {}", partner_endpoint_.node_name, *alert);
  }
  if (is_test_alert || alert != previous_alert) callbacks_.on_change();
}

}  // namespace pairstore
