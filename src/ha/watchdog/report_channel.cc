#include "ha/watchdog/report_channel.h"

#include "protocol/endpoints.h"

namespace pairstore {
namespace {

constexpr size_t kMaxQueuedBytes = 64 * kKiB;

}  // namespace

ReportChannel::ReportChannel(Runtime& runtime, const PoolLocator& pool, size_t partner_index,
                             const proto::WatchdogReport& report, ProcessControl* process,
                             const Logger& logger)
    : runtime_(runtime),
      endpoint_(get_controller_endpoint(pool, partner_index)),
      settings_(pool.get_settings()),
      report_(report),
      process_(process),
      logger_(logger),
      timer_(runtime.create_timer([this] { handle_timer(); })) {
  timer_->start(Duration::zero());
}

void ReportChannel::send_report() {
  if (!connection_) connect();
  connection_->send_message(FrameType::kWatchdogReport, make_report());
  timer_->start(settings_.watchdog.keepalive_interval);
}

proto::WatchdogReport ReportChannel::make_report() const {
  proto::WatchdogReport report = report_;
  if (process_ != nullptr) *report.mutable_process() = process_->get_status();
  return report;
}

void ReportChannel::connect() {
  connection_ = open_connection(runtime_, runtime_, endpoint_, Service::kWatchdog);
  connection_->set_callbacks(
      {.on_frame = [this](FrameType type, ByteSpan body) { handle_frame(type, body); },
       .on_close = [this](const Error& error) { disconnect(error); }});
  last_reply_time_ = runtime_.get_time();
}

void ReportChannel::disconnect(const Error& error) {
  if (std::exchange(logged_error_code_, error.code) != error.code) {
    logger_.log_warning("cannot report to pool {} on {}: {}", endpoint_.pool_name,
                        endpoint_.node_name, error.message);
  }
  connection_.reset();
  timer_->start(settings_.detection.heartbeat_interval);
}

void ReportChannel::handle_timer() {
  // After a partition or a power loss, TCP alone can take minutes to recover or to fail.
  const Duration reply_timeout =
      settings_.watchdog.keepalive_interval + settings_.detection.peer_timeout;
  if (connection_ && runtime_.get_time() - last_reply_time_ >= reply_timeout) {
    disconnect({ErrorCode::kTimeout, fmt::format("no reply for {} s", to_seconds(reply_timeout))});
  }
  send_report();
}

void ReportChannel::handle_frame(FrameType type, ByteSpan body) {
  const auto reply = parse_message<proto::WatchdogReply>(body);
  if (type != FrameType::kWatchdogReply || !reply) {
    connection_->close_with_error({ErrorCode::kProtocolError, "expected a WatchdogReply frame"});
    return;
  }
  last_reply_time_ = runtime_.get_time();
  if (std::exchange(logged_error_code_, ErrorCode::kOk) != ErrorCode::kOk) {
    logger_.log_info("reporting to pool {} on {}", endpoint_.pool_name, endpoint_.node_name);
  }
  if (reply->is_restart_requested() && process_ != nullptr) process_->begin_restart();
  if (reply->is_test_requested() && connection_->get_queued_bytes() < kMaxQueuedBytes) {
    proto::WatchdogReport test_alert = make_report();
    test_alert.set_is_test_alert(true);
    connection_->send_message(FrameType::kWatchdogReport, test_alert);
  }
}

}  // namespace pairstore
