#include "ha/journal_resize.h"

#include <algorithm>

#include "config/units.h"
#include "ha/ownership_record.h"

namespace pairstore {

Status check_journal_capacity(const NodeContext& node, const proto::MailboxRecord& record) {
  const uint64_t capacity_bytes = record.journal_capacity_bytes();
  if (capacity_bytes == node.replica.get_ring().get_capacity()) return {};
  const PairConfig& pair = node.pool.get_pair();
  if (capacity_bytes == node.journal_resize.capacity_bytes) {
    return make_error(ErrorCode::kUnavailable,
                      "the journal is being resized; if that does not end, run `pairstore pair "
                      "resize-journal {}` again",
                      pair.name);
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "the pool needs journal_size = {}, but {} runs with {}; correct its cluster "
                    "file, and restart it",
                    format_size((capacity_bytes + kBlockSize) * pair.pools.size()), node.get_name(),
                    format_size(pair.journal_size_bytes));
}

bool has_only_empty_records(const JournalRing& ring) {
  for (Lsn lsn = ring.get_tail().lsn + 1; lsn <= ring.get_head().lsn; ++lsn) {
    const std::optional<JournalRecord> record = ring.read_record(lsn);
    if (!record || (record->header.type != RecordType::kPadding &&
                    record->header.type != RecordType::kBoundary)) {
      return false;
    }
  }
  return true;
}

void seal_record(uint64_t capacity_bytes, proto::MailboxRecord& record) {
  record.set_journal_capacity_bytes(capacity_bytes);
  // A new owner's committed position is the head of its ring.
  *record.mutable_checkpoint() = record.committed();
  *record.mutable_disk_log_start() = record.committed();
  record.clear_earlier_disk_log_starts();
  record.clear_fallback();
  record.set_mirror_state(proto::MIRROR_STATE_STALE);
  // An empty log is complete, so either controller may take the pool, with any journal.
  release_local_logs(/*is_complete=*/true, record);
}

bool is_capacity_decided(const proto::MailboxRecord& record, const ShelfStates& shelves) {
  const auto has_accepted = [&record](const std::optional<proto::ShelfState>& shelf) {
    if (!shelf) return false;
    const proto::MailboxRecord held = decode_mailbox_record(*shelf);
    return held.epoch() == record.epoch() &&
           held.journal_capacity_bytes() == record.journal_capacity_bytes();
  };
  return std::cmp_greater_equal(std::ranges::count_if(shelves, has_accepted), kShelfMajority);
}

Status check_journal_disposable(const JournalRegion& journal, const proto::MailboxRecord& record) {
  const JournalPosition acknowledged = journal.get_acknowledged_position();
  const CommitReceipt& receipt = journal.get_receipt(ReceiptSlot::kLastCommit);
  const auto [epoch, lsn] = std::max(std::pair(acknowledged.epoch, acknowledged.lsn),
                                     std::pair(receipt.epoch, receipt.lsn));
  if (std::pair(epoch, lsn) <= std::pair(record.checkpoint().epoch(), record.checkpoint().lsn())) {
    return {};
  }
  return make_error(ErrorCode::kDataLoss,
                    "the shelves need another journal_size, but this journal has acknowledged LSN "
                    "{} of epoch {}, and their checkpoint ends at LSN {}; restore the shelves' "
                    "newest files, or move the journal away to discard its writes",
                    lsn, epoch, record.checkpoint().lsn());
}

}  // namespace pairstore
