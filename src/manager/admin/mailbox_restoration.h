#pragma once

#include "base/task.h"
#include "config/cluster_config.h"
#include "runtime/runtime.h"

namespace pairstore {

// Ends the outage of a pool that has one voting shelf left: copies that shelf's mailbox record to
// each other shelf that still has all its original data disks. A newer record may have existed on
// the lost mailbox disks, so the operator must have accepted a data loss.
//
// Returns a report for the operator. It is empty, and nothing has changed, unless all shelves
// answer, such a shelf exists and the record names owner_name.
Task<Result<std::string>> restore_mailbox_majority(Runtime& runtime, PoolLocator pool,
                                                   std::string owner_name);

}  // namespace pairstore
