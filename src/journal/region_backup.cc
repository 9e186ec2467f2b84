#include "journal/region_backup.h"

#include <fmt/format.h>

#include <algorithm>

#include "runtime/condition.h"

namespace pairstore {
namespace {

constexpr size_t kBackupBytesPerYield = kMiB;
constexpr uint64_t kMaxSearchedRecordSize = kMiB;  // Exceeds the largest record.

// The header comes last, and so marks a complete copy. Returns false, and changes nothing, if
// backup is the complete copy of another ring.
Task<Result<bool>> try_copy_region(Clock& clock, ByteSpan source, MappedRegion& backup) {
  const MutableByteSpan destination = backup.get_bytes();
  const bool is_complete = load_region_header(destination).has_value();
  for (size_t offset = kBlockSize; offset < source.size(); offset += kBackupBytesPerYield) {
    const ByteSpan part =
        source.subspan(offset, std::min(kBackupBytesPerYield, source.size() - offset));
    if (!std::ranges::equal(part, destination.subspan(offset, part.size()))) {
      if (is_complete) co_return false;
      copy_into(destination.subspan(offset), part);
      if (Status status = backup.sync(offset + part.size()); !status) {
        co_return forward_error(status);
      }
    }
    co_await yield_to_event_loop(clock);
  }
  if (!is_complete) copy_into(destination, source.first(kBlockSize));
  if (Status status = backup.sync(kBlockSize); !status) co_return forward_error(status);
  co_return true;
}

// The ring need not be scanned, because its checkpoint is unknown.
bool has_record_ending_at(const JournalRing& ring, const JournalPosition& position) {
  const uint64_t max_size = std::min(position.offset, kMaxSearchedRecordSize);
  for (uint64_t size = sizeof(RecordHeader); size <= max_size; size += kRecordAlignment) {
    const uint64_t offset = position.offset - size;
    ByteSpan bytes = ring.get_contiguous_bytes(offset, position.offset);
    const std::optional<RecordHeader> header = consume_struct<RecordHeader>(bytes);
    if (header && get_record_end(*header, offset) == position) return true;
  }
  return false;
}

// True if ring holds only boundaries and padding before position, as a new pool's journal does.
// Those records are equal in every installation.
bool has_only_initial_records(const JournalRing& ring, const JournalPosition& position) {
  if (position.offset > ring.get_capacity()) return false;
  for (uint64_t offset = 0; offset < position.offset;) {
    ByteSpan bytes = ring.get_contiguous_bytes(offset, position.offset);
    const std::optional<RecordHeader> header = consume_struct<RecordHeader>(bytes);
    if (!header ||
        (header->type != RecordType::kBoundary && header->type != RecordType::kPadding)) {
      return false;
    }
    offset = get_record_end(*header, offset).offset;
  }
  return true;
}

}  // namespace

Task<bool> may_hold_foreign_records(Clock& clock, const JournalRing& ring,
                                    std::vector<JournalPosition> pool_positions) {
  for (const JournalPosition& position : pool_positions) {
    if (has_record_ending_at(ring, position) && !has_only_initial_records(ring, position)) {
      co_return false;
    }
  }
  for (uint64_t offset = 0; offset < ring.get_capacity(); offset += kBackupBytesPerYield) {
    const ByteSpan part = ring.get_contiguous_bytes(offset, offset + kBackupBytesPerYield);
    if (std::ranges::any_of(part, [](std::byte value) { return value != std::byte{0}; })) {
      co_return true;
    }
    co_await yield_to_event_loop(clock);
  }
  co_return false;
}

Task<Result<std::string>> back_up_region(Runtime& runtime, PoolLocator pool,
                                         size_t controller_index, const JournalRegion& region) {
  const ByteSpan bytes = region.get_bytes();
  for (size_t number = 1;; ++number) {
    const std::string path =
        fmt::format("{}.unidentified.{}", get_journal_path(pool, controller_index), number);
    const auto backup = runtime.map_file(path, pool.pool_index * bytes.size(), bytes.size());
    Result<bool> is_copied = false;
    if (backup) {
      is_copied = co_await try_copy_region(runtime, bytes, **backup);
    } else {
      is_copied = forward_error(backup);
    }
    if (!is_copied) {
      co_return make_error(
          ErrorCode::kFailedPrecondition,
          "the journal may be from another installation, and cannot be copied to "
          "{}: {}; free space or move the journal away, and restart the controller",
          path, is_copied.error().message);
    }
    if (*is_copied) co_return path;
  }
}

}  // namespace pairstore
