#include "store/log/block_reader.h"

#include "base/sector_checksum.h"
#include "base/test_hooks.h"

namespace pairstore {
namespace {

// Longer reads come from streams and backups, which would evict the blocks that are read again.
constexpr uint64_t kMaxCachedReadBlocks = 16;
// A longer iteration has a backlog of reads. They must not wait for copies into the cache, which
// cause a page fault each while it grows after a start or a takeover.
constexpr Duration kMaxCachingIterationDuration = std::chrono::microseconds(250);

std::unexpected<Error> make_lost_block_error(VolumeId volume_id, uint64_t block_index,
                                             BlockPointer pointer) {
  return make_error(ErrorCode::kIoError,
                    "the {} of the block at offset {} of volume ID {} are unreadable; see "
                    "'pairstore loss list'",
                    pointer == kUnmappedBlock ? "map entries" : "contents",
                    block_index * kBlockSize, volume_id);
}

}  // namespace

void BlockReader::read_sectors(const ReadView& view, const StoreRead& read,
                               Callback<Status> on_complete) {
  PAIRSTORE_CHECK(read.destination.size() == read.range.block_count * kBlockSize);
  reads_.add_task(
      run_read(view, read.range, read.unneeded_sectors, read.destination, std::move(on_complete)));
}

Task<> BlockReader::run_read(const ReadView& view, BlockRange range, SectorMasks unneeded_sectors,
                             MutableByteSpan destination, Callback<Status> on_complete) {
  const uint64_t unavailable_pages = pages_.get_counters().unavailable_pages;
  Status status = co_await fill_destination(view, range, unneeded_sectors, destination);
  if (!status && pages_.get_counters().unavailable_pages != unavailable_pages) {
    status.error().code = ErrorCode::kUnavailable;
  }
  if (!status && status.error().code != ErrorCode::kUnavailable)
    on_failure_(view.map.family_ids.get_family_id(range.volume_id), get_block_interval(range));
  std::exchange(on_complete, nullptr)(std::move(status));
}

Task<Status> BlockReader::read_partial_block(const BlockMapState& map, VolumeId volume_id,
                                             uint64_t block_index, SectorMask sectors,
                                             std::byte* destination) {
  record_probe("store.partial_block_read");
  std::memset(destination, 0, kBlockSize);
  const std::vector<BlockPart> parts =
      co_await find_block_parts(pages_, map, volume_id, block_index);
  for (const BlockPart& part : parts) {
    if ((part.sectors & sectors) == 0 || part.pointer.address == 0) continue;
    if (!is_stored_block(part.pointer)) {
      co_return make_lost_block_error(volume_id, block_index, part.pointer);
    }
    std::vector<BlockPointer> pointers{part.pointer};
    const Result<Bytes> contents =
        co_await read_block_list(pages_.get_blocks(), std::move(pointers));
    if (!contents) co_return forward_error(contents);
    copy_sectors(part.sectors, contents->data(), destination);
  }
  co_return Status();
}

Task<Status> BlockReader::fill_destination(const ReadView& view, BlockRange range,
                                           const SectorMasks& unneeded_sectors,
                                           MutableByteSpan destination) {
  const BlockMapState& map = view.map;
  ChunkViewCache* views =
      view.checkpoint_number == views_.get_checkpoint_number() ? &views_ : nullptr;
  const std::vector<BlockPointer> pointers =
      co_await find_block_pointers(pages_, map, range, views);
  absl::InlinedVector<BlockRead, 4> reads;
  for (size_t index = 0; index < pointers.size(); ++index) {
    const BlockPointer pointer = pointers[index];
    std::byte* block = &destination[index * kBlockSize];
    if (is_stored_block(pointer)) {
      if (!copy_from_cache(pointer, block)) reads.push_back({pointer, block});
    } else if (pointer.address == 0) {
      std::memset(block, 0, kBlockSize);
    } else if (pointer == kPartialBlock) {
      const SectorMask sectors = unneeded_sectors.empty() ? kAllSectors : ~unneeded_sectors[index];
      const Status status = co_await read_partial_block(map, range.volume_id,
                                                        range.first_block + index, sectors, block);
      if (!status) co_return status;
    } else {
      co_return make_lost_block_error(range.volume_id, range.first_block + index, pointer);
    }
  }
  if (reads.empty()) co_return Status();

  Completion<Status> completion;
  pages_.get_blocks().read_blocks(reads, completion.make_callback());
  Status status = co_await completion;
  if (status && range.block_count <= kMaxCachedReadBlocks) insert_into_cache(reads);
  co_return status;
}

bool BlockReader::copy_from_cache(BlockPointer pointer, std::byte* destination) {
  const auto copy_block = [destination](const auto& cached) {
    std::memcpy(destination, cached.data(), kBlockSize);
  };
  if (!cache_.visit_entry(pointer.address, copy_block)) return false;
  record_probe("store.read_cache_hit");
  if (is_checksum_correct({destination, kBlockSize}, pointer.checksum)) return true;
  cache_.erase_entry(pointer.address);
  return false;
}

void BlockReader::insert_into_cache(std::span<const BlockRead> reads) {
  if (clock_.get_time() - clock_.get_wake_time() > kMaxCachingIterationDuration) return;
  for (const BlockRead& read : reads) {
    cache_.insert_entry(read.pointer.address, CachePriority::kLow, [&read](auto& cached) {
      std::memcpy(cached.data(), read.destination, kBlockSize);
    });
  }
}

}  // namespace pairstore
