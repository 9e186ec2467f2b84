// A token reads and writes volumes as a registered host, which ends with the token.
#pragma once

#include "manager/manager.h"
#include "protocol/api/messages.h"

namespace pairstore {

bool is_token_host(const proto::HostRecord& host);

// Returns the host of the request's token, after creating it if it does not exist.
Result<proto::HostRecord> register_token_host(Manager& manager, const ApiRequest& request);

// Deletes the hosts of revoked and expired tokens, as HostRegistry::delete_hosts() does, and
// updates the metrics of tokens.
Status maintain_tokens(Manager& manager, Duration timeout);

}  // namespace pairstore
