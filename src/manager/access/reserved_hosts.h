// The hosts of tokens and remotes. Only their own routes may create them, change them, or give them
// a volume. Any other change would let an operator act as that token or cluster, or revoke it.
#pragma once

#include "base/error.h"
#include "protocol/access.pb.h"

namespace pairstore {

// Fails if host belongs to a token or a remote. consequence completes the message "..., so it".
Status check_ordinary_host(const proto::HostRecord& host, std::string_view consequence);

// Fails if name has the prefix of such hosts.
Status check_unreserved_host_name(const std::string& name);

}  // namespace pairstore
