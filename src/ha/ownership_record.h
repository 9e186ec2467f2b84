// The content of the mailbox record that makes a controller the owner: step 5 of a takeover.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "journal/record.h"
#include "protocol/mailbox.pb.h"

namespace pairstore {

// What the new owner knows besides the adopted record.
struct NewOwner {
  std::string name;
  size_t controller_index = 0;
  Epoch epoch = 0;
  uint64_t epoch_id = 0;  // See proto::ServedEpoch.
  uint64_t journal_id = 0;
  JournalPosition head;                     // The end of the recovered journal.
  std::vector<JournalPosition> epoch_ends;  // See list_epoch_ends().
  // Set if this process has mirrored or owned the pool: a position that it knows to be committed.
  std::optional<JournalPosition> committed;
  // A position in the journal up to which the former owner's disk log is known to be durable.
  std::optional<JournalPosition> logged;
  // The former owner has handed the pool over, and its journal is identical.
  bool can_keep_mirror = false;
  bool is_sync_enabled = false;  // The setting journal.sync.
  bool uses_local_logs = false;  // The setting journal.log.
  uint64_t local_log_id = 0;
  uint32_t absent_shelf_mask = 0;  // Bit i is set if quorum shelf i is not reserved.
  bool has_lost_data = false;
  bool is_giveback_manual = false;
  std::string wrapped_pool_key;  // Empty unless the pool is new and encrypted.
};

inline bool is_in_sync(const proto::MailboxRecord& record) {
  return record.mirror_state() == proto::MIRROR_STATE_IN_SYNC;
}

// True if some committed records after the checkpoint are durable only in the local logs.
inline bool has_local_logs(const proto::MailboxRecord& record) {
  return !record.local_log_ids().empty();
}

inline bool names_local_log(const proto::MailboxRecord& record, uint64_t log_id) {
  return std::ranges::count(record.local_log_ids(), log_id) > 0;
}

// Requires that two log disks hold every committed record after the checkpoint, if is_complete.
void release_local_logs(bool is_complete, proto::MailboxRecord& record);

// Returns the ID that record has for the journal of the partner of controller_name.
inline uint64_t get_other_journal_id(const proto::MailboxRecord& record,
                                     const std::string& controller_name) {
  return record.current_owner() == controller_name ? record.partner_journal_id()
                                                   : record.owner_journal_id();
}

// The mailbox sets the result's epoch and version.
proto::MailboxRecord make_ownership_record(const proto::MailboxRecord& adopted,
                                           const NewOwner& owner);

// Returns the position after which the owner that wrote record must copy its journal to the disk
// log before a reply may depend on it.
JournalPosition get_first_committed_position(const proto::MailboxRecord& record,
                                             bool is_sync_enabled, uint64_t local_log_id = 0);

}  // namespace pairstore
