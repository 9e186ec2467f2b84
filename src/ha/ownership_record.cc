#include "ha/ownership_record.h"

#include <algorithm>

#include "journal/position_encoding.h"

namespace pairstore {
namespace {

// Returns the position after which records must be written to the disk log before a reply may
// depend on them.
JournalPosition get_disk_log_start(const proto::MailboxRecord& adopted, const NewOwner& owner) {
  const JournalPosition checkpoint = decode_position(adopted.checkpoint());
  if (owner.has_lost_data) return checkpoint;
  if (owner.can_keep_mirror) return owner.head;
  if (!is_in_sync(adopted)) return std::max(checkpoint, decode_position(adopted.disk_log_start()));
  return std::max(decode_position(adopted.committed()), owner.committed.value_or(checkpoint));
}

}  // namespace

proto::MailboxRecord make_ownership_record(const proto::MailboxRecord& adopted,
                                           const NewOwner& owner) {
  proto::MailboxRecord record = adopted;
  record.set_current_owner(owner.name);
  record.set_owner_journal_id(owner.journal_id);
  if (adopted.current_owner() != owner.name) {
    record.set_partner_journal_id(adopted.owner_journal_id());
    record.set_is_giveback_manual(owner.is_giveback_manual);
  }
  const bool keeps_mirror = owner.can_keep_mirror && !owner.has_lost_data;
  record.set_mirror_state(keeps_mirror ? proto::MIRROR_STATE_IN_SYNC : proto::MIRROR_STATE_STALE);
  if (!owner.wrapped_pool_key.empty()) record.set_wrapped_pool_key(owner.wrapped_pool_key);
  if (owner.has_lost_data) record.set_data_generation(adopted.data_generation() + 1);

  const JournalPosition log_start = get_disk_log_start(adopted, owner);
  *record.mutable_disk_log_start() = encode_position(log_start);
  // The former owner may have acknowledged any record up to the head.
  *record.mutable_committed() = encode_position(owner.head);
  if (owner.has_lost_data || log_start == owner.head) {
    record.clear_fallback();
  } else if (is_in_sync(adopted) || !adopted.has_fallback()) {
    *record.mutable_fallback()->mutable_committed() = adopted.committed();
    if (is_in_sync(adopted)) record.mutable_fallback()->set_journal_id(record.partner_journal_id());
  }
  return record;
}

}  // namespace pairstore
