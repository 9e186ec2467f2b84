#pragma once

#include <memory>

#include "base/logger.h"
#include "config/cluster_config.h"
#include "protocol/connection.h"
#include "protocol/process_control.h"
#include "protocol/watchdog.pb.h"

namespace pairstore {

// Keeps one pool on the partner informed of the latest report, across reconnections.
class ReportChannel {
 public:
  // report, process and logger must outlive the channel. process may be null.
  ReportChannel(Runtime& runtime, const PoolLocator& pool, size_t partner_index,
                const proto::WatchdogReport& report, ProcessControl* process, const Logger& logger);
  ReportChannel(const ReportChannel&) = delete;
  ReportChannel& operator=(const ReportChannel&) = delete;

  // Sends the current value of report, connecting first if necessary.
  void send_report();

 private:
  [[nodiscard]] proto::WatchdogReport make_report() const;
  void connect();
  void disconnect(const Error& error);
  void handle_timer();
  void handle_frame(FrameType type, ByteSpan body);

  Runtime& runtime_;
  const Endpoint endpoint_;
  const Settings& settings_;
  const proto::WatchdogReport& report_;
  ProcessControl* process_;
  const Logger& logger_;
  std::unique_ptr<Timer> timer_;  // Expires when a keepalive or a reconnection is due.
  std::unique_ptr<Connection> connection_;
  TimePoint last_reply_time_;
  ErrorCode logged_error_code_ = ErrorCode::kOk;
};

}  // namespace pairstore
