// A takeover abandons the records that it does not adopt, but they stay in journals and on log
// disks. The mailbox describes the adopted chain, so that no rollback brings them back.
#pragma once

#include <vector>

#include "journal/journal_ring.h"
#include "protocol/mailbox.pb.h"

namespace pairstore {

// Returns the last position of each of the ring's newest epochs, the newest first.
std::vector<JournalPosition> list_epoch_ends(const JournalRing& ring);

// True if ring ends in a record that the takeover of record has abandoned.
bool has_abandoned_records(const JournalRing& ring, const proto::MailboxRecord& record);

// Truncates ring before the first such record. Fails if the search meets a damaged record.
Status discard_abandoned_records(JournalRing& ring, const proto::MailboxRecord& record);

// True if the ring ends before an earlier rollback, in an epoch that the record does not list.
// Nothing then shows which of its records that rollback has discarded.
bool may_have_discarded_records(const JournalRing& ring, const proto::MailboxRecord& record);

}  // namespace pairstore
