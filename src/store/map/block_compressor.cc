#include "store/map/block_compressor.h"

#include "base/sector_checksum.h"
#include "base/test_hooks.h"
#include "store/tree/map_threads.h"

namespace pairstore {
namespace {

// A stripe that is ready to be sent waits behind the groups that its thread has been given.
constexpr size_t kBlocksPerCompressionGroup = 64;
constexpr size_t kGroupsPerThread = 4;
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
      co_await pages_.get_slicer().reserve_time(kSampleCost);
      if (!codec_.is_compressible(*lineage_id, writes[index].block_index, writes[index].data))
        continue;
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
