// Compares the nodes' commit receipts with the served history. The journal header stores a receipt
// that the history lacks, so the pool stays offline after that node has stopped again.
#pragma once

#include "ha/mailbox/pool_identity.h"
#include "ha/node_context.h"

namespace pairstore {

using CommitReceipts = std::vector<CommitReceipt>;

// Stores the receipt of position, which is committed in the history of record.
void record_commit(const NodeContext& node, const proto::MailboxRecord& record,
                   const JournalPosition& position);

// Adds this controller's receipts to its heartbeat. record is the newest that it has seen.
void add_commit_receipts(const NodeContext& node, const proto::MailboxRecord& record,
                         proto::PeerStatus& status);
// Returns the receipt in the shelf's mailbox record, or the default one.
CommitReceipt make_shelf_receipt(size_t shelf_index, const proto::ShelfState& state);
CommitReceipt make_shelf_receipt(size_t shelf_index, const proto::MailboxRecord& record);
CommitReceipts list_shelf_receipts(const ShelfStates& shelves);
// Returns the number of shelves with a commit for which is_of_other_history() holds.
size_t count_shelves_of_other_history(const proto::MailboxRecord& record,
                                      const ShelfStates& shelves);
// Returns the receipts in the partner's last heartbeat and in the records of shelves.
CommitReceipts list_remote_receipts(const NodeContext& node, const ShelfStates& shelves);

// Returns a commit that the history of record lacks, from this journal or from remote_receipts.
// Those must have been received before record was read.
std::optional<CommitReceipt> find_missing_commit(const NodeContext& node,
                                                 const proto::MailboxRecord& record,
                                                 const CommitReceipts& remote_receipts = {});
// Stores the result of find_missing_commit(), and fails with kDataLoss if there is one.
Status update_missing_commit(const NodeContext& node, const proto::MailboxRecord& record,
                             const CommitReceipts& remote_receipts);
[[nodiscard]] bool has_missing_commit(const NodeContext& node);
Status make_missing_commit_error(const NodeContext& node, const proto::MailboxRecord& record,
                                 const CommitReceipt& receipt);

// Returns the highest known epoch of the history with the missing commit, or 0 if none is missing.
// The takeover that discards that history needs a higher one.
Epoch get_last_epoch_of_missing_history(const NodeContext& node);

}  // namespace pairstore
