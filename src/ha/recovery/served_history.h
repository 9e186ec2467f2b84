// The mailbox lists the epochs of the served history, and each node keeps a receipt of the newest
// commit that it has seen. See "A node with a newer write" in docs/takeover.md.
#pragma once

#include <optional>
#include <span>

#include "journal/record.h"
#include "journal/region_header.h"
#include "protocol/mailbox.pb.h"

namespace pairstore {

// Sets served_epochs of record, which a takeover has derived from adopted. epoch_ends is the result
// of list_epoch_ends() for the adopted chain.
void append_served_epoch(const proto::MailboxRecord& adopted,
                         std::span<const JournalPosition> epoch_ends, uint64_t epoch_id,
                         proto::MailboxRecord& record);

// Returns nullopt unless record lists the epoch of position.
std::optional<CommitReceipt> make_commit_receipt(const proto::MailboxRecord& record,
                                                 const JournalPosition& position);

// True if the history of record lacks the commit, and no accepted data loss has discarded it.
// Requires that record is at least as new as any that had a majority when receipt was made.
bool is_commit_missing(const proto::MailboxRecord& record, const CommitReceipt& receipt);

}  // namespace pairstore
