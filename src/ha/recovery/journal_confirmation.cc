#include "ha/recovery/journal_confirmation.h"

#include "ha/mailbox/mailbox_quorum.h"
#include "ha/ownership_record.h"
#include "ha/takeover.h"
#include "journal/position_encoding.h"
#include "runtime/condition.h"

namespace pairstore {
namespace {

size_t count_replaced_log_disks(const ShelfReservation& reservation,
                                const proto::MailboxRecord& record) {
  size_t disk_count = 0;
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    const uint64_t disk_id = reservation.get_log_disk_id(index);
    if (disk_id != 0 && !is_log_disk_valid(record, index, disk_id)) ++disk_count;
  }
  return disk_count;
}

bool has_final_commit(const NodeContext& node, const proto::MailboxRecord& record) {
  const CommitReceipt& receipt = node.replica.journal.get_receipt(ReceiptSlot::kFinalCommit);
  return receipt.epoch != 0 && receipt.epoch == record.takeover_epoch() &&
         receipt.lsn <= node.replica.get_ring().get_head().lsn;
}

// Each commit has waited for both journals.
bool is_confirmed_by_partner(const NodeContext& node, const proto::MailboxRecord& record) {
  const std::optional<proto::PeerStatus>& partner = node.partner.get_recent_status();
  if (!partner || partner->journal_id() != get_other_journal_id(record, node.get_name()))
    return false;
  const JournalPosition acknowledged = decode_position(partner->acknowledged_position());
  return acknowledged.lsn != 0 && acknowledged <= node.replica.get_ring().get_head();
}

}  // namespace

Task<bool> confirm_journal_without_log(const NodeContext& node, const ShelfReservation& reservation,
                                       const proto::MailboxRecord& record) {
  if (!supports_feature(record, Feature::kReplacedLogDisks) ||
      !has_current_journal_id(node, record) ||
      count_replaced_log_disks(reservation, record) < kShelfMajority) {
    co_return false;
  }
  if (has_final_commit(node, record)) co_return true;
  if (!is_in_sync(record) || !is_confirmed_by_partner(node, record)) co_return false;
  // A controller that was reverted with its memory still has a heartbeat from before the revert.
  const uint64_t heartbeat_count = node.partner.get_heartbeat_count();
  while (node.partner.get_recent_status() &&
         node.partner.get_heartbeat_count() == heartbeat_count) {
    co_await sleep_for(node.runtime, node.get_settings().detection.heartbeat_interval);
  }
  co_return is_confirmed_by_partner(node, record);
}

}  // namespace pairstore
