// Evidence of a commit in a journal's records, whose pages can outlast a power loss that erases the
// receipts in its header.
#pragma once

#include "journal/journal_ring.h"
#include "journal/region_header.h"
#include "protocol/mailbox.pb.h"

namespace pairstore {

// Returns the receipt, without a node_index, of a record in the memory of ring that the history of
// record should have adopted, or the default one.
CommitReceipt find_retained_commit(const JournalRing& ring, const proto::MailboxRecord& record);

}  // namespace pairstore
