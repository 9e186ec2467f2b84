#include "manager/access/reserved_hosts.h"

#include "manager/access/token_hosts.h"
#include "protocol/host_rules.h"
#include "protocol/replication_rules.h"

namespace pairstore {

Status check_ordinary_host(const proto::HostRecord& host, std::string_view consequence) {
  if (!host.is_remote() && !is_token_host(host)) return {};
  return make_error(ErrorCode::kPermissionDenied, "host '{}' belongs to a {}, so it {}",
                    host.name(), host.is_remote() ? "remote" : "token", consequence);
}

Status check_unreserved_host_name(const std::string& name) {
  for (const auto& [prefix, owners] :
       {std::pair(kTokenHostPrefix, "tokens"), std::pair(kRemoteHostPrefix, "remotes")}) {
    if (!name.starts_with(prefix)) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "host name '{}' is invalid: the prefix '{}' is reserved for {}", name, prefix,
                      owners);
  }
  return {};
}

}  // namespace pairstore
