#include "pool/requests/allocation_map.h"

#include <algorithm>
#include <cstring>
#include <ranges>

#include "protocol/host_protocol.h"

namespace pairstore {
namespace {

// No NBD request is longer.
constexpr uint64_t kMaxHoleSearchBlocks = 4 * kGiB / kBlockSize;

// Returns a block up to which the volume has no data from first_block on. The store reads a bounded
// part of its map for this, however long the hole is.
Task<uint64_t> find_hole_end(const PoolState& state, Store& store, VolumeId volume_id,
                             uint64_t first_block) {
  uint64_t end_block = std::min(first_block + kMaxHoleSearchBlocks, kMaxVolumeSize / kBlockSize);
  for (const JournalGeneration& generation : std::views::reverse(state.get_generations())) {
    for (const uint64_t block : generation.index.find_blocks(volume_id, first_block, end_block)) {
      end_block = std::min(end_block, block);
    }
    volume_id = generation.index.get_source_volume(volume_id);
  }
  if (end_block <= first_block) co_return first_block;
  const BlockRange range{volume_id, first_block, end_block - first_block};
  const Result<VolumeDifference> data = co_await store.compare_volumes(range, /*base_id=*/0);
  if (!data) co_return first_block;
  co_return data->written_ranges.empty() ? data->end_block
                                         : data->written_ranges.front().first_block;
}

}  // namespace

Task<Result<proto::AllocationMap>> find_allocated_extents(const PoolState& state, Store& store,
                                                          BlockRange range) {
  // A shorter request comes from a host that wants to know no more.
  std::optional<Task<uint64_t>> hole_search;
  if (range.block_count >= kMaxMapSize / kBlockSize) {
    hole_search =
        find_hole_end(state, store, range.volume_id, range.first_block + range.block_count);
  }
  std::vector<Allocation> blocks(range.block_count, Allocation::kUnknown);
  for (const JournalGeneration& generation : std::views::reverse(state.get_generations())) {
    generation.index.resolve_allocation(range.volume_id, range.first_block, blocks);
    range.volume_id = generation.index.get_source_volume(range.volume_id);
  }

  const Result<std::vector<BlockRange>> stored_ranges = co_await store.find_allocated_ranges(range);
  if (!stored_ranges) co_return forward_error(stored_ranges);
  for (const BlockRange& stored : *stored_ranges) {
    std::ranges::replace(
        std::span(blocks).subspan(stored.first_block - range.first_block, stored.block_count),
        Allocation::kUnknown, Allocation::kData);
  }

  // memchr() skips a hole many times faster than std::find().
  const auto find_data = [&blocks](std::vector<Allocation>::iterator begin) {
    void* found =
        begin == blocks.end()
            ? nullptr
            : std::memchr(&*begin, std::to_underlying(Allocation::kData), blocks.end() - begin);
    return found == nullptr ? blocks.end() : begin + (static_cast<Allocation*>(found) - &*begin);
  };
  proto::AllocationMap map;
  for (auto begin = find_data(blocks.begin()); begin != blocks.end();) {
    const auto end = std::find_if(begin, blocks.end(),
                                  [](Allocation block) { return block != Allocation::kData; });
    proto::AllocationMap::Extent& extent = *map.add_extents();
    extent.set_offset((range.first_block + static_cast<uint64_t>(begin - blocks.begin())) *
                      kBlockSize);
    extent.set_length(static_cast<uint64_t>(end - begin) * kBlockSize);
    begin = find_data(end);
  }
  if (hole_search) {
    const uint64_t hole_end_block = co_await *hole_search;
    map.set_hole_end_offset(hole_end_block * kBlockSize);
  }
  co_return map;
}

}  // namespace pairstore
