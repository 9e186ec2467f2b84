#pragma once

#include <deque>
#include <list>
#include <optional>

#include "host/nbd/connection_server.h"
#include "host/nbd/transmission.h"
#include "runtime/periodic_timer.h"

namespace pairstore::nbd {

// Serves connections on the caller's event loop.
class TransmissionServer final : public ConnectionServer {
 public:
  TransmissionServer(Clock& clock, std::vector<NbdExport> exports, const NbdLimits& limits);

  void open_sessions() override;
  Task<Status> serve_connection(std::unique_ptr<Stream> stream,
                                NegotiatedExport negotiated) override;
  Task<WriteConfirmations> confirm_write_replies(size_t export_index) override;
  Task<> shut_down(Duration timeout, bool keeps_claims) override;

 private:
  void publish_progress();

  Clock& clock_;
  std::vector<NbdExport> exports_;
  std::deque<RetryFilter> retry_filters_;  // By export index.
  Admission admission_;
  Condition disconnect_condition_;
  std::list<Transmission*> transmissions_;
  std::vector<Task<Status>> session_tasks_;
  TimePoint input_time_;  // The event loop has handled the input that had arrived by then.
  TimePoint last_tick_time_;
  std::optional<PeriodicTimer> progress_timer_;
};

}  // namespace pairstore::nbd
