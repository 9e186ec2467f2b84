// The steps of "Resizing the journal" in docs/takeover.md that concern the mailbox.
#pragma once

#include "ha/mailbox/mailbox_quorum.h"
#include "ha/node_context.h"

namespace pairstore {

// Fails unless record is for a ring of this controller's size.
Status check_journal_capacity(const NodeContext& node, const proto::MailboxRecord& record);

// True if no live record changes anything: each is a padding or a boundary.
bool has_only_empty_records(const JournalRing& ring);

// Changes the record of a new owner into one that has no live records and needs a ring of
// capacity_bytes. Requires has_only_empty_records() for the ring that the takeover has recovered.
void seal_record(uint64_t capacity_bytes, proto::MailboxRecord& record);

// True if a majority of shelves has accepted record's capacity in one epoch. No owner with another
// ring size can follow then.
bool is_capacity_decided(const proto::MailboxRecord& record, const ShelfStates& shelves);

// Fails if journal has acknowledged a write that record's checkpoint does not include.
Status check_journal_disposable(const JournalRegion& journal, const proto::MailboxRecord& record);

}  // namespace pairstore
