#pragma once

#include "host/nbd/negotiation.h"

namespace pairstore::nbd {

// Serves connections after their handshake.
class ConnectionServer {
 public:
  virtual ~ConnectionServer() = default;

  // Starts to open the session of each export and to take its writer claim. After a failure, the
  // requests that need them fail.
  virtual void open_sessions() = 0;
  // stream is paused. Ends as Transmission::serve_requests() does.
  virtual Task<Status> serve_connection(std::unique_ptr<Stream> stream,
                                        NegotiatedExport negotiated) = 0;
  // Stops reading, and waits up to timeout until admitted requests are answered.
  // Then releases the writer claims, unless keeps_claims.
  virtual Task<> shut_down(Duration timeout, bool keeps_claims) = 0;
};

}  // namespace pairstore::nbd
