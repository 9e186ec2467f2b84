// Finds the end of a pool's journal when no running controller knows it.
#pragma once

#include "base/task.h"
#include "ha/node_context.h"
#include "journal/journal_ring.h"
#include "protocol/mailbox.pb.h"
#include "shelf/client/shelf_reservation.h"

namespace pairstore {

// Resets ring to checkpoint, and extends it over the chain of records in its memory.
Task<> scan_journal(Clock& clock, JournalRing& ring, JournalPosition checkpoint);

// Extends the replica's scanned ring over damaged records, with their copies in the partner's
// journal. Fails with kDataLoss if it still ends before a record that this journal has
// acknowledged.
Task<Status> repair_scanned_journal(const NodeContext& node, const proto::MailboxRecord& record);

// Completes a scanned ring from the disk log, and returns a position such that the ring has every
// committed record if it contains that position: record.committed(), or fallback if no copy of the
// journal reaches it. Fails if fewer than two valid log disks could be read, after merging those
// that could: with kDataLoss if one has been replaced.
Task<Result<JournalPosition>> merge_disk_log(Clock& clock, const Settings& settings,
                                             JournalRing& ring, ShelfReservation& reservation,
                                             const proto::MailboxRecord& record,
                                             std::optional<JournalPosition> fallback);

}  // namespace pairstore
