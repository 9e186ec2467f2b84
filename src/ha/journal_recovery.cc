#include "ha/journal_recovery.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "ha/mirror/journal_read_service.h"
#include "ha/mirror/mirror_protocol.h"
#include "ha/ownership_record.h"
#include "ha/recovery/chain_merge.h"
#include "ha/recovery/journal_confirmation.h"
#include "ha/recovery/local_log_recovery.h"
#include "ha/recovery/log_tail.h"
#include "ha/recovery/record_evidence.h"
#include "ha/recovery/record_splice.h"
#include "journal/position_encoding.h"
#include "runtime/condition.h"

namespace pairstore {
namespace {

// The search for the start of an abandoned branch goes back this far, and then 4 times as far.
constexpr uint64_t kFirstBranchSearchBytes = 256 * kKiB;
constexpr uint64_t kBranchSearchFactor = 4;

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

// Copies the successor of the ring's head, if it is intact in bytes, which start at begin_offset.
bool try_copy_next_record(JournalRing& ring, uint64_t begin_offset, ByteSpan bytes) {
  const ByteSpan rest =
      bytes.subspan(std::min(ring.get_head().offset - begin_offset, bytes.size()));
  ByteSpan payload = rest;
  const std::optional<RecordHeader> header = consume_struct<RecordHeader>(payload);
  if (!header) return false;
  const uint64_t record_size = get_record_size(header->get_payload_size());
  return record_size <= rest.size() && ring.try_append_copy(rest.first(record_size));
}

// Copies as many records up to end as one read of the partner's journal covers, and returns their
// number.
Task<size_t> copy_records_from_partner(const NodeContext& node, JournalPosition end) {
  JournalRing& ring = node.replica.get_ring();
  const uint64_t offset = ring.get_head().offset;
  const uint64_t size = ring.get_contiguous_bytes(offset, offset + kMaxJournalReadSize).size();
  const Result<Bytes> bytes =
      co_await read_partner_journal(node.runtime, node.get_settings(), node.partner, offset, size);
  size_t record_count = 0;
  while (bytes && ring.get_head() < end && try_copy_next_record(ring, offset, *bytes)) {
    ++record_count;
    co_await scan_from_head(node.runtime, ring);
  }
  co_return record_count;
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
JournalPosition find_verified_position(const JournalRing& ring, const proto::MailboxRecord& record,
                                       std::vector<JournalPosition> targets) {
  std::ranges::copy(list_part_starts(record), std::back_inserter(targets));
  std::erase_if(targets, [&](const JournalPosition& target) { return !ring.contains(target); });
  targets.push_back(ring.get_tail());
  return std::ranges::max(targets);
}

// Returns the positions from which to search for a chain that contains required, in order. The ring
// may end in an abandoned branch, whose start is unknown but seldom far back.
std::vector<JournalPosition> list_merge_starts(const JournalRing& ring, JournalPosition verified,
                                               JournalPosition required) {
  std::vector<JournalPosition> starts;
  const uint64_t end_offset = std::min(ring.get_head().offset, required.offset);
  for (uint64_t distance = kFirstBranchSearchBytes; verified.offset + distance < end_offset;
       distance *= kBranchSearchFactor) {
    if (const auto start = ring.find_position(end_offset - distance)) starts.push_back(*start);
  }
  starts.push_back(verified);
  if (is_mutation_enabled("log-branch-search") && verified < required) return {ring.get_head()};
  return starts;
}

Task<Status> adopt_merged_chain(const NodeContext& node, const MergedChain& chain) {
  JournalRing& ring = node.replica.get_ring();
  if (!ring.contains(chain.head)) record_probe("recovery.adopted_disk_log");
  if (chain.extents.size() > 1) record_probe("recovery.merged_copies");
  return adopt_chain(node.runtime, chain, ring);
}

// Extends the ring to required, which is known to be committed, and reads only what the ring lacks.
// Leaves the ring unchanged if that finds no chain.
Task<Status> fill_missing_records(const NodeContext& node, std::span<JournalCopy* const> copies,
                                  JournalPosition required) {
  JournalRing& ring = node.replica.get_ring();
  if (ring.contains(required)) co_return Status();
  const MergedChain chain = co_await follow_chain(node.runtime, copies, ring.get_head(), required);
  if (chain.head != required) co_return Status();
  record_probe("recovery.filled_missing_records");
  co_return co_await adopt_merged_chain(node, chain);
}

// Extends the ring with the best chain in copies. targets is as for find_best_chain(), and each
// chain that is complete contains the one at required_index.
Task<Status> merge_copies(const NodeContext& node, const proto::MailboxRecord& record,
                          std::span<JournalCopy* const> copies,
                          std::vector<JournalPosition> targets, size_t required_index) {
  const JournalRing& ring = node.replica.get_ring();
  const JournalPosition required = targets[required_index];
  const Status filled = co_await fill_missing_records(node, copies, required);
  if (!filled) co_return filled;

  const JournalPosition verified = find_verified_position(ring, record, targets);
  MergedChain chain;
  for (const JournalPosition& start : list_merge_starts(ring, verified, required)) {
    chain = co_await find_best_chain(node.runtime, copies, start, targets);
    if (!chain.contains_target[required_index]) continue;
    if (start.offset < required.offset) record_probe("recovery.replaced_abandoned_branch");
    break;
  }
  co_return co_await adopt_merged_chain(node, chain);
}

}  // namespace

Task<> scan_journal(Clock& clock, JournalRing& ring, JournalPosition checkpoint) {
  ring.reset(checkpoint);
  return scan_from_head(clock, ring);
}

bool has_acknowledged_records(const NodeContext& node) {
  return node.replica.get_ring().get_head() >= node.replica.journal.get_acknowledged_position();
}

Status check_journal_reaches_checkpoint(const NodeContext& node,
                                        const proto::MailboxRecord& record) {
  const JournalPosition acknowledged = node.replica.journal.get_acknowledged_position();
  const JournalPosition checkpoint = decode_position(record.checkpoint());
  if (node.replica.is_indexed || !is_in_sync(record) || record.is_disk_log_complete() ||
      acknowledged.lsn == 0 ||
      std::pair(acknowledged.epoch, acknowledged.lsn) >=
          std::pair(checkpoint.epoch, checkpoint.lsn)) {
    return {};
  }
  record_probe("recovery.journal_precedes_checkpoint");
  return make_error(
      ErrorCode::kDataLoss,
      "the journal has a gap: that of {} ends at LSN {}, before the checkpoint at LSN "
      "{}; start {} with its journal, or if that is lost, run `pairstore takeover {} "
      "--accept-data-loss`",
      node.get_name(), acknowledged.lsn, checkpoint.lsn, node.get_partner_name(),
      record.current_owner());
}

Task<Status> repair_scanned_journal(const NodeContext& node, const proto::MailboxRecord& record) {
  if (is_mutation_enabled("journal-acknowledged-position")) co_return Status();
  JournalRing& ring = node.replica.get_ring();
  const JournalPosition acknowledged = node.replica.journal.get_acknowledged_position();
  while (!has_acknowledged_records(node)) {
    const Lsn damaged_lsn = ring.get_head().lsn + 1;
    const size_t repaired_count = co_await copy_records_from_partner(node, acknowledged);
    if (repaired_count == 0) {
      record_probe("recovery.journal_damaged");
      co_return make_error(ErrorCode::kDataLoss,
                           "the journal of {0} is damaged at LSN {1}, but it has acknowledged LSN "
                           "{2}; start {3}, or if that journal is damaged too, run `pairstore "
                           "takeover {4} --accept-data-loss`",
                           node.get_name(), damaged_lsn, acknowledged.lsn, node.get_partner_name(),
                           record.current_owner());
    }
    record_probe("recovery.record_repaired");
    ring.get_damage_table().get_counters().repaired_range_count += repaired_count;
    node.logger.log_warning("repaired journal record {} and {} later ones from the journal of {}",
                            damaged_lsn, repaired_count - 1, node.get_partner_name());
  }
  // Only the longer of two local logs shows that the other has not lost a committed record.
  const JournalPosition partner_end =
      find_partner_position(node, record).value_or(JournalPosition());
  while (ring.get_head() < partner_end) {
    const size_t copied_count = co_await copy_records_from_partner(node, partner_end);
    if (copied_count == 0) break;
    record_probe("local_log.extended_from_partner");
  }
  co_return Status();
}

Task<bool> try_skip_damaged_write(const NodeContext& node, const proto::MailboxRecord& record) {
  JournalRing& ring = node.replica.get_ring();
  if (!supports_feature(record, Feature::kLostWrites) || node.replica.is_indexed) co_return false;
  const JournalCopy copy(ring);
  const std::optional<RecordHeader> header = find_next_write_header(copy, ring.get_head());
  const JournalPosition acknowledged = node.replica.journal.get_acknowledged_position();
  if (!header ||
      std::pair(header->epoch, header->lsn) > std::pair(acknowledged.epoch, acknowledged.lsn)) {
    co_return false;
  }
  // The link of the next header confirms the length and the CRC in this one. No acknowledged record
  // depends on those of the last one.
  const JournalPosition end = get_record_end(*header, ring.get_head().offset);
  const std::optional<RecordHeader> next = copy.find_header(end.offset);
  const bool is_last = header->epoch == acknowledged.epoch && header->lsn == acknowledged.lsn;
  if (!is_last && (!next || !is_successor(*next, end))) co_return false;
  if (!ring.try_append_copy(make_lost_write(*header))) co_return false;
  record_probe("recovery.skipped_damaged_write");
  co_await scan_from_head(node.runtime, ring);
  co_return true;
}

std::optional<JournalPosition> find_logged_position(const JournalRing& ring,
                                                    const proto::MailboxRecord& record) {
  if (is_mutation_enabled("log-write-back")) return ring.get_head();
  const Lsn first_lsn = std::max(ring.get_tail().lsn, record.committed().lsn());
  for (Lsn lsn = ring.get_head().lsn; lsn > first_lsn; --lsn) {
    const std::optional<JournalRecord> last = ring.read_record(lsn);
    // An earlier owner's groups can have been overwritten.
    if (!last || last->header.epoch < record.takeover_epoch()) break;
    if (const uint64_t durable_offset = last->header.get_durable_offset()) {
      record_probe("recovery.found_durable_group");
      return ring.find_position(durable_offset);
    }
  }
  return std::nullopt;
}

namespace {

void record_adopted_parts(const JournalRing& ring, const proto::MailboxRecord& record,
                          JournalPosition start) {
  for (const JournalPosition& part_start : list_part_starts(record)) {
    if (part_start > start && ring.contains(part_start)) {
      record_probe("recovery.adopted_earlier_disk_log");
    }
  }
}

// The part of the partner's journal that a merge reads.
enum class PartnerRange : uint8_t { kNone, kAfterHead, kAll };

PartnerJournal classify_partner_journal(const NodeContext& node, const proto::MailboxRecord& record,
                                        PartnerRange range, const JournalCopy& copy) {
  if (range == PartnerRange::kNone) return PartnerJournal::kSkipped;
  if (copy.is_reachable()) return PartnerJournal::kRead;
  return is_partner_journal_available(node, record) ? PartnerJournal::kReadFailed
                                                    : PartnerJournal::kAbsent;
}

bool has_partner_restarted(const NodeContext& node) {
  const std::optional<proto::PeerStatus>& partner = node.partner.get_recent_status();
  return partner && partner->role() == proto::PeerStatus::ROLE_STANDBY &&
         !partner->is_journal_indexed();
}

// Repeats merge_copies() after each record that a splice rebuilds.
Task<Status> merge_and_splice_copies(const NodeContext& node, const proto::MailboxRecord& record,
                                     std::span<JournalCopy* const> copies,
                                     std::vector<JournalPosition> targets, size_t required_index) {
  Status merged = co_await merge_copies(node, record, copies, targets, required_index);
  while (merged && !is_mutation_enabled("log-record-merge")) {
    const Result<bool> is_appended =
        co_await try_append_spliced_record(node.runtime, copies, node.replica.get_ring());
    if (!is_appended) co_return forward_error(is_appended);
    if (!*is_appended) break;
    record_probe("recovery.spliced_record");
    merged = co_await merge_copies(node, record, copies, targets, required_index);
  }
  co_return merged;
}

// Repeats merge_and_splice_copies() after each group that its parity repairs. Returns the first of
// targets if the ring contains it, and otherwise the one at required_index.
Task<Result<JournalPosition>> merge_and_repair_copies(const NodeContext& node,
                                                      const proto::MailboxRecord& record,
                                                      std::span<JournalCopy* const> copies,
                                                      LogDisks& log_disks,
                                                      std::vector<JournalPosition> targets,
                                                      size_t required_index, bool has_current_id) {
  const JournalRing& ring = node.replica.get_ring();
  while (true) {
    const Status merged =
        co_await merge_and_splice_copies(node, record, copies, targets, required_index);
    if (!merged) co_return forward_error(merged);
    const JournalPosition required = targets[ring.contains(targets.front()) ? 0 : required_index];
    const bool has_gap = !ring.contains(required);
    if (!has_gap && has_current_id && has_acknowledged_records(node)) co_return required;
    const JournalPosition start = has_gap ? ring.get_head() : required;
    const bool is_repaired = co_await try_repair_log_tails(node, record, log_disks, start);
    if (!is_repaired) co_return required;
    record_probe("recovery.repaired_from_parity");
  }
}

Task<Result<JournalPosition>> merge_selected_copies(const NodeContext& node,
                                                    ShelfReservation& reservation,
                                                    const proto::MailboxRecord& record,
                                                    std::optional<JournalPosition> fallback,
                                                    bool has_current_id, bool may_omit_copies,
                                                    PartnerRange partner_range) {
  JournalRing& ring = node.replica.get_ring();
  const JournalPosition committed = decode_position(record.committed());
  const JournalPosition log_start =
      std::max(decode_position(record.disk_log_start()), ring.get_tail());
  // A chain without the committed position belongs to an abandoned epoch, however high that is.
  std::vector<JournalPosition> targets{committed};
  if (fallback) targets.push_back(std::max(*fallback, log_start));
  targets.push_back(log_start);
  if (partner_range == PartnerRange::kAfterHead) targets.push_back(ring.get_head());

  const JournalPosition start = find_verified_position(ring, record, targets);
  LogDisks log_disks = co_await open_log_disks(node, reservation, record);
  JournalCopy local_copy(ring);
  JournalCopy partner_copy = open_partner_journal(node, record);
  std::vector<JournalCopy*> copies{&local_copy};
  for (LogDisk& disk : log_disks) copies.push_back(&disk.copy);
  if (partner_range != PartnerRange::kNone) copies.push_back(&partner_copy);
  const size_t required_index = fallback ? 1 : 0;
  if (!has_current_id) {
    co_await search_log_tails(log_disks, std::max(ring.get_head().offset, committed.offset));
  }
  const Result<JournalPosition> merged = co_await merge_and_repair_copies(
      node, record, copies, log_disks, targets, required_index, has_current_id);
  if (!merged) co_return forward_error(merged);
  const JournalPosition required = *merged;
  record_adopted_parts(ring, record, start);

  if (!ring.contains(log_start)) record_probe("recovery.gap_before_disk_log");
  const bool is_journal_current = has_current_id && has_acknowledged_records(node);
  if (is_journal_current) {
    const bool is_confirmed = co_await confirm_journal_without_log(node, reservation, record);
    if (is_confirmed) co_return committed;
  }
  if (const Status status = check_log_majority(record, log_disks); !status) {
    // A current journal needs one original log disk, if the mailbox excludes the third.
    if (!is_journal_current || status.error().code != ErrorCode::kDataLoss) {
      co_return forward_error(status);
    }
    const Status readable = check_log_end_readable(node, record, log_disks);
    if (!readable) co_return forward_error(readable);
    co_return committed;
  }
  if (fallback && !ring.contains(committed)) record_probe("takeover.uses_fallback");
  if (!ring.contains(required)) co_return required;
  Status complete;
  if (is_journal_current) {
    complete = check_log_end_readable(node, record, log_disks);
  } else {
    complete = co_await check_log_tail(
        node, record, log_disks, required,
        classify_partner_journal(node, record, partner_range, partner_copy), may_omit_copies);
  }
  if (!complete) co_return forward_error(complete);
  co_return required;
}

}  // namespace

Task<Result<JournalPosition>> merge_journal_copies(const NodeContext& node,
                                                   ShelfReservation& reservation,
                                                   const proto::MailboxRecord& record,
                                                   std::optional<JournalPosition> fallback,
                                                   bool has_current_id, bool may_omit_copies) {
  if (!has_current_id) co_await wait_for_starting_partner(node, record);
  PartnerRange partner_range = PartnerRange::kAll;
  // Each read from the partner could take a second, and the log disks almost always suffice.
  if (node.health.is_link_unsound()) {
    record_probe("recovery.skips_slow_partner");
    const Result<JournalPosition> required = co_await merge_selected_copies(
        node, reservation, record, fallback, has_current_id, may_omit_copies, PartnerRange::kNone);
    const JournalRing& ring = node.replica.get_ring();
    if (ring.contains(decode_position(record.committed()))) {
      // A power loss can also have erased the last record from both log disks.
      if (required && (has_current_id || !has_partner_restarted(node))) co_return required;
      // No branch can replace a record of the newest epoch.
      if (ring.get_head().epoch == record.epoch()) partner_range = PartnerRange::kAfterHead;
    }
  }
  co_return co_await merge_selected_copies(node, reservation, record, fallback, has_current_id,
                                           may_omit_copies, partner_range);
}

}  // namespace pairstore
