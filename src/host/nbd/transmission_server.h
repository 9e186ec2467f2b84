#pragma once

#include <deque>
#include <list>

#include "host/nbd/connection_server.h"
#include "host/nbd/transmission.h"

namespace pairstore::nbd {

// Serves connections on the caller's event loop.
class TransmissionServer final : public ConnectionServer {
 public:
  TransmissionServer(Clock& clock, std::vector<NbdExport> exports, const NbdLimits& limits);

  void open_sessions() override;
  Task<Status> serve_connection(std::unique_ptr<Stream> stream,
                                NegotiatedExport negotiated) override;
  Task<> shut_down(Duration timeout, bool keeps_claims) override;
  // Succeeds if this server's session may use the export, and is not fenced.
  Task<Status> confirm_export(size_t export_index);

 private:
  Clock& clock_;
  std::vector<NbdExport> exports_;
  std::deque<ExportClaim> claims_;                       // By export index.
  std::vector<std::list<Transmission*>> transmissions_;  // By export index.
  size_t connection_count_ = 0;
  Admission admission_;
  Condition disconnect_condition_;
  std::vector<Task<Status>> session_tasks_;
};

}  // namespace pairstore::nbd
