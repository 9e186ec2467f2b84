#pragma once

#include "manager/manager.h"
#include "protocol/api/messages.h"

namespace pairstore {

// Fails unless the client of request has role.
Status check_role(const ApiRequest& request, Role role);

// For a request that can destroy or hide locked snapshots. Succeeds for the cluster secret. A token
// must be an administrator's, and every member pool must confirm that it has no lock.
Status check_no_locks_exist(Manager& manager, const ApiRequest& request);

// Returns the current cluster file, with which nodes attribute requests to the client of request.
ClusterConfig make_caller_config(Manager& manager, const ApiRequest& request);

}  // namespace pairstore
