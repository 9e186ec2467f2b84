#include "journal/region_backup.h"

#include <fmt/format.h>

#include <algorithm>

#include "runtime/condition.h"

namespace pairstore {
namespace {

constexpr size_t kBackupBytesPerYield = kMiB;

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

}  // namespace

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
