#include "ha/recovery/local_log_recovery.h"

#include "base/test_hooks.h"
#include "ha/journal_recovery.h"
#include "ha/ownership_record.h"
#include "ha/recovery/absent_partner.h"
#include "ha/recovery/chain_merge.h"
#include "ha/takeover.h"
#include "journal/position_encoding.h"

namespace pairstore {
namespace {

constexpr size_t kMaxConcurrentLocalReadCount = 4;
constexpr uint64_t kMaxLocalRecordSize = kMiB;  // Exceeds the largest record.
// Records of up to this size can follow the committed position in the log's header.
constexpr uint64_t kMaxUnrecordedLogSize = 8 * kMiB;
constexpr int kLocalReadTimeoutPeriods = 4;  // Of detection.shelf_timeout.

bool has_journal_fallback(const proto::MailboxRecord& record) {
  return !record.fallback().journal_ids().empty();
}

// False if record needs the journal to prove that it took part in every commit, and it cannot.
bool has_required_journal_id(const NodeContext& node, const proto::MailboxRecord& record) {
  if (is_in_sync(record)) return has_current_journal_id(node, record);
  return !has_journal_fallback(record) || find_fallback_journal_id(node, record) != 0;
}

// Returns the newest position that record shows to be in both local logs.
JournalPosition get_logged_position(const proto::MailboxRecord& record) {
  return std::max(decode_position(is_in_sync(record) ? record.committed() : record.local_log_end()),
                  decode_position(record.checkpoint()));
}

// The records after a damaged one are of use once the partner has supplied that one, and the
// partner reads only the ring.
Task<> copy_blocks_after_damage(Clock& clock, JournalCopy& log, uint64_t end_offset,
                                JournalRing& ring) {
  record_probe("local_log.damaged");
  end_offset = std::min(end_offset, ring.get_offset_limit());
  for (uint64_t offset = ring.get_head().offset; offset < end_offset;) {
    const uint64_t size = kBlockSize - (offset % kBlockSize);
    co_await log.load_bytes(offset, offset + size, end_offset);
    if (const auto bytes = log.find_bytes(offset, size)) {
      PAIRSTORE_CHECK(ring.store_bytes(offset, *bytes));
    }
    offset += size;
    if (offset % kScanBytesPerYield == 0) co_await yield_to_event_loop(clock);
  }
}

// False if the log can be a copy from before the checkpoint of record. A scan from there cannot
// tell such a log from one without later records. Fails if the log cannot be read.
Task<Result<bool>> check_log_reaches_checkpoint(LocalLog& log, const JournalCopy& log_copy,
                                                const proto::MailboxRecord& record,
                                                Duration timeout) {
  const JournalPosition checkpoint = decode_position(record.checkpoint());
  // The logs end at local_log_end, so they never had a later checkpoint.
  if (!is_in_sync(record) && checkpoint.offset > record.local_log_end().offset()) co_return true;
  if (log.get_committed_position() >= checkpoint) co_return true;
  const std::optional<RecordHeader> next = log_copy.find_header(checkpoint.offset);
  if (next && is_successor(*next, checkpoint)) co_return true;

  // The header lags, so look for the checkpoint's boundary record, which has no payload.
  const uint64_t offset = checkpoint.offset - sizeof(RecordHeader);
  Bytes block(kBlockSize);
  const Status status = co_await log.read_blocks(timeout, align_down(offset, kBlockSize), block);
  if (!status) co_return forward_error(status);
  ByteSpan bytes = ByteSpan(block).subspan(offset % kBlockSize);
  const std::optional<RecordHeader> boundary = consume_struct<RecordHeader>(bytes);
  const bool has_boundary = boundary && get_record_end(*boundary, offset) == checkpoint;
  co_return has_boundary;
}

void restore_journal_id(const NodeContext& node, const proto::MailboxRecord& record,
                        bool reaches_checkpoint) {
  JournalRegion& journal = node.replica.journal;
  JournalPosition acknowledged = node.local_log.get_committed_position();
  if (reaches_checkpoint) {
    record_probe("local_log.journal_id_restored");
    acknowledged =
        std::max({acknowledged, journal.get_ring().get_head(), get_logged_position(record)});
  } else {
    record_probe("local_log.precedes_checkpoint");
    // The partner needs the ID to take the pool, so the journal gets it if
    // check_journal_reaches_checkpoint() will refuse that journal itself.
    if (!is_in_sync(record) || acknowledged.lsn == 0) return;
  }
  journal.set_acknowledged_position(acknowledged);
  if (!is_in_sync(record)) {
    journal.set_retained_journal_id(record.fallback().journal_ids(0));
  } else if (record.current_owner() == node.get_name()) {
    journal.set_journal_id(record.owner_journal_id());
  } else {
    journal.set_journal_id(record.partner_journal_id());
  }
}

// Returns the heartbeat of a partner that has evaluated record with a current journal, if the
// local logs decide where the journal ends.
const proto::PeerStatus* find_current_partner(const NodeContext& node,
                                              const proto::MailboxRecord& record) {
  const std::optional<proto::PeerStatus>& partner = node.partner.get_recent_status();
  const bool is_current = partner && partner->record_epoch() == record.epoch() &&
                          partner->journal_id() == get_other_journal_id(record, node.get_name());
  return is_current && is_in_sync(record) && has_local_logs(record) && !node.replica.is_indexed &&
                 has_current_journal_id(node, record)
             ? &*partner
             : nullptr;
}

}  // namespace

Task<bool> restore_from_local_log(const NodeContext& node, const proto::MailboxRecord& record) {
  if (!has_local_logs(record)) co_return true;
  LocalLog& log = node.local_log;
  const Duration timeout = kLocalReadTimeoutPeriods * node.get_settings().detection.shelf_timeout;
  const bool has_header = co_await log.load_header(timeout);
  if (!has_header) co_return false;
  JournalRing& ring = node.replica.get_ring();
  const JournalPosition logged = get_logged_position(record);
  const bool has_id = has_required_journal_id(node, record);
  if (!names_local_log(record, log.get_id())) co_return true;
  // Even such a journal can be a recent copy, so the log may continue it.
  const bool seems_complete = has_id && ring.contains(logged) && has_acknowledged_records(node);
  if (!seems_complete) record_probe("local_log.read");

  JournalCopy ring_copy(ring);
  JournalCopy log_copy(ring, std::bind_front(&LocalLog::read_blocks, &log, timeout),
                       kMaxConcurrentLocalReadCount);
  const std::array copies{&ring_copy, &log_copy};
  const JournalPosition scanned_head = ring.get_head();
  // The ring's pages can be of any age, and so hold a branch that a resync has replaced.
  const std::array targets{decode_position(record.committed()), logged};
  const MergedChain chain = co_await find_best_chain(
      node.runtime, copies, seems_complete ? scanned_head : ring.get_tail(),
      seems_complete ? std::span<const JournalPosition>()
                     : std::span<const JournalPosition>(targets));
  const Status adopted = co_await adopt_chain(node.runtime, chain, ring);
  if (has_id && is_in_sync(record)) {
    // The header of an old copy would keep a journal that is complete again from being used.
    JournalRegion& journal = node.replica.journal;
    const JournalPosition restored =
        ring.get_head() > scanned_head ? ring.get_head() : JournalPosition();
    journal.set_acknowledged_position(
        std::max({journal.get_acknowledged_position(), restored, log.get_committed_position()}));
  }
  if (seems_complete && has_acknowledged_records(node)) co_return true;
  const uint64_t head_offset = ring.get_head().offset;
  const uint64_t committed_offset = std::max(logged.offset, log.get_committed_position().offset);
  if (adopted && head_offset < committed_offset) {
    co_await copy_blocks_after_damage(
        node.runtime, log_copy, committed_offset + (has_id ? 0 : kMaxUnrecordedLogSize), ring);
  }
  if (!adopted || !log_copy.is_reachable() ||
      log_copy.has_unreadable_block(head_offset, head_offset + kMaxLocalRecordSize)) {
    co_return false;
  }
  if (has_id) co_return true;
  const Result<bool> reaches_checkpoint =
      co_await check_log_reaches_checkpoint(log, log_copy, record, timeout);
  if (reaches_checkpoint) restore_journal_id(node, record, *reaches_checkpoint);
  co_return reaches_checkpoint.has_value();
}

std::optional<JournalPosition> find_partner_position(const NodeContext& node,
                                                     const proto::MailboxRecord& record) {
  const proto::PeerStatus* partner = find_current_partner(node, record);
  if (partner == nullptr || partner->lacks_mirrored_records() ||
      is_mutation_enabled("local-log-comparison")) {
    return std::nullopt;
  }
  return std::max(decode_position(partner->journal_head()),
                  decode_position(partner->acknowledged_position()));
}

Status check_mirrored_records(const NodeContext& node, const proto::MailboxRecord& record) {
  const proto::PeerStatus* partner = find_current_partner(node, record);
  if (partner == nullptr || record.current_owner() != node.get_name() ||
      is_mutation_enabled("local-log-comparison")) {
    return {};
  }
  const JournalRing& ring = node.replica.get_ring();
  const JournalPosition head = decode_position(partner->journal_head());
  if (head.lsn <= ring.get_tail().lsn || ring.contains(head)) return {};
  return make_partner_wait_error(
      node, fmt::format("the journal of {} lacks the mirrored LSN {}", node.get_name(), head.lsn));
}

}  // namespace pairstore
