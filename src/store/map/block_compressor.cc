#include "store/map/block_compressor.h"

#include <boost/sort/pdqsort/pdqsort.hpp>

#include "base/sector_checksum.h"
#include "base/test_hooks.h"
#include "store/map/location_entry.h"
#include "store/map/map_keys.h"
#include "store/tree/map_threads.h"

namespace pairstore {
namespace {

// A stripe that is ready to be sent waits behind the groups that its thread has been given.
constexpr size_t kBlocksPerCompressionGroup = 64;
constexpr size_t kGroupsPerThread = 4;
// The jobs of the checkpoint that is being written share the threads with these.
constexpr size_t kGroupsAheadPerThread = 2;
// Their fragments take up to 54 MiB.
constexpr size_t kMaxGroupsAhead = 256;
// A batch has about this many samples, and a larger one a sample per kMaxSampleStride blocks. The
// stride is odd, so that the samples are from all parts of a database's pages.
constexpr size_t kMinSampleCount = 64;
constexpr size_t kMaxSampleStride = 63;
constexpr Duration kSampleCost(1500);
constexpr Duration kCompressionCost(8000);

Task<BlockCompressor::Group> compress_group(BlockCompressor::Group group, FragmentCodec& codec,
                                            TimeSlicer& slicer) {
  const auto fragments =
      std::make_shared<UninitializedBytes>(group.blocks.size() * kMaxFragmentSize);
  size_t offset = 0;
  for (size_t index = 0; index < group.blocks.size(); ++index) {
    co_await slicer.reserve_time(kCompressionCost);
    const BlockAppend& block = group.blocks[index];
    const size_t size = codec.compress_block(
        {get_tag_key(block.tag), block.checksum.value(), group.lineage_ids[index]}, block.data,
        &fragments->get_bytes()[offset]);
    group.fragment_sizes.push_back(size);
    offset += size;
  }
  group.fragments = fragments;
  co_return group;
}

Task<BlockCompressor::Group> compress_group_on_thread(BlockCompressor::Group group,
                                                      const CipherFactory& make_cipher,
                                                      TimeSlicer& slicer) {
  record_probe("store.compressed_on_thread");
  FragmentCodec codec(make_cipher);
  co_return co_await compress_group(std::move(group), codec, slicer);
}

}  // namespace

void sort_writes(std::span<BlockWrite> writes) {
  boost::sort::pdqsort_branchless(writes.begin(), writes.end(),
                                  [](const BlockWrite& left, const BlockWrite& right) {
                                    return absl::MakeUint128(left.volume_id, left.block_index) <
                                           absl::MakeUint128(right.volume_id, right.block_index);
                                  });
}

Task<> BlockCompressor::compress_batch(CheckpointBatch& batch, const bool& should_continue) {
  sort_writes(batch.writes);
  const Task<> selection = select_volumes(batch.writes, [&batch](VolumeId volume_id) {
    const auto volume = batch.compressed_volumes.find(volume_id);
    return volume == batch.compressed_volumes.end() ? std::nullopt : std::optional(volume->second);
  });
  co_await selection;
  const size_t max_job_count = kGroupsAheadPerThread * pages_.get_threads()->get_count();
  std::deque<BlockWrite*> started_writes;
  for (BlockWrite& write : batch.writes) {
    const std::optional<VolumeId> lineage_id = find_selected_lineage(write.volume_id);
    if (!lineage_id || (write.inherited_sectors | write.lost_sectors) != 0) {
      write.fragment_size = 0;
      continue;
    }
    if (jobs_.size() >= max_job_count) co_await store_oldest_group(batch, started_writes);
    if (!should_continue || batch.fragment_buffers.size() + jobs_.size() >= kMaxGroupsAhead) break;
    // The family and the slot are not known yet. The ciphers use only the block's index.
    const TreeKey key = ChunkId{0, write.block_index / kBlocksPerChunk}.get_location_key(
        0, write.block_index % kBlocksPerChunk);
    if (!write.checksum && batch.find_checksum) write.checksum = batch.find_checksum(write.data);
    add_block({write.data, make_data_tag(key), write.checksum}, *lineage_id);
    started_writes.push_back(&write);
  }
  while (!is_empty()) co_await store_oldest_group(batch, started_writes);
}

Task<> BlockCompressor::store_oldest_group(CheckpointBatch& batch,
                                           std::deque<BlockWrite*>& started_writes) {
  const Group group = co_await take_group();
  record_probe("store.compressed_ahead");
  std::byte* fragment = batch.fragment_buffers.emplace_back(group.fragments)->get_bytes().data();
  for (const uint16_t size : group.fragment_sizes) {
    started_writes.front()->fragment_size = size;
    started_writes.front()->fragment = std::exchange(fragment, fragment + size);
    started_writes.pop_front();
  }
}

Task<> BlockCompressor::select_volumes(
    std::span<const BlockWrite> writes,
    std::function<std::optional<VolumeId>(VolumeId)> find_lineage) {
  const size_t stride = std::min(writes.size() / kMinSampleCount, kMaxSampleStride) | 1U;
  while (!writes.empty()) {
    const VolumeId volume_id = writes.front().volume_id;
    const size_t count =
        std::ranges::upper_bound(writes, volume_id, {}, &BlockWrite::volume_id) - writes.begin();
    const std::optional<VolumeId> lineage_id = find_lineage(volume_id);
    for (size_t index = 0; lineage_id && index < count; index += stride) {
      const BlockWrite& write = writes[index];
      if (write.fragment_size == 0) continue;
      if (!write.fragment_size) {
        co_await pages_.get_slicer().reserve_time(kSampleCost);
        if (!codec_.is_compressible(*lineage_id, write.block_index, write.data)) continue;
      }
      selected_volumes_[volume_id] = *lineage_id;
      break;
    }
    writes = writes.subspan(count);
  }
}

std::optional<VolumeId> BlockCompressor::find_selected_lineage(VolumeId volume_id) const {
  const auto volume = selected_volumes_.find(volume_id);
  if (volume == selected_volumes_.end()) return std::nullopt;
  return volume->second;
}

void BlockCompressor::add_block(BlockAppend block, VolumeId lineage_id) {
  if (!block.checksum) {
    block.checksum = compute_data_checksum(SectorChecksum::kXxh3, {block.data, kBlockSize});
  }
  open_group_.blocks.push_back(block);
  open_group_.lineage_ids.push_back(lineage_id);
  if (open_group_.blocks.size() == kBlocksPerCompressionGroup) start_open_group();
}

bool BlockCompressor::is_saturated() const {
  const MapThreads* threads = pages_.get_threads();
  return jobs_.size() > (threads == nullptr ? 0 : kGroupsPerThread * threads->get_count());
}

void BlockCompressor::start_open_group() {
  jobs_.push_back(run_job(std::exchange(open_group_, {})));
}

Task<BlockCompressor::Group> BlockCompressor::run_job(Group group) {
  MapThreads* threads = pages_.get_threads();
  if (threads == nullptr) {
    co_return co_await compress_group(std::move(group), codec_, pages_.get_slicer());
  }
  Completion<Group> completion;
  threads->start_job<Group>(
      [group = std::move(group), make_cipher = make_cipher_](MapThreads::Context context) mutable {
        return compress_group_on_thread(std::move(group), make_cipher, context.pages.get_slicer());
      },
      completion.make_callback());
  co_return co_await completion;
}

Task<BlockCompressor::Group> BlockCompressor::take_group() {
  if (!is_saturated() && !open_group_.blocks.empty()) start_open_group();
  Group group = co_await jobs_.front();
  jobs_.pop_front();
  co_return group;
}

}  // namespace pairstore
