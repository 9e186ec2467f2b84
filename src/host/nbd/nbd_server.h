#pragma once

#include <memory>
#include <vector>

#include "host/nbd/connection_server.h"

namespace pairstore {

// The connections to one export that have completed a handshake and not sent NBD_CMD_DISC. Their
// clients may reconnect, and resend writes.
struct UnfinishedConnections {
  size_t named_count = 0;
  size_t default_count = 0;  // These have selected the export by the empty name.
};

// Serves volumes over NBD. The pool clients use its buffers: once it is destroyed, they must be
// destroyed too before the event loop continues.
class NbdServer {
 public:
  virtual ~NbdServer() = default;

  // Stops accepting and reading, and waits up to timeout until admitted requests are answered.
  // Then releases the writer claims, unless keeps_claims.
  virtual Task<> shut_down(Duration timeout, bool keeps_claims) = 0;
  // By export index.
  [[nodiscard]] virtual std::vector<UnfinishedConnections> list_unfinished_connections() const = 0;
};

// Listens on address, and only then opens the sessions, which fences earlier incarnations.
Result<std::unique_ptr<NbdServer>> start_nbd_server(Runtime& runtime, const Address& address,
                                                    const std::vector<NbdExport>& exports,
                                                    const NbdLimits& limits = {});

// Starts an NBD server that uses exports only for handshakes; connection_server serves requests.
Result<std::unique_ptr<NbdServer>> start_nbd_server(
    Runtime& runtime, const Address& address, const std::vector<NbdExport>& exports,
    const NbdLimits& limits, std::unique_ptr<nbd::ConnectionServer> connection_server);

}  // namespace pairstore
