// A committed record was durable on two log disks. If no copy of it is intact, what remains of it
// and of its successors shows which disks may have held it. docs/takeover.md lists the cases.
#include "ha/recovery/log_tail.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/test_hooks.h"
#include "ha/mirror/disk_log_writer.h"
#include "ha/ownership_record.h"
#include "ha/recovery/absent_partner.h"
#include "ha/recovery/record_evidence.h"
#include "journal/position_encoding.h"

namespace pairstore {
namespace {

// The search for record headers ends this far after the head, or after the last one found.
constexpr uint64_t kMaxDamagedRangeSize = 4 * kMiB;
constexpr uint64_t kMaxExaminedRecordSize = kMiB;  // Exceeds the largest record.

// Which headers can belong to a committed record that the chain lacks.
struct TailBounds {
  JournalPosition required;
  JournalPosition head;
  Epoch min_epoch;
  Epoch max_epoch;
  Epoch takeover_epoch;
  uint64_t capacity;
  uint64_t offset_limit;
  bool uses_fallback;  // required is the fallback, not the committed position.
  std::bitset<kQuorumShelfCount> excluded_shelves;
  bool has_pipelined_groups;
};

// What one log disk holds beyond the chain.
struct LogTail {
  bool has_later_records = false;
  uint64_t first_header_offset = UINT64_MAX;  // Of those records.
  // It may hold just the first blocks of the next record, as after a fence during that write.
  bool may_be_truncated = false;
  bool is_unreadable = false;
  bool has_flipped_bit = false;            // The next record was written completely.
  std::set<Lsn> group_end_lsns;            // Of groups of the last owner.
  std::optional<ParityDescriptor> parity;  // The first one that was found.
  uint64_t durable_offset = 0;             // The highest that one of those groups states.
};

// What the three log disks hold beyond the chain. The counts omit excluded shelves.
struct TailSummary {
  std::set<Lsn> group_end_lsns;
  uint64_t durable_offset = 0;
  std::vector<std::string> absent_shelf_names;  // Their log disks are unreadable or were replaced.
  size_t possible_copy_count = 0;
  size_t overtaken_copy_count = 0;  // Of the possible copies.
  size_t broken_copy_count = 0;
  bool has_flipped_copy = false;
};

TailBounds make_tail_bounds(const JournalRing& ring, const proto::MailboxRecord& record,
                            JournalPosition required) {
  // Earlier owners have committed nothing after the committed position that a takeover writes.
  const bool uses_fallback = required != decode_position(record.committed());
  return {.required = required,
          .head = ring.get_head(),
          .min_epoch =
              std::max({Epoch{1}, required.epoch, uses_fallback ? 0 : record.takeover_epoch()}),
          .max_epoch = record.epoch(),
          .takeover_epoch = record.takeover_epoch(),
          .capacity = ring.get_capacity(),
          .offset_limit = ring.get_offset_limit(),
          .uses_fallback = uses_fallback,
          .excluded_shelves = uses_fallback ? 0 : record.excluded_log_shelf_mask(),
          .has_pipelined_groups = supports_feature(record, Feature::kPipelinedGroups)};
}

bool is_later_record(const RecordHeader& header, uint64_t offset, const TailBounds& bounds) {
  const bool has_valid_epoch = header.epoch >= bounds.min_epoch && header.epoch <= bounds.max_epoch;
  if (offset == bounds.head.offset) {
    // A takeover has discarded this record, and nothing has replaced it yet.
    if (is_successor(header, bounds.head) && header.epoch < bounds.min_epoch) return false;
    // The next header is recognized with one of its three links damaged.
    const std::array links{has_valid_epoch, header.lsn == bounds.head.lsn + 1,
                           header.previous_crc == bounds.head.crc};
    if (std::ranges::count(links, true) >= 2) return true;
  }
  const Lsn max_lsn =
      bounds.required.lsn + 1 + ((offset - bounds.required.offset) / kRecordAlignment);
  return has_valid_epoch && header.lsn > bounds.required.lsn && header.lsn <= max_lsn &&
         std::tie(header.epoch, header.lsn) > std::tie(bounds.head.epoch, bounds.head.lsn) &&
         header.type >= RecordType::kPadding && header.type <= RecordType::kCommandResult;
}

// Padding ends a group, unless it fills the end of a lap. An earlier owner's groups do not count,
// because the last takeover can have discarded them although they were durable.
bool is_group_end(const RecordHeader& header, uint64_t end_offset, const TailBounds& bounds) {
  return header.type == RecordType::kPadding && header.crc == compute_prefix_crc(header) &&
         header.epoch >= bounds.takeover_epoch && end_offset % bounds.capacity != 0;
}

// True if the groups that end after the head show that its successor was durable. Unless groups are
// pipelined, the owner ends one only while fewer than kMaxOutstandingGroupCount are not durable.
bool shows_durable_group(size_t group_count, uint64_t durable_offset, const TailBounds& bounds) {
  return durable_offset > bounds.head.offset ||
         (!bounds.has_pipelined_groups && group_count > kMaxOutstandingGroupCount);
}

// True if the disk has no trace of the next record's group, but a later group from its start. A
// write can overtake an earlier one that uses another connection, or whose data is forwarded.
bool is_overtaken(const LogTail& tail, const TailBounds& bounds) {
  return bounds.has_pipelined_groups && !tail.has_flipped_bit && tail.parity &&
         tail.first_header_offset > bounds.head.offset &&
         tail.parity->begin_offset == tail.first_header_offset;
}

bool is_scan_complete(const LogTail& tail, const TailBounds& bounds) {
  return tail.group_end_lsns.size() > kMaxOutstandingGroupCount &&
         shows_durable_group(tail.group_end_lsns.size(), tail.durable_offset, bounds);
}

// Loads what is searched for a flipped bit, and the next header, whose LSN can be damaged.
Task<> load_next_record(JournalCopy& copy, JournalPosition head) {
  co_await copy.load_bytes(head.offset, head.offset + sizeof(RecordHeader));
  const std::optional<RecordHeader> header = copy.find_header(head.offset);
  // One flipped bit leaves one of these links intact, but can be in the record's length.
  if (header && (header->lsn == head.lsn + 1 || header->previous_crc == head.crc)) {
    const uint64_t end_offset = head.offset + kMaxExaminedRecordSize;
    co_await copy.load_bytes(head.offset, end_offset, end_offset);
  }
}

Task<LogTail> scan_log_tail(JournalCopy& copy, const TailBounds& bounds) {
  co_await load_next_record(copy, bounds.head);
  LogTail tail;
  uint64_t end_offset = bounds.head.offset + kMaxDamagedRangeSize;
  for (uint64_t offset = bounds.required.offset;
       offset < std::min(end_offset, bounds.offset_limit) && !is_scan_complete(tail, bounds);
       offset += kRecordAlignment) {
    if (copy.needs_load(offset, offset + sizeof(RecordHeader))) {
      if (copy.may_have_header(offset)) co_await copy.search_headers(offset, end_offset);
      if (!copy.may_have_header(offset)) continue;
      co_await copy.load_bytes(offset, offset + sizeof(RecordHeader), end_offset);
    }
    const std::optional<RecordHeader> header = copy.find_header(offset);
    if (!header || !is_later_record(*header, offset, bounds)) continue;
    const bool is_host_data = co_await is_host_data_header(copy, *header, offset, bounds.head);
    if (is_host_data) continue;
    tail.has_later_records = true;
    tail.first_header_offset = std::min(tail.first_header_offset, offset);
    end_offset = std::max(end_offset, offset + kMaxDamagedRangeSize);
    const uint64_t record_end_offset = get_record_end(*header, offset).offset;
    const uint64_t block_end_offset = align_down(offset, kBlockSize) + kBlockSize;
    tail.may_be_truncated = offset == bounds.head.offset && record_end_offset > block_end_offset;
    if (!tail.parity && header->type == RecordType::kPadding) {
      tail.parity = copy.find_parity_descriptor(block_end_offset);
    }
    if (is_group_end(*header, record_end_offset, bounds)) {
      tail.group_end_lsns.insert(header->lsn);  // The same for the padding's trailer.
      tail.durable_offset = std::max(tail.durable_offset, header->get_durable_offset());
    }
  }
  tail.has_flipped_bit = has_flipped_bit(copy, bounds.head, bounds.min_epoch);
  tail.has_later_records = tail.has_later_records || tail.has_flipped_bit;
  // The last owner's first record replaces any record of an earlier epoch after required.
  const uint64_t first_offset =
      bounds.head.epoch < bounds.takeover_epoch ? bounds.required.offset : bounds.head.offset;
  tail.is_unreadable =
      !copy.is_reachable() ||
      copy.has_unreadable_block(first_offset, tail.has_later_records
                                                  ? end_offset
                                                  : bounds.head.offset + sizeof(RecordHeader));
  co_return tail;
}

Task<bool> try_repair_log_tail(JournalCopy& copy, const TailBounds& bounds) {
  const LogTail tail = co_await scan_log_tail(copy, bounds);
  if (!tail.parity) co_return false;
  co_return co_await copy.try_repair_group(*tail.parity);
}

Task<TailSummary> scan_log_tails(const NodeContext& node, LogDisks& disks,
                                 const TailBounds& bounds) {
  std::vector<Task<LogTail>> scans;
  for (LogDisk& disk : disks) scans.push_back(scan_log_tail(disk.copy, bounds));
  TailSummary summary;
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    LogTail tail = co_await scans[index];
    summary.group_end_lsns.merge(tail.group_end_lsns);
    summary.durable_offset = std::max(summary.durable_offset, tail.durable_offset);
    if (bounds.excluded_shelves[index]) continue;
    const bool is_absent = tail.is_unreadable || !disks[index].is_valid;
    if (is_absent) summary.absent_shelf_names.push_back(node.shelves[index]->get_name());
    if (is_absent || tail.has_later_records) ++summary.possible_copy_count;
    if (!is_absent && is_overtaken(tail, bounds)) {
      record_probe("recovery.overtaken_group");
      ++summary.overtaken_copy_count;
    } else if (tail.has_later_records && !tail.may_be_truncated) {
      ++summary.broken_copy_count;
    }
    summary.has_flipped_copy = summary.has_flipped_copy || tail.has_flipped_bit;
  }
  // The search of a payload is slow, and matters only if the record may be committed.
  for (size_t index = 0; index < kQuorumShelfCount &&
                         summary.possible_copy_count >= kShelfMajority && !summary.has_flipped_copy;
       ++index) {
    const JournalCopy& copy = disks[index].copy;
    const std::optional<RecordHeader> header = copy.find_header(bounds.head.offset);
    if (bounds.excluded_shelves[index] || !header || !is_successor(*header, bounds.head) ||
        header->epoch < bounds.min_epoch) {
      continue;
    }
    summary.has_flipped_copy =
        co_await has_flipped_payload_bit(node.runtime, copy, *header, bounds.head.offset);
  }
  co_return summary;
}

// An owner's journal header has the exact committed position, for the owner's own records.
bool has_committed_later_record(const NodeContext& node, const proto::MailboxRecord& record) {
  const JournalPosition acknowledged = node.replica.journal.get_acknowledged_position();
  return record.current_owner() == node.get_name() && record.takeover_epoch() != 0 &&
         acknowledged.epoch >= record.takeover_epoch() &&
         acknowledged > node.replica.get_ring().get_head();
}

// A stale mirror has received no record since the mailbox's committed position was written.
bool may_partner_hold_later_records(const NodeContext& node, const proto::MailboxRecord& record) {
  return record.current_owner() != node.get_name() ||
         record.mirror_state() != proto::MIRROR_STATE_STALE;
}

// The less the partner's journal costs to read, the weaker the evidence that requires it.
bool needs_partner_journal(const TailSummary& tails, PartnerJournal partner_journal) {
  switch (partner_journal) {
    case PartnerJournal::kRead:
      return false;
    case PartnerJournal::kSkipped:
      return tails.possible_copy_count > tails.overtaken_copy_count;
    case PartnerJournal::kReadFailed:
      return tails.broken_copy_count > 0;
    case PartnerJournal::kAbsent:
      return tails.broken_copy_count >= kShelfMajority;
  }
  std::unreachable();
}

// A log disk can lose every trace of a record, so a copy that was not read can always hold one.
// The loss of an owner beside a stale mirror must not need a command, so that journal is exempt.
Status check_no_copy_omitted(const NodeContext& node, const proto::MailboxRecord& record,
                             const TailSummary& tails, PartnerJournal partner_journal) {
  if (!tails.absent_shelf_names.empty()) {
    record_probe("recovery.waits_for_log_disk");
    return make_error(ErrorCode::kDataLoss,
                      "{0} has no current journal, so only the log disk of {1} can rule out a "
                      "newer write; start {1} with its original log disk, or if that is lost, run "
                      "`pairstore takeover {2} --from-disk-log`",
                      node.get_name(), fmt::join(tails.absent_shelf_names, " or "),
                      node.get_partner_name());
  }
  if (is_in_sync(record) && (partner_journal == PartnerJournal::kAbsent ||
                             partner_journal == PartnerJournal::kReadFailed)) {
    return make_partner_wait_error(node, node.get_name() + " has no current journal");
  }
  return {};
}

}  // namespace

Status check_log_majority(const proto::MailboxRecord& record, const LogDisks& disks) {
  size_t reachable_count = 0;
  size_t valid_count = 0;
  for (const LogDisk& disk : disks) {
    if (!disk.copy.is_reachable()) continue;
    ++reachable_count;
    if (disk.is_valid) ++valid_count;
  }
  if (valid_count >= kShelfMajority) return {};
  if (valid_count == reachable_count) {
    return make_error(ErrorCode::kUnavailable, "fewer than two log disks are readable");
  }
  record_probe("recovery.log_disks_replaced");
  return make_error(ErrorCode::kDataLoss,
                    "the disk log may have a gap: only {0} of the original log disks can be read; "
                    "start {1}, and every shelf with its original log disk, or run `pairstore "
                    "takeover {1} --accept-data-loss`",
                    valid_count, record.current_owner());
}

bool covers_every_commit(const proto::MailboxRecord& record,
                         std::bitset<kQuorumShelfCount> shelves) {
  shelves |= record.excluded_log_shelf_mask();
  return shelves.count() >= kShelfMajority;
}

Status check_log_end_readable(const NodeContext& node, const proto::MailboxRecord& record,
                              const LogDisks& disks) {
  const JournalPosition& head = node.replica.get_ring().get_head();
  std::bitset<kQuorumShelfCount> checked_shelves;
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    const JournalCopy& copy = disks[index].copy;
    checked_shelves[index] =
        disks[index].is_valid && copy.is_reachable() &&
        !copy.has_unreadable_block(head.offset, head.offset + sizeof(RecordHeader));
  }
  if (covers_every_commit(record, checked_shelves)) return {};
  return std::unexpected(make_unreadable_logs_error(node, record));
}

Error make_unreadable_logs_error(const NodeContext& node, const proto::MailboxRecord& record) {
  record_probe("recovery.waits_for_readable_logs");
  return {.code = ErrorCode::kDataLoss,
          .message = fmt::format(
              "fewer than two log disks are readable and original, so {} cannot rule out that it "
              "was reverted to an earlier state; start the shelves and restore the log disks that "
              "their logs name, or run `pairstore takeover {} --accept-data-loss`",
              node.get_name(), record.current_owner())};
}

Task<> search_log_tails(LogDisks& disks, uint64_t offset) {
  std::vector<Task<>> searches;
  for (LogDisk& disk : disks) {
    searches.push_back(disk.copy.search_headers(offset, offset + kMaxDamagedRangeSize));
  }
  for (const Task<>& search : searches) co_await search;
}

Task<bool> try_repair_log_tails(const NodeContext& node, const proto::MailboxRecord& record,
                                LogDisks& disks, JournalPosition required) {
  if (!supports_feature(record, Feature::kLogParity)) co_return false;
  const TailBounds bounds = make_tail_bounds(node.replica.get_ring(), record, required);
  std::vector<Task<bool>> repairs;
  for (LogDisk& disk : disks) repairs.push_back(try_repair_log_tail(disk.copy, bounds));
  bool has_changed = false;
  for (const Task<bool>& repair : repairs) {
    const bool is_repaired = co_await repair;
    has_changed = has_changed || is_repaired;
  }
  co_return has_changed;
}

Task<Status> check_log_tail(const NodeContext& node, const proto::MailboxRecord& record,
                            LogDisks& disks, JournalPosition required,
                            PartnerJournal partner_journal, bool may_omit_copies) {
  if (is_mutation_enabled("log-tail-check")) co_return Status();
  const TailBounds bounds = make_tail_bounds(node.replica.get_ring(), record, required);
  const TailSummary tails = co_await scan_log_tails(node, disks, bounds);

  const Lsn next_lsn = bounds.head.lsn + 1;
  const bool may_be_committed = tails.possible_copy_count >= kShelfMajority;
  if (may_be_committed && !tails.absent_shelf_names.empty()) {
    record_probe("recovery.waits_for_log_disk");
    co_return make_error(
        ErrorCode::kDataLoss,
        "the disk log is damaged or torn at LSN {0}, and an intact copy may be on the log disk of "
        "{1}, which is unreadable or was replaced; start {2}, and {1} with its original log disk, "
        "or if that is lost, run `pairstore takeover {3} --accept-data-loss`",
        next_lsn, fmt::join(tails.absent_shelf_names, " or "), node.get_partner_name(),
        record.current_owner());
  }
  if (shows_durable_group(tails.group_end_lsns.size(), tails.durable_offset, bounds) ||
      (may_be_committed && tails.has_flipped_copy) || has_committed_later_record(node, record)) {
    record_probe("recovery.log_damaged");
    co_return make_error(
        ErrorCode::kDataLoss,
        "the disk log is damaged at LSN {0}, and {1} reaches "
        "no intact copy; start {2} and every shelf, or run `pairstore takeover {3} "
        "--accept-data-loss`",
        next_lsn, node.get_name(), node.get_partner_name(), record.current_owner());
  }
  if (needs_partner_journal(tails, partner_journal) &&
      (bounds.uses_fallback || may_partner_hold_later_records(node, record))) {
    record_probe("recovery.waits_for_partner_journal");
    co_return make_error(
        ErrorCode::kDataLoss,
        "the disk log is damaged or torn at LSN {0}, and an intact copy may be in the journal of "
        "{1}; start {1}, or if it is lost, run `pairstore takeover {2} --accept-data-loss`",
        next_lsn, node.get_partner_name(), record.current_owner());
  }
  if (!may_omit_copies) {
    const Status status = check_no_copy_omitted(node, record, tails, partner_journal);
    if (!status) co_return status;
  }
  if (tails.possible_copy_count > tails.absent_shelf_names.size()) {
    record_probe("recovery.torn_tail");
  }
  co_return Status();
}

}  // namespace pairstore
