#include "ha/recovery/absent_partner.h"

#include <algorithm>

#include "ha/ownership_record.h"
#include "ha/recovery/local_log_recovery.h"
#include "ha/takeover.h"
#include "journal/position_encoding.h"

namespace pairstore {
namespace {

// A shelf counts heartbeats in memory, and gets one only from a controller that has passed this
// check. So its files have not been replaced since then.
bool has_uninterrupted_majority(const ShelfStates& shelves) {
  const auto is_uninterrupted = [](const std::optional<proto::ShelfState>& shelf) {
    return shelf && !shelf->mailbox_record().empty() && shelf->heartbeat_count() > 0;
  };
  return std::cmp_greater_equal(std::ranges::count_if(shelves, is_uninterrupted), kShelfMajority);
}

// True if the newest records could be missing here and in the disk log, and be in the partner's
// journal. One journal file or the disk log alone can be old or damaged without a trace.
bool needs_partner_records(const NodeContext& node, const proto::MailboxRecord& record) {
  if (!is_in_sync(record)) return false;
  return !has_current_journal_id(node, record) ||
         (!node.replica.is_indexed && !record.is_disk_log_complete());
}

bool is_of_other_pool(const proto::PeerStatus& partner, const proto::MailboxRecord& record) {
  const Uuid pool_uuid = Uuid::from_bytes(partner.pool_uuid()).value_or(Uuid());
  return !pool_uuid.is_nil() && pool_uuid.to_bytes() != record.pool_uuid();
}

}  // namespace

Status make_partner_wait_error(const NodeContext& node, std::string_view cause) {
  return make_error(ErrorCode::kDataLoss,
                    "{0}, so only {1} can rule out a newer write; start {1} and every shelf with "
                    "their own files and check the pair link, or if {1} is lost and no file was "
                    "restored from a copy, run `pairstore takeover {1} --from-disk-log`",
                    cause, node.get_partner_name());
}

Status check_partner_not_needed(const NodeContext& node, const proto::MailboxRecord& record,
                                const ShelfStates& shelves, const proto::PeerStatus* partner) {
  if (record.epoch() == 0) return {};
  const bool is_partner_foreign = partner != nullptr && is_of_other_pool(*partner, record);
  // Its journal is no better than an empty one, and no shelf agrees with it.
  const auto has_answered = [](const auto& shelf) { return shelf.has_value(); };
  if (is_partner_foreign && std::ranges::all_of(shelves, has_answered)) return {};

  if ((partner == nullptr || is_partner_foreign) && !has_uninterrupted_majority(shelves)) {
    return make_partner_wait_error(node, "the shelves have restarted");
  }
  if (!needs_partner_records(node, record)) return {};
  if (partner == nullptr || partner->record_epoch() < record.epoch()) {
    return make_partner_wait_error(node,
                                   fmt::format("the journal of {} may be old", node.get_name()));
  }
  // A copy that lacks only the writes after the mailbox's committed position looks current. Without
  // the disk log, only the partner's own journal shows those.
  if (has_local_logs(record) && has_current_journal_id(node, record) &&
      partner->journal_id() != get_other_journal_id(record, node.get_name())) {
    return make_partner_wait_error(
        node, fmt::format("the journal of {} may be old, and {} has lost its local log",
                          node.get_name(), node.get_partner_name()));
  }
  if (Status status = check_mirrored_records(node, record); !status) return status;
  // An owner journals each record before it sends it.
  const JournalPosition& head = node.replica.get_ring().get_head();
  const bool is_older = has_local_logs(record)
                            ? find_partner_position(node, record) > head
                            : !record.is_disk_log_complete() &&
                                  record.current_owner() == node.get_name() &&
                                  decode_position(partner->journal_head()) > head;
  if (is_older) {
    return make_partner_wait_error(
        node, fmt::format("the journal of {} is an old copy that ends at LSN {}", node.get_name(),
                          head.lsn));
  }
  return {};
}

}  // namespace pairstore
