#include "store/log/read_ahead.h"

#include "base/bit_mixing.h"
#include "base/sector_checksum.h"
#include "base/test_hooks.h"

namespace pairstore {
namespace {

// Larger reads use the disks well without the copy that read-ahead costs.
constexpr uint64_t kMaxStreamReadBlocks = 128 * kKiB / kBlockSize;
// A database's extents and a file system's clusters give shorter runs.
constexpr uint32_t kMinStreamReadCount = 4;
constexpr uint64_t kMaxDistanceBlocks = 512 * kKiB / kBlockSize;
constexpr size_t kMaxBufferedBlockCount = 4 * kMiB / kBlockSize;

}  // namespace

BlockRange ReadAhead::record_read(BlockRange range) {
  if (range.block_count > kMaxStreamReadBlocks) return {};
  Stream stream{.volume_id = range.volume_id, .first_block = range.first_block};
  for (Stream& previous : get_stream_set(range.volume_id, range.first_block)) {
    if (previous.volume_id == range.volume_id && previous.next_block == range.first_block) {
      stream = std::exchange(previous, {});
    }
  }
  stream.read_count = std::min(stream.read_count + 1, kMinStreamReadCount);
  stream.next_block = range.first_block + range.block_count;

  // The distance grows with the stream, so at most half of what is read for it is wasted.
  const uint64_t distance = std::min(stream.next_block - stream.first_block, kMaxDistanceBlocks);
  const uint64_t begin = std::max(stream.prefetched_end_block, stream.next_block);
  const uint64_t end = std::min(stream.next_block + distance, kMaxVolumeSize / kBlockSize);
  const bool is_due =
      stream.read_count == kMinStreamReadCount && begin - stream.next_block <= distance / 2;
  if (is_due) stream.prefetched_end_block = end;
  // Replaces the shorter stream, so that random reads evict each other.
  auto& [older, newer] = get_stream_set(stream.volume_id, stream.next_block);
  if (older.read_count <= newer.read_count) older = newer;
  newer = stream;
  return {range.volume_id, begin, is_due ? end - begin : 0};
}

void ReadAhead::prefetch_blocks(std::span<const BlockPointer> pointers) {
  if (pointers.empty()) return;
  while (buffered_block_count_ + pointers.size() > kMaxBufferedBlockCount) {
    if (prefetches_.empty() || prefetches_.front().is_outstanding) return;
    remove_prefetch(prefetches_.begin());
  }
  const auto prefetch = prefetches_.insert(
      prefetches_.end(), Prefetch{.buffer = UninitializedBytes(pointers.size() * kBlockSize)});
  buffered_block_count_ += pointers.size();
  std::vector<BlockRead> reads;
  for (const BlockPointer pointer : pointers) {
    std::byte* data = &prefetch->buffer.get_bytes()[reads.size() * kBlockSize];
    if (!blocks_.try_emplace(pointer.address, PrefetchedBlock{prefetch, data}).second) continue;
    prefetch->addresses.push_back(pointer.address);
    reads.push_back({pointer, data});
  }
  prefetch->unused_block_count = reads.size();
  record_probe("store.read_ahead");
  source_.read_blocks(reads, [this, prefetch](const Status& status) {
    prefetch->is_outstanding = false;
    std::vector<Callback<>> waiters = std::move(prefetch->waiters);
    if (!status || prefetch->unused_block_count == 0) remove_prefetch(prefetch);
    for (Callback<>& waiter : waiters) waiter();
  });
}

void ReadAhead::read_blocks(std::span<const BlockRead> reads, Callback<Status> on_complete,
                            bool are_read_again) {
  if (blocks_.empty()) {
    source_.read_blocks(reads, std::move(on_complete));
    return;
  }
  absl::InlinedVector<BlockRead, 4> remaining_reads;
  for (const BlockRead& read : reads) {
    const auto block = blocks_.find(read.pointer.address);
    if (block == blocks_.end() || !block->second.prefetch->is_outstanding) continue;
    remaining_reads.assign(reads.begin(), reads.end());
    block->second.prefetch->waiters.emplace_back(
        [this, remaining_reads, are_read_again, on_complete = std::move(on_complete)]() mutable {
          read_blocks(remaining_reads, std::move(on_complete), are_read_again);
        });
    return;
  }
  for (const BlockRead& read : reads) {
    if (!try_consume_block(read, are_read_again)) remaining_reads.push_back(read);
  }
  if (remaining_reads.empty()) {
    on_complete({});
  } else {
    source_.read_blocks(remaining_reads, std::move(on_complete));
  }
}

ReadAhead::StreamSet& ReadAhead::get_stream_set(VolumeId volume_id, uint64_t next_block) {
  return stream_sets_[mix_bits((uint64_t{volume_id} << 40U) + next_block) % kStreamSetCount];
}

bool ReadAhead::try_consume_block(const BlockRead& read, bool is_read_again) {
  const auto block = blocks_.find(read.pointer.address);
  if (block == blocks_.end()) return false;
  const auto [prefetch, data] = block->second;
  std::memcpy(read.destination, data, kBlockSize);
  if (!is_read_again) {
    blocks_.erase(block);
    if (--prefetch->unused_block_count == 0) remove_prefetch(prefetch);
  }
  return is_checksum_correct({read.destination, kBlockSize}, read.pointer.checksum);
}

void ReadAhead::remove_prefetch(PrefetchList::iterator prefetch) {
  for (const BlockAddress address : prefetch->addresses) {
    const auto block = blocks_.find(address);
    if (block != blocks_.end() && block->second.prefetch == prefetch) blocks_.erase(block);
  }
  buffered_block_count_ -= prefetch->buffer.get_bytes().size() / kBlockSize;
  prefetches_.erase(prefetch);
}

}  // namespace pairstore
