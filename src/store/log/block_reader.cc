#include "store/log/block_reader.h"

#include "base/crc32c.h"
#include "base/test_hooks.h"

namespace pairstore {
namespace {

// Longer reads come from streams and backups, which would evict the blocks that are read again.
constexpr uint64_t kMaxCachedReadBlocks = 16;

}  // namespace

BlockReader::BlockReader(PageStore& pages, uint64_t cache_size_bytes)
    : pages_(pages), max_cached_blocks_(cache_size_bytes / kCachedBlockSize) {}

void BlockReader::read_blocks(std::shared_ptr<const BlockMapState> map, BlockRange range,
                              MutableByteSpan destination, Callback<Status> on_complete) {
  PAIRSTORE_CHECK(destination.size() == range.block_count * kBlockSize);
  reads_.add_task(run_read(std::move(map), range, destination, std::move(on_complete)));
}

Task<> BlockReader::run_read(std::shared_ptr<const BlockMapState> map, BlockRange range,
                             MutableByteSpan destination, Callback<Status> on_complete) {
  Status status = co_await fill_destination(*map, range, destination);
  map.reset();
  std::exchange(on_complete, nullptr)(std::move(status));
}

Task<Status> BlockReader::fill_destination(const BlockMapState& map, BlockRange range,
                                           MutableByteSpan destination) {
  const auto pointers = co_await find_block_pointers(pages_, map, range);
  if (!pointers) co_return forward_error(pointers);

  absl::InlinedVector<BlockRead, 4> reads;
  for (size_t index = 0; index < pointers->size(); ++index) {
    const BlockPointer pointer = (*pointers)[index];
    std::byte* block = &destination[index * kBlockSize];
    if (pointer == kUnreadableBlock) {
      co_return make_error(ErrorCode::kIoError,
                           "the contents of block {} of volume {} are lost; overwrite the block",
                           range.first_block + index, range.volume_id);
    }
    if (pointer.address == 0) {
      std::memset(block, 0, kBlockSize);
    } else if (!copy_from_cache(pointer, block)) {
      reads.push_back({pointer, block});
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
