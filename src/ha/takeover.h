// Takeover, giveback and restart recovery: the one procedure by which a controller takes a pool.
#pragma once

#include "ha/ownership.h"
#include "ha/takeover_trace.h"

namespace pairstore {

struct TakeoverRequest {
  std::string reason;
  // The record epoch that reason is about. A newer record needs a new decision.
  Epoch observed_epoch = 0;
  bool from_disk_log = false;
  bool accept_data_loss = false;
  // From the first sign of the owner's failure to the decision. Zero if there was no failure.
  Duration detection_time{};

  bool operator==(const TakeoverRequest&) const = default;
};

struct TakeoverResult {
  std::string data_loss;  // Describes the discarded records. Empty if there are none.
};

// Step 1. Fails if record does not allow this controller to take the pool, as far as can be told
// without reading the journal.
Status check_takeover_allowed(const NodeContext& node, const proto::MailboxRecord& record,
                              const TakeoverRequest& request);

// Fails with kDataLoss unless the replica's scanned ring reaches the record's committed position.
Status check_journal_complete(const NodeContext& node, const proto::MailboxRecord& record);

// Steps 3 to 6. The caller has done step 1 and closed the mirror connection, which is step 2,
// before it created ownership. On success, ownership is ready to serve.
Task<Result<TakeoverResult>> take_pool(const NodeContext& node, Ownership& ownership,
                                       const TakeoverRequest& request, TakeoverTrace& trace);

}  // namespace pairstore
