#include "ha/mirror/journal_repairer.h"

#include "base/crc32c.h"
#include "base/test_hooks.h"
#include "ha/mirror/journal_read_service.h"

namespace pairstore {
namespace {

// Per detection.heartbeat_interval. It holds the event loop for about 0.1 ms.
constexpr uint64_t kScrubBytesPerTick = kMiB;
constexpr uint64_t kMaxAttemptSpan = 128 * kKiB;

}  // namespace

JournalRepairer::JournalRepairer(const NodeContext& node, std::optional<Owner> owner)
    : node_(node),
      ring_(node.replica.get_ring()),
      damage_(ring_.get_damage_table()),
      owner_(std::move(owner)),
      logger_(node.logger.make_event_logger("mirror")),
      inherited_end_offset_(ring_.get_head().offset),
      condition_(node.runtime),
      scrub_timer_(node.runtime, node.get_settings().detection.heartbeat_interval,
                   [this] { scrub_next_records(); }) {
  damage_.reset([this] { condition_.notify_all(); });
  task_ = run_repairs();
}

JournalRepairer::~JournalRepairer() { damage_.reset(nullptr); }

void JournalRepairer::scrub_next_records() {
  lost_offsets_.erase(lost_offsets_.begin(), lost_offsets_.lower_bound(ring_.get_tail().offset));
  if (is_mutation_enabled("journal-scrub")) return;
  const uint64_t begin_offset = scrub_offset_ < ring_.get_head().offset
                                    ? std::max(scrub_offset_, ring_.get_tail().offset)
                                    : ring_.get_tail().offset;
  const uint64_t end_offset = begin_offset + kScrubBytesPerTick;
  std::ignore = ring_.verify_records(begin_offset, end_offset);
  scrub_offset_ = end_offset < ring_.get_head().offset ? end_offset : 0;
}

Task<> JournalRepairer::run_repairs() {
  while (true) {
    co_await condition_.wait_until([this] { return damage_.get_range_count() > 0; });
    for (uint64_t offset = 0;;) {
      const auto ranges = damage_.list_nearby_ranges(offset, kMaxAttemptSpan, ring_.get_capacity());
      if (ranges.empty()) break;
      offset = ranges.back().get_end_offset();
      Attempt attempt = make_attempt(ranges);
      co_await run_attempt(attempt);
    }
    if (damage_.get_range_count() == 0) {
      has_logged_wait_ = false;
    } else {
      co_await sleep_for(node_.runtime, node_.get_settings().detection.heartbeat_interval);
    }
  }
}

JournalRepairer::Attempt JournalRepairer::make_attempt(
    const std::vector<ChecksummedRange>& ranges) const {
  Attempt attempt{.offset = ranges.front().offset,
                  .end_offset = ranges.back().get_end_offset(),
                  .ranges = ranges};
  for (const ChecksummedRange& range : {ranges.front(), ranges.back()}) {
    for (const ChecksummedRange& header : ring_.list_adjacent_headers(range.offset)) {
      attempt.offset = std::min(attempt.offset, header.offset);
      attempt.end_offset = std::max(attempt.end_offset, header.get_end_offset());
    }
  }
  return attempt;
}

Task<> JournalRepairer::run_attempt(Attempt& attempt) {
  for (const ChecksummedRange& range : std::exchange(attempt.ranges, {})) {
    if (owner_ && ring_.is_lost_sector(range)) {
      report_lost_range(range);
    } else {
      attempt.ranges.push_back(range);
    }
  }
  // The damage can be transient, or limited to the copy that a reader has made.
  restore_ranges(attempt, attempt.offset,
                 ring_.get_contiguous_bytes(attempt.offset, attempt.end_offset), "a second read");
  if (attempt.ranges.empty()) co_return;

  // A copy that lacks a record which is not committed yet can still receive it.
  const uint64_t committed_offset = node_.replica.committed.offset;
  const size_t log_disk_count = owner_ ? kQuorumShelfCount : 0;
  const bool has_local_log = node_.local_log.get_id() != 0;
  attempt.pending_read_count = 1 + log_disk_count + (has_local_log ? 1 : 0);
  std::vector<Task<>> reads;
  if (has_local_log) reads.push_back(repair_from_local_log(attempt));
  reads.push_back(repair_from_partner(attempt));
  for (size_t index = 0; index < log_disk_count; ++index) {
    reads.push_back(repair_from_log_disk(attempt, index));
  }
  co_await condition_.wait_until(
      [&] { return attempt.ranges.empty() || attempt.pending_read_count == 0; });
  for (const ChecksummedRange& range : attempt.ranges) {
    handle_failed_repair(range, range.offset < committed_offset,
                         attempt.has_read_all_copies || range.offset < abandoned_end_offset_);
  }
}

Task<> JournalRepairer::repair_from_partner(Attempt& attempt) {
  const Result<Bytes> copy =
      co_await read_partner_journal(node_.runtime, node_.get_settings(), node_.partner,
                                    attempt.offset, attempt.end_offset - attempt.offset);
  if (copy) {
    restore_ranges(attempt, attempt.offset, *copy, "the journal of " + node_.get_partner_name());
  }
  finish_read(attempt, copy.has_value());
}

Task<> JournalRepairer::repair_from_local_log(Attempt& attempt) {
  const uint64_t offset = align_down(attempt.offset, kBlockSize);
  Bytes copy(align_up(attempt.end_offset, kBlockSize) - offset);
  const Status status = co_await node_.local_log.read_blocks(
      node_.get_settings().detection.shelf_timeout, offset, copy);
  if (status) restore_ranges(attempt, offset, copy, "the local log");
  finish_read(attempt, status.has_value());
}

Task<> JournalRepairer::repair_from_log_disk(Attempt& attempt, size_t shelf_index) {
  const uint64_t offset = align_down(attempt.offset, kBlockSize);
  const uint64_t size = align_up(attempt.end_offset, kBlockSize) - offset;
  const ShelfRequest request{.offset = offset % ring_.get_capacity(),
                             .length = static_cast<uint32_t>(size),
                             .disk_index = kLogDiskIndex,
                             .opcode = ShelfOpcode::kRead};
  Completion<Result<ByteSpan>> completion;
  owner_->reservation.send_request(shelf_index, request, {}, completion.make_callback());
  const Result<ByteSpan> copy = co_await completion;
  const bool has_succeeded = copy && copy->size() == size;
  if (has_succeeded) {
    restore_ranges(attempt, offset, *copy,
                   "the disk log on " + node_.shelves[shelf_index]->get_name());
  }
  finish_read(attempt, has_succeeded);
}

void JournalRepairer::finish_read(Attempt& attempt, bool has_succeeded) {
  --attempt.pending_read_count;
  if (!has_succeeded) attempt.has_read_all_copies = false;
  condition_.notify_all();
}

// The same offset of a copy that has missed the record holds an earlier lap. Below feature
// level 4, sectors that end with their own CRC32C have one checksum, so a header must match too.
bool JournalRepairer::has_record_of_range(uint64_t copy_offset, ByteSpan copy,
                                          const ChecksummedRange& range) const {
  const std::vector<ChecksummedRange> headers = ring_.list_adjacent_headers(range.offset);
  if (!headers.empty() && range.offset <= headers.front().offset) return true;  // Not host data.
  return std::ranges::any_of(headers, [&](const ChecksummedRange& header) {
    return header.offset >= copy_offset && header.get_end_offset() <= copy_offset + copy.size() &&
           header.is_content_correct(copy.subspan(header.offset - copy_offset, header.size));
  });
}

void JournalRepairer::restore_ranges(Attempt& attempt, uint64_t copy_offset, ByteSpan copy,
                                     std::string_view source_name) {
  size_t restored_count = 0;
  for (const ChecksummedRange& range : std::exchange(attempt.ranges, {})) {
    const Bytes bytes = copy_bytes(copy.subspan(range.offset - copy_offset, range.size));
    const bool is_crc_match = compute_crc32c(bytes, range.prefix_crc) == range.crc;
    if (!range.is_content_correct(bytes) ||
        (is_crc_match && !has_record_of_range(copy_offset, copy, range))) {
      attempt.ranges.push_back(range);
      continue;
    }
    record_probe("journal.damage_repaired");
    ring_.restore_bytes(range.offset, bytes);
    ++restored_count;
    damage_.resolve_damage(range.offset, ByteSpan(bytes));
  }
  if (restored_count == 0) return;
  damage_.get_counters().repaired_range_count += restored_count;
  logger_.log_warning(
      "repaired {} damaged ranges near journal offset {} from {}; check the memory or device that "
      "holds the journal",
      restored_count, attempt.offset, source_name);
}

void JournalRepairer::handle_failed_repair(const ChecksummedRange& range, bool was_committed,
                                           bool has_read_all_copies) {
  if (!owner_ || range.offset < ring_.get_tail().offset) {
    // The next scrub of a mirror tries again. A read of a freed sector finds it in the store.
    damage_.resolve_damage(
        range.offset,
        make_error(ErrorCode::kUnavailable, "journal offset {} was damaged; retry", range.offset));
    return;
  }
  const bool is_committed = range.offset < node_.replica.committed.offset;
  if (!is_committed && (has_read_all_copies || range.offset >= inherited_end_offset_)) {
    record_probe("journal.uncommitted_record_damaged");
    owner_->on_failure({.code = ErrorCode::kUnavailable,
                        .message = fmt::format("the journal is damaged at offset {}, in a record "
                                               "that is not committed",
                                               range.offset)});
    return;
  }
  if (!was_committed || !has_read_all_copies) {
    record_probe("journal.repair_waits");
    if (has_read_all_copies || std::exchange(has_logged_wait_, true)) return;
    logger_.log_error(
        "the journal is damaged at offset {0}, and no intact copy is reachable; start {1} and "
        "every "
        "shelf, or if {1} is lost, run `pairstore takeover {1} --accept-data-loss`",
        range.offset, node_.get_partner_name());
    return;
  }
  report_lost_range(range);
}

void JournalRepairer::report_lost_range(const ChecksummedRange& range) {
  const auto error =
      make_error(ErrorCode::kIoError, "every copy of journal offset {} is damaged", range.offset);
  if (lost_offsets_.insert(range.offset).second) {
    record_probe("journal.range_lost");
    ++damage_.get_counters().lost_range_count;
    logger_.log_error("{}", error.error().message);
    owner_->on_loss();
  }
  damage_.resolve_damage(range.offset, error);
}

}  // namespace pairstore
