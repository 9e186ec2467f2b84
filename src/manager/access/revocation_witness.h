// The pools' mailboxes list the newest revocations of tokens. The shelves answer while no pool
// does, so a manager notices even then that it was reverted together with its store.
#pragma once

#include "manager/manager.h"

namespace pairstore {

// Succeeds once the mailbox of each member pool at feature level 5 has the store's newest
// revocations. Requires that the pools have their records.
Status publish_revocations(Manager& manager, Duration timeout);

// Fails unless the mailbox of one of pools is known, and the store has all revocations that any
// of them lists. Does not wait for the store to catch up.
Status check_store_has_revocations(Manager& manager, const std::vector<PoolLocator>& pools);

// Adds the store's revocations to Manager::known_revocations, and restores those that it has lost.
Status synchronize_known_revocations(Manager& manager);

}  // namespace pairstore
