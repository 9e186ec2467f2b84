#include "journal/region_backup.h"

#include <algorithm>

#include "runtime/condition.h"

namespace pairstore {
namespace {

constexpr size_t kBackupBytesPerYield = kMiB;

// The header comes last, and so marks a complete copy.
Task<Status> copy_region(Clock& clock, ByteSpan source, MappedRegion& backup) {
  const MutableByteSpan destination = backup.get_bytes();
  const bool is_complete = load_region_header(destination).has_value();
  for (size_t offset = kBlockSize; offset < source.size(); offset += kBackupBytesPerYield) {
    const ByteSpan part =
        source.subspan(offset, std::min(kBackupBytesPerYield, source.size() - offset));
    if (!std::ranges::equal(part, destination.subspan(offset, part.size()))) {
      if (is_complete)
        co_return make_error(ErrorCode::kFailedPrecondition, "it holds another journal");
      copy_into(destination.subspan(offset), part);
      if (Status status = backup.sync(offset + part.size()); !status) co_return status;
    }
    co_await yield_to_event_loop(clock);
  }
  if (!is_complete) copy_into(destination, source.first(kBlockSize));
  co_return backup.sync(kBlockSize);
}

}  // namespace

Task<Result<std::string>> back_up_region(Runtime& runtime, PoolLocator pool,
                                         size_t controller_index, const JournalRegion& region) {
  const std::string path = get_journal_path(pool, controller_index) + ".unidentified";
  const ByteSpan bytes = region.get_bytes();
  const auto backup = runtime.map_file(path, pool.pool_index * bytes.size(), bytes.size());
  Status status = backup ? Status() : forward_error(backup);
  if (status) status = co_await copy_region(runtime, bytes, **backup);
  if (status) co_return path;
  co_return make_error(ErrorCode::kFailedPrecondition,
                       "the journal may be from another installation, and cannot be copied to {}: "
                       "{}; move that file or the journal away, and restart the controller",
                       path, status.error().message);
}

}  // namespace pairstore
