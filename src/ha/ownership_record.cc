#include "ha/ownership_record.h"

#include <algorithm>

#include "ha/recovery/served_history.h"
#include "journal/position_encoding.h"
#include "protocol/feature_level.h"

namespace pairstore {
namespace {

// Bounds the record's size.
constexpr int kMaxEarlierDiskLogStartCount = 16;

// Returns the newest position up to which two log disks are known to hold the adopted disk log.
JournalPosition find_logged_end(const proto::MailboxRecord& adopted, const NewOwner& owner) {
  const JournalPosition start =
      std::max(decode_position(adopted.checkpoint()), decode_position(adopted.disk_log_start()));
  if (!supports_feature(adopted, Feature::kLogGroups)) return start;
  // Until an owner has committed a record of its own, committed is the end of what it has adopted.
  const JournalPosition committed = decode_position(adopted.committed());
  return std::max({start, committed.epoch >= adopted.takeover_epoch() ? committed : start,
                   owner.logged.value_or(start)});
}

// Returns the newest position that needs no further copy to be committed.
JournalPosition get_disk_log_start(const proto::MailboxRecord& adopted, const NewOwner& owner) {
  const JournalPosition checkpoint = decode_position(adopted.checkpoint());
  if (owner.has_lost_data) return checkpoint;
  if (!is_in_sync(adopted)) return find_logged_end(adopted, owner);
  if (owner.can_keep_mirror) return owner.head;
  return std::max({decode_position(adopted.committed()), owner.committed.value_or(checkpoint),
                   adopted.is_disk_log_complete() ? find_logged_end(adopted, owner) : checkpoint});
}

// Returns the starts of the parts of the adopted disk log that are still needed before log_start.
std::vector<JournalPosition> list_earlier_starts(const proto::MailboxRecord& adopted,
                                                 const NewOwner& owner, JournalPosition log_start) {
  const JournalPosition checkpoint = decode_position(adopted.checkpoint());
  std::vector<JournalPosition> starts;
  // A log that is not complete yet gets its first part from the new owner.
  if (owner.is_sync_enabled) starts.push_back(checkpoint);
  if (!is_in_sync(adopted) || adopted.is_disk_log_complete()) {
    for (const proto::JournalPosition& start : adopted.earlier_disk_log_starts()) {
      starts.push_back(std::max(checkpoint, decode_position(start)));
    }
    starts.push_back(std::max(checkpoint, decode_position(adopted.disk_log_start())));
  }
  std::erase_if(starts, [&](const JournalPosition& start) { return start >= log_start; });
  starts.erase(std::ranges::unique(starts).begin(), starts.end());
  return starts;
}

void set_disk_log(const proto::MailboxRecord& adopted, const NewOwner& owner,
                  proto::MailboxRecord& record) {
  JournalPosition log_start = get_disk_log_start(adopted, owner);
  std::vector<JournalPosition> earlier_starts = list_earlier_starts(adopted, owner, log_start);
  if (std::ssize(earlier_starts) > kMaxEarlierDiskLogStartCount) {
    // Below feature level 3, a part must be on the same two disks, so the last is written again.
    if (supports_feature(adopted, Feature::kLogGroups)) {
      earlier_starts.resize(kMaxEarlierDiskLogStartCount);
    } else if (adopted.is_disk_log_complete()) {
      log_start = earlier_starts.back();
      earlier_starts.pop_back();
    }
  }
  *record.mutable_disk_log_start() = encode_position(log_start);
  record.clear_earlier_disk_log_starts();
  for (const JournalPosition& start : earlier_starts) {
    *record.add_earlier_disk_log_starts() = encode_position(start);
  }
  const bool is_journal_empty = owner.head == decode_position(adopted.checkpoint());
  record.set_is_disk_log_complete(
      owner.is_sync_enabled &&
      (is_journal_empty || (adopted.is_disk_log_complete() && !owner.has_lost_data)));
  if (record.is_disk_log_complete() || owner.has_lost_data) {
    release_local_logs(record.is_disk_log_complete(), record);
  }
}

// True if record, which is the new owner's, logs where that owner would.
bool has_configured_log(const proto::MailboxRecord& record, const NewOwner& owner) {
  if (!has_local_logs(record)) return record.is_disk_log_complete() == owner.is_sync_enabled;
  return owner.uses_local_logs && names_local_log(record, owner.local_log_id);
}

void set_fallback(const proto::MailboxRecord& adopted, proto::MailboxRecord& record) {
  proto::MailboxRecord::Fallback& fallback = *record.mutable_fallback();
  if (is_in_sync(adopted) || !adopted.has_fallback()) {
    fallback.Clear();
    *fallback.mutable_committed() = adopted.committed();
  }
  if (!is_in_sync(adopted)) {
    // The disk log may hold chains that this takeover abandons. Once it has committed the adopted
    // chain, the fallback could not tell that chain from those.
    fallback.set_blocks_commits(true);
  } else if (!adopted.is_disk_log_complete()) {
    fallback.add_journal_ids(adopted.owner_journal_id());
    fallback.add_journal_ids(adopted.partner_journal_id());
  }
}

}  // namespace

void release_local_logs(bool is_complete, proto::MailboxRecord& record) {
  record.set_is_disk_log_complete(is_complete);
  record.clear_local_log_ids();
  record.clear_local_log_end();
}

proto::MailboxRecord make_ownership_record(const proto::MailboxRecord& adopted,
                                           const NewOwner& owner) {
  proto::MailboxRecord record = adopted;
  record.set_current_owner(owner.name);
  record.set_owner_journal_id(owner.journal_id);
  record.set_takeover_epoch(owner.epoch);
  record.set_excluded_log_shelf_mask(adopted.excluded_log_shelf_mask() & owner.absent_shelf_mask);
  record.clear_adopted_epoch_ends();
  // An owner of a lower level would copy the field without updating it.
  if (supports_feature(adopted, Feature::kEpochEnds)) {
    for (const JournalPosition& end : owner.epoch_ends) {
      *record.add_adopted_epoch_ends() = encode_position(end);
    }
  }
  if (adopted.current_owner() != owner.name) {
    record.set_partner_journal_id(adopted.owner_journal_id());
    record.set_is_giveback_manual(owner.is_giveback_manual);
  }
  if (!owner.wrapped_pool_key.empty()) record.set_wrapped_pool_key(owner.wrapped_pool_key);
  if (owner.has_lost_data) {
    record.set_data_generation(adopted.data_generation() + 1);
    record.set_data_loss_epoch(owner.epoch);
  }
  append_served_epoch(adopted, owner, record);

  set_disk_log(adopted, owner, record);
  // The former owner may have acknowledged any record up to the head.
  *record.mutable_committed() = encode_position(owner.head);
  const bool is_head_committed = decode_position(record.disk_log_start()) == owner.head;
  if (owner.has_lost_data || is_head_committed) {
    record.clear_fallback();
  } else {
    set_fallback(adopted, record);
  }
  const bool keeps_mirror = owner.can_keep_mirror && !owner.has_lost_data && is_head_committed &&
                            has_configured_log(record, owner);
  if (has_local_logs(record) && is_in_sync(adopted) && !keeps_mirror) {
    *record.mutable_local_log_end() = record.disk_log_start();
  }
  record.set_mirror_state(keeps_mirror ? proto::MIRROR_STATE_IN_SYNC : proto::MIRROR_STATE_STALE);
  return record;
}

JournalPosition get_first_committed_position(const proto::MailboxRecord& record,
                                             bool is_sync_enabled, uint64_t local_log_id) {
  const bool must_complete_log =
      is_sync_enabled && !record.is_disk_log_complete() && !names_local_log(record, local_log_id);
  return decode_position(must_complete_log ? record.checkpoint() : record.disk_log_start());
}

}  // namespace pairstore
