// Mailbox records as they are on the shelves' disks, whether or not any process is running.
#pragma once

#include "simulation/cluster/simulated_cluster.h"

namespace pairstore::simulation {

// Returns an empty record if the shelf has none.
proto::MailboxRecord read_stored_record(SimulatedShelf& shelf);

// Replaces the record of a shelf that is not running.
void write_stored_record(SimulatedShelf& shelf, const proto::MailboxRecord& record);

// Returns the newest record on any shelf.
proto::MailboxRecord read_newest_record(SimulatedCluster& cluster);

std::string describe_record(const proto::MailboxRecord& record);

// True if both other shelves record that this one has acknowledged a newer record than old_record.
bool is_rollback_detectable(SimulatedCluster& cluster, size_t shelf_index,
                            const proto::MailboxRecord& old_record);

}  // namespace pairstore::simulation
