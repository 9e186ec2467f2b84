// An operator's requests to nodes. With a token, each goes through a manager.
#pragma once

#include "base/task.h"
#include "config/cluster_config.h"
#include "protocol/admin.pb.h"
#include "protocol/host.pb.h"
#include "protocol/shelf.pb.h"
#include "protocol/shelf_protocol.h"
#include "runtime/runtime.h"

namespace pairstore {

// Sends request to one pool of one controller on a new connection. A reply with an error code is
// returned as that error.
Task<Result<proto::AdminReply>> send_admin_request(Runtime& runtime, PoolLocator pool,
                                                   size_t controller_index,
                                                   proto::AdminRequest request, Duration timeout);

// Sends a shelf one request, which must need no reservation and be answered with a ShelfState.
Task<Result<proto::ShelfState>> send_shelf_request(Runtime& runtime, PoolLocator pool,
                                                   size_t shelf_index, ShelfRequest request);

// Sends query to the pool's owner on a new connection.
Task<Result<proto::QueryResult>> send_pool_query(Runtime& runtime, PoolLocator pool,
                                                 proto::Query query, Duration timeout);

}  // namespace pairstore
