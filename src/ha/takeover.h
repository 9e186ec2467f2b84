// Takeover, giveback and restart recovery: the one procedure by which a controller takes a pool.
#pragma once

#include "frontend/host_front_end.h"
#include "ha/ownership.h"

namespace pairstore {

class Standby;

struct TakeoverRequest {
  enum class ResizeStep : uint8_t {
    kNone,
    kSeal,     // If the journal is empty, write a record for the pending size instead of serving.
    kConfirm,  // Only give a majority to such a record, which may be on one shelf.
  };

  std::string reason;
  // The record epoch that reason is about. A newer record needs a new decision.
  Epoch observed_epoch = 0;
  bool from_disk_log = false;
  bool accept_data_loss = false;
  // An operator has chosen not to wait for nodes that merely might hold a newer write.
  bool may_omit_absent_nodes = false;
  // accept_data_loss has ended a wait for the partner, so writes may be lost even without a gap.
  bool has_omitted_partner = false;
  // From the first sign of the owner's failure to the decision. Zero if there was no failure.
  Duration detection_time{};
  ResizeStep resize_step = ResizeStep::kNone;

  bool operator==(const TakeoverRequest&) const = default;
};

struct TakeoverResult {
  std::string data_loss;  // Describes the discarded records. Empty if there are none.
};

// Step 1. Fails if record does not allow this controller to take the pool, as far as can be told
// without reading the journal.
Status check_takeover_allowed(const NodeContext& node, const proto::MailboxRecord& record,
                              const TakeoverRequest& request);

// Fails if record names another owner, which has data that this controller could not read from the
// shelves that have answered it.
Status check_data_reachable(const NodeContext& node, const proto::MailboxRecord& record,
                            ShelfStateGetter get_shelf_state);

// True if, by the record, every committed record was written to this controller's journal.
bool has_current_journal_id(const NodeContext& node, const proto::MailboxRecord& record);

// Returns the ID under which the record's fallback names this controller's journal, or 0.
uint64_t find_fallback_journal_id(const NodeContext& node, const proto::MailboxRecord& record);

// Fails with kDataLoss unless the replica's scanned ring reaches the record's committed position.
Status check_journal_complete(const NodeContext& node, const proto::MailboxRecord& record);

// Performs ResizeStep::kConfirm with a new mailbox. Returns the cause of the epoch's end.
Task<Error> confirm_sealed_record(const NodeContext& node, Mailbox& mailbox, Epoch observed_epoch);

// On success, ownership serves the hosts. It must be new.
Task<Result<TakeoverResult>> take_pool(const NodeContext& node, Standby& standby,
                                       Ownership& ownership, HostFrontEnd& hosts,
                                       const TakeoverRequest& request);

}  // namespace pairstore
