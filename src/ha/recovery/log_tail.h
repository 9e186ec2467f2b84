// Decides whether the end of a merged chain is the end of the committed records.
#pragma once

#include <bitset>

#include "ha/recovery/journal_copy.h"

namespace pairstore {

// Fails unless two valid log disks are reachable: with kDataLoss if one has been replaced.
Status check_log_majority(const proto::MailboxRecord& record, const LogDisks& disks);

// True if each record that was committed after record.committed() went to one of these shelves.
// Requires that record is the newest of a mailbox majority.
bool covers_every_commit(const proto::MailboxRecord& record,
                         std::bitset<kQuorumShelfCount> shelves);

// Even a current journal can have been rolled back without a reboot. Fails with kDataLoss if two
// log disks were replaced, or cannot be read at the head of the replica's ring.
Status check_log_end_readable(const NodeContext& node, const proto::MailboxRecord& record,
                              const LogDisks& disks);
Error make_unreadable_logs_error(const NodeContext& node, const proto::MailboxRecord& record);

// What a merge has done with the partner's journal.
enum class PartnerJournal : uint8_t {
  kRead,
  kSkipped,     // Only a tail without any trace of a later record is then accepted.
  kReadFailed,  // The partner is still running.
  kAbsent,
};

// Fails with kDataLoss if a committed record follows the head of the replica's ring, or if one may
// and a copy that cannot be read could hold it. The ring contains required, the newest position
// that the mailbox shows to be committed. Unless may_omit_copies is set, it also fails if a copy
// cannot be read and no other shows a later record.
Task<Status> check_log_tail(const NodeContext& node, const proto::MailboxRecord& record,
                            LogDisks& disks, JournalPosition required,
                            PartnerJournal partner_journal, bool may_omit_copies);

// Repairs each log disk's copy of the group after the head of the replica's ring, and returns true
// if one has changed. required is as for check_log_tail(), or that head if the ring ends before it.
Task<bool> try_repair_log_tails(const NodeContext& node, const proto::MailboxRecord& record,
                                LogDisks& disks, JournalPosition required);

// Does most of the search of check_log_tail() before a merge from offset, which then reads nothing
// beyond the end of the log.
Task<> search_log_tails(LogDisks& disks, uint64_t offset);

}  // namespace pairstore
