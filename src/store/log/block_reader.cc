#include "store/log/block_reader.h"

#include "base/crc32c.h"
#include "base/test_hooks.h"

namespace pairstore {
namespace {

// Longer reads come from streams and backups, which would evict the blocks that are read again.
constexpr uint64_t kMaxCachedReadBlocks = 16;

std::unexpected<Error> make_lost_block_error(VolumeId volume_id, uint64_t block_index,
                                             BlockPointer pointer) {
  return make_error(ErrorCode::kIoError,
                    "the {} of the block at offset {} of volume ID {} are unreadable; see "
                    "'pairstore loss list'",
                    pointer == kUnmappedBlock ? "map entries" : "contents",
                    block_index * kBlockSize, volume_id);
}

}  // namespace

BlockReader::BlockReader(PageStore& pages, uint64_t cache_size_bytes, FailureHandler on_failure)
    : pages_(pages),
      max_cached_blocks_(cache_size_bytes / kCachedBlockSize),
      on_failure_(std::move(on_failure)) {}

void BlockReader::read_sectors(std::shared_ptr<const BlockMapState> map, BlockRange range,
                               SectorMasks unneeded_sectors, MutableByteSpan destination,
                               Callback<Status> on_complete) {
  PAIRSTORE_CHECK(destination.size() == range.block_count * kBlockSize);
  reads_.add_task(run_read(std::move(map), range, std::move(unneeded_sectors), destination,
                           std::move(on_complete)));
}

Task<> BlockReader::run_read(std::shared_ptr<const BlockMapState> map, BlockRange range,
                             SectorMasks unneeded_sectors, MutableByteSpan destination,
                             Callback<Status> on_complete) {
  Status status = co_await fill_destination(*map, range, unneeded_sectors, destination);
  if (!status) on_failure_(map->family_ids.at(range.volume_id), get_block_interval(range));
  map.reset();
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
        co_await read_block_list(pages_.get_log().get_array(), std::move(pointers));
    if (!contents) co_return forward_error(contents);
    copy_sectors(part.sectors, contents->data(), destination);
  }
  co_return Status();
}

Task<Status> BlockReader::fill_destination(const BlockMapState& map, BlockRange range,
                                           const SectorMasks& unneeded_sectors,
                                           MutableByteSpan destination) {
  const std::vector<BlockPointer> pointers =
      co_await find_block_pointers(pages_, map, range, &views_);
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
  pages_.get_log().get_array().read_blocks(reads, completion.make_callback());
  Status status = co_await completion;
  if (status && range.block_count <= kMaxCachedReadBlocks) insert_into_cache(reads);
  co_return status;
}

bool BlockReader::copy_from_cache(BlockPointer pointer, std::byte* destination) {
  const auto* cached = cache_.find(pointer.address);
  if (cached == nullptr) return false;
  record_probe("store.read_cache_hit");
  std::memcpy(destination, cached->data(), kBlockSize);
  if (compute_crc32c({destination, kBlockSize}) == pointer.checksum) return true;
  cache_.erase(pointer.address);
  return false;
}

void BlockReader::insert_into_cache(std::span<const BlockRead> reads) {
  if (max_cached_blocks_ == 0) return;
  for (const BlockRead& read : reads) {
    if (cache_.get_size() == max_cached_blocks_) cache_.evict_oldest();
    std::memcpy(cache_.find_or_insert(read.pointer.address).data(), read.destination, kBlockSize);
  }
}

}  // namespace pairstore
