// Who may send each operator request to a node, and what the audit log calls it.
#pragma once

#include "config/cluster_config.h"
#include "protocol/admin.pb.h"
#include "protocol/api/roles.h"
#include "protocol/shelf_protocol.h"

namespace pairstore {

struct RequestPolicy {
  // nullopt if no token suffices. A request of a higher role than kReadOnly is a change.
  std::optional<Role> role;
  // Empty if the audit log omits the request.
  std::string action;
  // The request can destroy or hide locked snapshots, so a token suffices only if there is none.
  bool endangers_locked_data = false;
};

RequestPolicy get_request_policy(const PoolLocator& pool, const proto::AdminRequest& request);
RequestPolicy get_request_policy(const PoolLocator& pool, size_t shelf_index,
                                 const ShelfRequest& request);

}  // namespace pairstore
