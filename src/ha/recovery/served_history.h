// The mailbox lists the epochs of the served history, and each node keeps a receipt of the newest
// commit that it has seen. See "A node with a newer write" in docs/takeover.md.
#pragma once

#include <optional>

#include "ha/ownership_record.h"
#include "journal/record.h"
#include "journal/region_header.h"
#include "protocol/mailbox.pb.h"

namespace pairstore {

// Sets served_epochs of record, which a takeover has derived from adopted, and attended_epochs.
void append_served_epoch(const proto::MailboxRecord& adopted, const NewOwner& owner,
                         proto::MailboxRecord& record);

// Raises the node's element of attended_epochs, if record has one. See CommitReceipt::node_index.
void record_attendance(size_t node_index, Epoch epoch, proto::MailboxRecord& record);

// Returns nullopt unless record lists the epoch of position.
std::optional<CommitReceipt> make_commit_receipt(const proto::MailboxRecord& record,
                                                 const JournalPosition& position);

// True if the history of record lacks the commit, and no accepted data loss has discarded it.
// Requires that record is at least as new as any that had a majority when receipt was made.
bool is_commit_missing(const proto::MailboxRecord& record, const CommitReceipt& receipt);

// True if record shows by itself that it does not descend from the commit, whenever it was written.
bool is_of_other_history(const proto::MailboxRecord& record, const CommitReceipt& receipt);

}  // namespace pairstore
