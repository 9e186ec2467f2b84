// When a takeover must wait for the partner. See "A restart without the partner" in
// docs/takeover.md.
#pragma once

#include "ha/mailbox/pool_identity.h"
#include "ha/node_context.h"

namespace pairstore {

Status make_partner_wait_error(const NodeContext& node, std::string_view cause);

// Fails with kDataLoss if only the partner could show that the shelves or this controller's journal
// lack an acknowledged write, and it has not ruled that out. partner is a heartbeat whose shelf
// versions the read of record has used, or null.
Status check_partner_not_needed(const NodeContext& node, const proto::MailboxRecord& record,
                                const ShelfStates& shelves, const proto::PeerStatus* partner);

}  // namespace pairstore
