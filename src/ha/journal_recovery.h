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

// True if the replica's ring reaches the last record that this journal has acknowledged.
bool has_acknowledged_records(const NodeContext& node);

// Fails with kDataLoss if only the journals hold the newest records, and this one is a copy from
// before the checkpoint. A scan from there cannot tell it from a journal without later records.
Status check_journal_reaches_checkpoint(const NodeContext& node,
                                        const proto::MailboxRecord& record);

// Extends the replica's scanned ring over damaged records, with their copies in the partner's
// journal. Fails with kDataLoss if it still ends before a record that this journal has
// acknowledged. With local logs, also copies the records that only the partner has.
Task<Status> repair_scanned_journal(const NodeContext& node, const proto::MailboxRecord& record);

// For an accepted data loss. If the replica's ring ends at an acknowledged write with a damaged
// payload, replaces that with a lost write, and extends the ring over the later records.
Task<bool> try_skip_damaged_write(const NodeContext& node, const proto::MailboxRecord& record);

// Returns the end of the last group that the records of the ring after record.committed() show to
// have been durable on two log disks.
std::optional<JournalPosition> find_logged_position(const JournalRing& ring,
                                                    const proto::MailboxRecord& record);

// Completes the replica's scanned ring, record by record, from the rest of its own memory, the log
// disks and the partner's journal. Returns a position such that the ring has every committed record
// if it contains that position: record.committed(), or fallback if no chain reaches it.
// has_current_id says that every committed record was written to this journal. may_omit_copies is
// as for check_log_tail().
//
// Fails, after merging what could be read, if fewer than two log disks answer, and with kDataLoss
// if a committed record may follow the ring's head.
Task<Result<JournalPosition>> merge_journal_copies(const NodeContext& node,
                                                   ShelfReservation& reservation,
                                                   const proto::MailboxRecord& record,
                                                   std::optional<JournalPosition> fallback,
                                                   bool has_current_id, bool may_omit_copies);

}  // namespace pairstore
