// Decides which pool the shelves hold, and which of them do not belong to it.
#pragma once

#include <array>

#include "base/types.h"
#include "base/uuid.h"
#include "shelf/client/shelf_client.h"
#include "shelf/shelf_identity.h"

namespace pairstore {

// By quorum shelf: its reply, or nullopt if it has not answered.
using ShelfStates = std::array<std::optional<proto::ShelfState>, kQuorumShelfCount>;

struct PoolIdentity {
  // By shelf: an error if it has answered, and its disks are not the pool's disks of that index.
  std::array<Status, kQuorumShelfCount> shelf_statuses;
  // Two shelves, or one shelf and the journal, agree on the pool.
  bool is_confirmed = false;
  // From the labels of those shelves. Nil if they have none yet.
  Uuid pool_uuid;
  // From their newest record.
  Uuid record_pool_uuid;
};

// journal_pool_uuid is the pool of the caller's journal, or nil. A shelf majority overrules it.
PoolIdentity identify_pool(const ShelfStates& states, const Uuid& journal_pool_uuid);

// True if the shelves are confirmed to hold another pool than the journal.
bool is_foreign_journal(const PoolIdentity& identity, const Uuid& journal_pool_uuid);

enum class JournalOrigin : uint8_t {
  kUnknown,
  kSamePool,
  kOtherPool,  // Than that of the shelf majority.
};

// Identifies a journal of release 0.1.0, which has no UUID, by the records that list its random ID.
JournalOrigin find_journal_origin(const ShelfStates& states, uint64_t journal_id);

// Returns what record says about the disks of a shelf.
proto::ShelfIdentity make_shelf_identity(const proto::MailboxRecord& record, size_t shelf_index);
// Gives each client the identity of its shelf.
void set_shelf_identities(const ShelfClients& shelves, const proto::MailboxRecord& record);

}  // namespace pairstore
