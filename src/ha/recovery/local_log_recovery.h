// Recovery of a pool whose newest records are durable only in the controllers' local logs. See
// "Local logs" in docs/takeover.md.
#pragma once

#include "ha/node_context.h"

namespace pairstore {

// Completes the replica's scanned ring from the local log, if record names that log and the ring
// may lack one of its records. The journal then gets back the ID that a power loss has revoked.
// Returns false if the log could not be read.
Task<bool> restore_from_local_log(const NodeContext& node, const proto::MailboxRecord& record);

// Returns the last record that the partner's current journal has shown, if this restarted
// controller must have it before it takes the pool. Only the epoch and the LSN are always set.
std::optional<JournalPosition> find_partner_position(const NodeContext& node,
                                                     const proto::MailboxRecord& record);

// Fails if this controller is a restarted owner whose chain does not contain its mirror's. It was
// then reverted, or has not copied the mirror's last records.
Status check_mirrored_records(const NodeContext& node, const proto::MailboxRecord& record);

}  // namespace pairstore
