#include "ha/journal_recovery.h"

#include <algorithm>
#include <limits>

#include "base/test_hooks.h"
#include "ha/mailbox/mailbox_quorum.h"
#include "ha/mirror/journal_read_service.h"
#include "journal/position_encoding.h"
#include "runtime/condition.h"

namespace pairstore {
namespace {

constexpr uint64_t kScanBytesPerYield = 4 * kMiB;
constexpr uint64_t kFirstReadSize = 64 * kKiB;
constexpr Duration kVotePollInterval = std::chrono::milliseconds(1);

// The chain of records on one log disk.
struct LogCopy {
  explicit LogCopy(uint64_t capacity) : memory(capacity), ring(memory.get_bytes()) {}

  UninitializedBytes memory;
  JournalRing ring;
  uint64_t disk_id = 0;  // Set once the whole chain has been read.
};

// Returns true if more bytes could extend the chain.
bool extend_over_records(JournalRing& ring, uint64_t end_offset) {
  while (true) {
    const auto record = ring.extend_chain(end_offset);
    if (!record)
      return record.error() == ChainEnd::kIncomplete && end_offset < ring.get_offset_limit();
  }
}

// Reads until the chain ends or has reached end_offset.
Task<> read_log_disk(Clock& clock, Duration vote_timeout, ShelfReservation& reservation,
                     size_t shelf_index, uint64_t end_offset, LogCopy& copy) {
  // The third shelf answers a moment after the majority, and may hold the only undamaged copy.
  const TimePoint deadline = clock.get_time() + vote_timeout;
  while (!reservation.is_voting(shelf_index)) {
    if (clock.get_time() >= deadline) co_return;
    co_await sleep_for(clock, kVotePollInterval);
  }

  const uint64_t disk_id = reservation.get_log_disk_id(shelf_index);
  JournalRing& ring = copy.ring;
  const uint64_t start_offset = ring.get_head().offset;
  uint64_t offset = align_down(start_offset, kBlockSize);
  uint64_t max_length = kFirstReadSize;
  while (extend_over_records(ring, offset) && ring.get_head().offset < end_offset) {
    const uint64_t length =
        ring.get_contiguous_bytes(offset, std::min(offset + max_length, ring.get_offset_limit()))
            .size();
    const ShelfRequest request{.offset = offset % ring.get_capacity(),
                               .length = static_cast<uint32_t>(length),
                               .disk_index = kLogDiskIndex,
                               .opcode = ShelfOpcode::kRead};
    Completion<Result<ByteSpan>> completion;
    reservation.send_request(shelf_index, request, {}, completion.make_callback());
    const Result<ByteSpan> bytes = co_await completion;
    if (!bytes || bytes->size() != length) co_return;
    const uint64_t first_offset = std::max(offset, start_offset);
    PAIRSTORE_CHECK(ring.store_bytes(first_offset, bytes->subspan(first_offset - offset)));
    offset += length;
    max_length = kMaxDiskTransferSize;
  }
  copy.disk_id = disk_id;
}

using LogCopies = std::deque<LogCopy>;

Task<LogCopies> read_log_disks(Clock& clock, const Settings& settings, uint64_t capacity,
                               ShelfReservation& reservation, JournalPosition start,
                               uint64_t end_offset) {
  LogCopies copies;
  std::vector<Task<>> reads;
  for (size_t index = 0; index < kShelfCount; ++index) {
    LogCopy& copy = copies.emplace_back(capacity);
    copy.ring.reset(start);
    reads.push_back(read_log_disk(clock, settings.detection.heartbeat_interval, reservation, index,
                                  end_offset, copy));
  }
  for (const Task<>& read : reads) co_await read;
  co_return copies;
}

Status check_log_majority(const proto::MailboxRecord& record, const LogCopies& copies) {
  size_t readable_count = 0;
  size_t valid_count = 0;
  for (size_t index = 0; index < kShelfCount; ++index) {
    if (copies[index].disk_id == 0) continue;
    ++readable_count;
    if (is_log_disk_valid(record, index, copies[index].disk_id)) ++valid_count;
  }
  if (valid_count >= kShelfMajority) return {};
  if (valid_count == readable_count) {
    return make_error(ErrorCode::kUnavailable, "fewer than two log disks are readable");
  }
  record_probe("recovery.log_disks_replaced");
  return make_error(ErrorCode::kDataLoss,
                    "the disk log may have a gap: only {} of the original log disks can be read; "
                    "start {} with its journal, or run `pairstore takeover {} --accept-data-loss`",
                    valid_count, record.current_owner(), record.current_owner());
}

// Replaces the records of ring after the tail of source with those of source.
Task<> copy_chain(Clock& clock, const JournalRing& source, JournalRing& ring) {
  ring.truncate_suffix(source.get_tail());
  const uint64_t end_offset = std::min(source.get_head().offset, ring.get_offset_limit());
  // Each step starts at the head, so no unverified part of a record waits in the ring.
  for (uint64_t offset = ring.get_head().offset; offset < end_offset;
       offset = ring.get_head().offset) {
    const ByteSpan bytes =
        source.get_contiguous_bytes(offset, std::min(end_offset, offset + kScanBytesPerYield));
    PAIRSTORE_CHECK(ring.store_bytes(offset, bytes));
    extend_over_records(ring, offset + bytes.size());
    if (ring.get_head().offset == offset) break;
    co_await yield_to_event_loop(clock);
  }
}

// Extends ring over the parts of the disk log that earlier epochs wrote, as far as it lacks them.
// Each part ends at a committed position, so any chain that reaches that position is correct.
Task<Status> merge_earlier_parts(Clock& clock, const Settings& settings, JournalRing& ring,
                                 ShelfReservation& reservation,
                                 const proto::MailboxRecord& record) {
  const auto& starts = record.earlier_disk_log_starts();
  for (int index = 0; index < starts.size(); ++index) {
    const JournalPosition start = std::max(decode_position(starts[index]), ring.get_tail());
    const JournalPosition end =
        decode_position(index + 1 < starts.size() ? starts[index + 1] : record.disk_log_start());
    if (end <= start || ring.contains(end) || !ring.contains(start)) continue;
    LogCopies copies = co_await read_log_disks(clock, settings, ring.get_capacity(), reservation,
                                               start, end.offset);
    const auto copy = std::ranges::find_if(
        copies, [&](const LogCopy& candidate) { return candidate.ring.contains(end); });
    if (copy == copies.end()) co_return check_log_majority(record, copies);
    record_probe("recovery.adopted_earlier_disk_log");
    copy->ring.truncate_suffix(end);
    co_await copy_chain(clock, copy->ring, ring);
  }
  co_return Status();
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

}  // namespace

Task<> scan_journal(Clock& clock, JournalRing& ring, JournalPosition checkpoint) {
  ring.reset(checkpoint);
  return scan_from_head(clock, ring);
}

Task<Status> repair_scanned_journal(const NodeContext& node, const proto::MailboxRecord& record) {
  if (is_mutation_enabled("journal-acknowledged-position")) co_return Status();
  JournalRing& ring = node.replica.get_ring();
  const JournalPosition acknowledged = node.replica.journal.get_acknowledged_position();
  while (ring.get_head() < acknowledged) {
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

Task<Result<JournalPosition>> merge_disk_log(Clock& clock, const Settings& settings,
                                             JournalRing& ring, ShelfReservation& reservation,
                                             const proto::MailboxRecord& record,
                                             std::optional<JournalPosition> fallback) {
  const Status merged = co_await merge_earlier_parts(clock, settings, ring, reservation, record);
  if (!merged) co_return forward_error(merged);
  const JournalPosition committed = decode_position(record.committed());
  JournalPosition log_start = std::max(decode_position(record.disk_log_start()), ring.get_tail());
  // The records up to a position that the ring contains need not be read.
  if (ring.contains(committed)) log_start = std::max(log_start, committed);
  if (!ring.contains(log_start)) {
    record_probe("recovery.gap_before_disk_log");
    co_return committed;
  }
  const LogCopies copies =
      co_await read_log_disks(clock, settings, ring.get_capacity(), reservation, log_start,
                              std::numeric_limits<uint64_t>::max());

  // A chain without the committed position belongs to an abandoned epoch, however high that is.
  const auto get_rank = [&](const JournalRing& chain) {
    const auto reaches_position = [&](const JournalPosition& position) {
      return chain.contains(std::max(position, log_start));
    };
    return std::tuple(reaches_position(committed), fallback && reaches_position(*fallback),
                      chain.get_head());
  };
  const JournalRing& newest = std::ranges::max_element(copies, {}, [&](const LogCopy& copy) {
                                return get_rank(copy.ring);
                              })->ring;
  if (get_rank(newest) > get_rank(ring)) {
    record_probe("recovery.adopted_disk_log");
    co_await copy_chain(clock, newest, ring);
  }
  if (const Status status = check_log_majority(record, copies); !status)
    co_return forward_error(status);
  if (!fallback || ring.contains(committed)) co_return committed;
  record_probe("takeover.uses_fallback");
  co_return std::max(*fallback, log_start);
}

}  // namespace pairstore
