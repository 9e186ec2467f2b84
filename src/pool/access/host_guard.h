#pragma once

#include "pool/requests/reply_queue.h"
#include "pool/state/pool_state.h"

namespace pairstore {

// The check of a registered host's request on arrival: its credential is current, and the session
// is its own. The rights to a volume are checked later, when the request leaves every queue.
Status check_sender(const PoolState& state, const RequestContext& context);

// Fails unless the credential may send the operation and every field of command. A field that is
// added to proto::Command is thus refused for hosts and remotes until this lists it.
Status check_sender_command(const PoolState& state, CredentialId credential_id,
                            const proto::Command& command);

// A stock host can read while the record of its session waits for journal space.
inline bool is_sessionless_read(const RequestContext& context) {
  const HostRequest& request = context.request;
  return context.is_from_stock_host && request.client_id == 0 &&
         (request.opcode == HostOpcode::kRead || request.opcode == HostOpcode::kMapAllocation);
}

}  // namespace pairstore
