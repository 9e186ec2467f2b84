// A current journal can have been rolled back without a reboot. Two original log disks rule that
// out. If they were replaced, so does the evidence in this file.
#pragma once

#include "base/task.h"
#include "ha/node_context.h"
#include "shelf/client/shelf_reservation.h"

namespace pairstore {

// True if two log disks were replaced, and the replica's ring has every commit according to the
// orderly stop of its owner or to the partner's current journal.
Task<bool> confirm_journal_without_log(const NodeContext& node, const ShelfReservation& reservation,
                                       const proto::MailboxRecord& record);

}  // namespace pairstore
