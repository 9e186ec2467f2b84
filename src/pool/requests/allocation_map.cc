#include "pool/requests/allocation_map.h"

#include <algorithm>
#include <ranges>

namespace pairstore {

Task<Result<proto::AllocationMap>> find_allocated_extents(const PoolState& state, Store& store,
                                                          BlockRange range) {
  std::vector<Allocation> blocks(range.block_count, Allocation::kUnknown);
  for (const Generation& generation : std::views::reverse(state.get_generations())) {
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

  proto::AllocationMap map;
  for (auto begin = std::ranges::find(blocks, Allocation::kData); begin != blocks.end();) {
    const auto end = std::find_if(begin, blocks.end(),
                                  [](Allocation block) { return block != Allocation::kData; });
    proto::AllocationMap::Extent& extent = *map.add_extents();
    extent.set_offset((range.first_block + static_cast<uint64_t>(begin - blocks.begin())) *
                      kBlockSize);
    extent.set_length(static_cast<uint64_t>(end - begin) * kBlockSize);
    begin = std::find(end, blocks.end(), Allocation::kData);
  }
  co_return map;
}

}  // namespace pairstore
