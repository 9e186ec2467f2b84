#include "pool/space/sharing_resolver.h"

#include <algorithm>
#include <ranges>

#include "base/test_hooks.h"

namespace pairstore {
namespace {

constexpr uint64_t kBlocksPerLookup = 256;

}  // namespace

std::optional<std::vector<BlockSharing>> SharingResolver::try_resolve_range(BlockRange range) {
  std::vector<Allocation> allocations(range.block_count, Allocation::kUnknown);
  bool is_copied = false;
  for (const JournalGeneration& generation : std::views::reverse(state_.get_generations())) {
    generation.index.resolve_allocation(range.volume_id, range.first_block, allocations);
    is_copied = generation.index.has_operation_on_volume(range.volume_id);
    if (is_copied) break;
  }

  std::vector<BlockSharing> blocks(range.block_count, BlockSharing::kShared);
  bool is_complete = true;
  for (uint64_t index = 0; index < range.block_count; ++index) {
    if (allocations[index] != Allocation::kUnknown) {
      const bool has_data = allocations[index] == Allocation::kData;
      blocks[index] = has_data ? BlockSharing::kExclusive : BlockSharing::kHole;
      continue;
    }
    if (is_copied) continue;
    const uint64_t block_index = range.first_block + index;
    const Lookup& lookup =
        start_lookup({range.volume_id, align_down(block_index, kBlocksPerLookup)});
    if (lookup) {
      blocks[index] = (*lookup)[block_index % kBlocksPerLookup];
    } else {
      is_complete = false;
    }
  }
  if (!is_complete) return std::nullopt;
  return blocks;
}

std::vector<uint64_t> SharingResolver::find_partly_zeroed_blocks(BlockRange range) {
  std::vector<Allocation> allocations(range.block_count, Allocation::kUnknown);
  std::vector<uint64_t> block_indexes;
  for (const JournalGeneration& generation : std::views::reverse(state_.get_generations())) {
    for (const uint64_t block_index : generation.index.find_blocks(
             range.volume_id, range.first_block, range.first_block + range.block_count)) {
      if (allocations[block_index - range.first_block] == Allocation::kUnknown &&
          generation.index.has_only_zeroes(range.volume_id, block_index)) {
        block_indexes.push_back(block_index);
      }
    }
    generation.index.resolve_allocation(range.volume_id, range.first_block, allocations);
  }
  std::erase_if(block_indexes, [&](uint64_t block_index) {
    return try_resolve_range({range.volume_id, block_index, 1}) !=
           std::vector{BlockSharing::kExclusive};
  });
  return block_indexes;
}

void SharingResolver::clear_cache() {
  lookups_.clear();
  ++clear_count_;
}

const SharingResolver::Lookup& SharingResolver::start_lookup(GroupKey key) {
  if (lookups_.try_emplace(key).second) tasks_.add_task(run_lookup(key));
  return lookups_.at(key);
}

Task<> SharingResolver::run_lookup(GroupKey key) {
  record_probe("space.sharing_lookup");
  const uint64_t clear_count = clear_count_;
  const BlockRange range{key.first, key.second, kBlocksPerLookup};
  const auto task = store_.find_block_sharing(range);
  std::vector<BlockSharing> blocks = co_await task;
  if (clear_count != clear_count_) co_return;
  lookups_[key] = std::move(blocks);
  on_lookup_();
}

}  // namespace pairstore
