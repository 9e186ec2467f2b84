#pragma once

#include <list>

#include "host/nbd/connection_server.h"
#include "host/nbd/transmission.h"

namespace pairstore::nbd {

// Serves connections on the caller's event loop.
class TransmissionServer final : public ConnectionServer {
 public:
  TransmissionServer(Clock& clock, std::vector<NbdExport> exports, const NbdLimits& limits)
      : clock_(clock),
        exports_(std::move(exports)),
        admission_(clock, limits, exports_.size()),
        disconnect_condition_(clock) {}

  void open_sessions() override;
  Task<Status> serve_connection(std::unique_ptr<Stream> stream,
                                NegotiatedExport negotiated) override;
  Task<WriteConfirmations> confirm_write_replies(size_t export_index) override;
  Task<> shut_down(Duration timeout, bool keeps_claims) override;

 private:
  Clock& clock_;
  std::vector<NbdExport> exports_;
  Admission admission_;
  Condition disconnect_condition_;
  std::list<Transmission*> transmissions_;
  std::vector<Task<Status>> session_tasks_;
};

}  // namespace pairstore::nbd
