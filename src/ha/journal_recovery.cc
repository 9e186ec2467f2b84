#include "ha/journal_recovery.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "ha/mirror/journal_read_service.h"
#include "ha/recovery/chain_merge.h"
#include "ha/recovery/log_tail.h"
#include "journal/position_encoding.h"
#include "runtime/condition.h"

namespace pairstore {
namespace {

// Returns true if more bytes could extend the chain.
bool extend_over_records(JournalRing& ring, uint64_t end_offset) {
  while (true) {
    const auto record = ring.extend_chain(end_offset);
    if (!record)
      return record.error() == ChainEnd::kIncomplete && end_offset < ring.get_offset_limit();
  }
}

Task<> scan_from_head(Clock& clock, JournalRing& ring) {
  for (uint64_t end_offset = ring.get_head().offset + kScanBytesPerYield;
       extend_over_records(ring, end_offset); end_offset += kScanBytesPerYield) {
    co_await yield_to_event_loop(clock);
  }
}

// Returns false unless the partner has an intact successor of the ring's head.
Task<bool> copy_next_record_from_partner(const NodeContext& node) {
  JournalRing& ring = node.replica.get_ring();
  const uint64_t offset = ring.get_head().offset;
  const Result<Bytes> header_bytes = co_await read_partner_journal(
      node.runtime, node.get_settings(), node.partner, offset, sizeof(RecordHeader));
  if (!header_bytes) co_return false;
  ByteSpan input = *header_bytes;
  const RecordHeader header = consume_struct<RecordHeader>(input).value_or(RecordHeader());
  if (header.lsn != ring.get_head().lsn + 1) co_return false;
  const Result<Bytes> record =
      co_await read_partner_journal(node.runtime, node.get_settings(), node.partner, offset,
                                    get_record_size(header.get_payload_size()));
  co_return record&& ring.try_append_copy(*record);
}

// Returns the positions at which the parts of the disk log start. Each of them is committed.
std::vector<JournalPosition> list_part_starts(const proto::MailboxRecord& record) {
  std::vector<JournalPosition> starts;
  for (const auto& start : record.earlier_disk_log_starts()) {
    starts.push_back(decode_position(start));
  }
  starts.push_back(decode_position(record.disk_log_start()));
  return starts;
}

// Returns the newest position up to which the ring is known to hold the right records.
JournalPosition find_merge_start(const JournalRing& ring, const proto::MailboxRecord& record) {
  if (const JournalPosition committed = decode_position(record.committed());
      ring.contains(committed)) {
    return committed;
  }
  JournalPosition merge_start = ring.get_tail();
  for (const JournalPosition& start : list_part_starts(record)) {
    if (ring.contains(start)) merge_start = std::max(merge_start, start);
  }
  return merge_start;
}

// Extends the ring from start with the best chain in the two journals and the log disks.
// targets is as for find_best_chain().
Task<Status> merge_copies(const NodeContext& node, LogDisks& log_disks, JournalCopy& partner_copy,
                          JournalPosition start, std::vector<JournalPosition> targets) {
  JournalRing& ring = node.replica.get_ring();
  JournalCopy local_copy(ring);
  std::vector<JournalCopy*> copies{&local_copy, &partner_copy};
  for (LogDisk& disk : log_disks) copies.push_back(&disk.copy);

  MergedChain chain = co_await find_best_chain(node.runtime, copies, start, targets);
  if (!chain.contains_target.front() && partner_copy.is_reachable()) {
    partner_copy = open_partner_journal(node, start.offset);
    chain = co_await find_best_chain(node.runtime, copies, start, targets);
  }
  if (!ring.contains(chain.head)) record_probe("recovery.adopted_disk_log");
  if (chain.extents.size() > 1) record_probe("recovery.merged_copies");
  co_return co_await adopt_chain(node.runtime, chain, ring);
}

}  // namespace

Task<> scan_journal(Clock& clock, JournalRing& ring, JournalPosition checkpoint) {
  ring.reset(checkpoint);
  return scan_from_head(clock, ring);
}

bool has_acknowledged_records(const NodeContext& node) {
  return node.replica.get_ring().get_head() >= node.replica.journal.get_acknowledged_position();
}

Task<Status> repair_scanned_journal(const NodeContext& node, const proto::MailboxRecord& record) {
  if (is_mutation_enabled("journal-acknowledged-position")) co_return Status();
  JournalRing& ring = node.replica.get_ring();
  const JournalPosition acknowledged = node.replica.journal.get_acknowledged_position();
  while (!has_acknowledged_records(node)) {
    const Lsn damaged_lsn = ring.get_head().lsn + 1;
    const bool is_repaired = co_await copy_next_record_from_partner(node);
    if (!is_repaired) {
      record_probe("recovery.journal_damaged");
      co_return make_error(ErrorCode::kDataLoss,
                           "the journal of {0} is damaged at LSN {1}, but it has acknowledged LSN "
                           "{2}; start {3}, or if that journal is damaged too, run `pairstore "
                           "takeover {4} --accept-data-loss`",
                           node.get_name(), damaged_lsn, acknowledged.lsn, node.get_partner_name(),
                           record.current_owner());
    }
    record_probe("recovery.record_repaired");
    ++ring.get_damage_table().get_counters().repaired_range_count;
    node.logger.log_warning("repaired journal record {} from the journal of {}", damaged_lsn,
                            node.get_partner_name());
    co_await scan_from_head(node.runtime, ring);
  }
  co_return Status();
}

Task<Result<JournalPosition>> merge_journal_copies(const NodeContext& node,
                                                   ShelfReservation& reservation,
                                                   const proto::MailboxRecord& record,
                                                   std::optional<JournalPosition> fallback,
                                                   bool has_current_id) {
  const JournalRing& ring = node.replica.get_ring();
  const JournalPosition committed = decode_position(record.committed());
  const JournalPosition log_start =
      std::max(decode_position(record.disk_log_start()), ring.get_tail());
  // A chain without the committed position belongs to an abandoned epoch, however high that is.
  std::vector<JournalPosition> targets{committed};
  if (fallback) targets.push_back(std::max(*fallback, log_start));
  targets.push_back(log_start);

  const JournalPosition start = find_merge_start(ring, record);
  LogDisks log_disks = co_await open_log_disks(node, reservation, record, start.offset);
  // The pair link can be slow, so the partner supplies older records only if no other copy does.
  JournalCopy partner_copy = open_partner_journal(node, committed.offset);
  const Status merged = co_await merge_copies(node, log_disks, partner_copy, start, targets);
  if (!merged) co_return forward_error(merged);
  for (const JournalPosition& part_start : list_part_starts(record)) {
    if (part_start > start && ring.contains(part_start)) {
      record_probe("recovery.adopted_earlier_disk_log");
    }
  }

  if (!ring.contains(log_start)) record_probe("recovery.gap_before_disk_log");
  if (const Status status = check_log_majority(record, log_disks); !status) {
    co_return forward_error(status);
  }
  const bool uses_fallback = fallback && !ring.contains(committed);
  if (uses_fallback) record_probe("takeover.uses_fallback");
  const JournalPosition required = uses_fallback ? std::max(*fallback, log_start) : committed;
  if (!ring.contains(required) || (has_current_id && has_acknowledged_records(node))) {
    co_return required;
  }
  const Status complete =
      co_await check_log_tail(node, record, log_disks, required, partner_copy.is_reachable());
  if (!complete) co_return forward_error(complete);
  co_return required;
}

}  // namespace pairstore
