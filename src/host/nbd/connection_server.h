#pragma once

#include <map>

#include "host/nbd/negotiation.h"

namespace pairstore::nbd {

// By connection ID, whether the client has read the replies to its earlier writes.
using WriteConfirmations = std::map<uint64_t, bool>;

// Serves connections after their handshake.
class ConnectionServer {
 public:
  virtual ~ConnectionServer() = default;

  // Starts to open the session of each export and to take its writer claim. After a failure, the
  // requests that need them fail.
  virtual void open_sessions() = 0;
  // The ExportCheck of each handshake. It may restrict the permissions in negotiated.
  virtual Status admit_client(const Stream& /*stream*/, NegotiatedExport& /*negotiated*/) {
    return {};
  }
  // stream is paused. Ends as Transmission::serve_requests() does.
  virtual Task<Status> serve_connection(std::unique_ptr<Stream> stream,
                                        NegotiatedExport negotiated) = 0;
  // Waits up to a second until the export's clients have read the replies to all writes that were
  // submitted before the call.
  virtual Task<WriteConfirmations> confirm_write_replies(size_t export_index) = 0;
  // Stops reading, and waits up to timeout until admitted requests are answered.
  // Then releases the writer claims, unless keeps_claims.
  virtual Task<> shut_down(Duration timeout, bool keeps_claims) = 0;
};

}  // namespace pairstore::nbd
