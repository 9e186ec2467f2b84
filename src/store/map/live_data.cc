#include "store/map/live_data.h"

namespace pairstore {
namespace {

constexpr Duration kLivenessLookupCost(200);

}  // namespace

Task<std::vector<TaggedBlock>> select_live_data(LivenessSources sources,
                                                std::vector<TaggedBlock> blocks,
                                                Status& read_status) {
  if (blocks.empty()) co_return blocks;
  const auto bounds = std::ranges::minmax(
      blocks, {}, [](const TaggedBlock& block) { return block.pointer.address; });
  const KeyRange keys{get_dead_block_key(bounds.min.pointer.address),
                      get_dead_block_key(bounds.max.pointer.address).get_group_end()};
  const BufferedTree::PartialScan dead_masks = co_await sources.dead_blocks.scan_readable(keys);
  std::erase_if(blocks, [&](const TaggedBlock& block) {
    return is_marked_dead(dead_masks.entries, block.pointer.address) ||
           !sources.state.families.contains(get_key_chunk(get_tag_key(block.tag)).family_id);
  });
  co_await sources.slicer.reserve_time(kLivenessLookupCost * blocks.size());

  // A block that is not marked dead still has its entry somewhere in the location tree. That entry
  // is current unless a page above it has a newer one, so no leaf has to be read.
  const bool has_dead_marks = dead_masks.gaps.empty();
  std::vector<std::optional<TreeEntry>> entries(blocks.size());
  std::vector<std::pair<size_t, Task<Result<std::optional<TreeEntry>>>>> lookups;
  for (size_t index = 0; index < blocks.size(); ++index) {
    const TreeKey key = get_tag_key(blocks[index].tag);
    if (has_dead_marks && sources.locations.try_find_buffered_entry(key, entries[index])) continue;
    lookups.emplace_back(index, has_dead_marks ? sources.locations.find_buffered_entry(key)
                                               : sources.locations.find_entry(key));
  }
  for (auto& lookup : lookups) {
    const Result<std::optional<TreeEntry>> result = co_await lookup.second;
    if (!result) read_status = forward_error(result);
    entries[lookup.first] = result.value_or(TreeEntry());
  }
  std::vector<TaggedBlock> live_blocks;
  for (size_t index = 0; index < blocks.size(); ++index) {
    const std::optional<TreeEntry>& entry = entries[index];
    if (entry ? entry->value == make_location_entry(blocks[index]).value : has_dead_marks) {
      live_blocks.push_back(blocks[index]);
    }
  }
  co_return live_blocks;
}

Task<Result<LoadedBlocks>> load_blocks(BlockSource& source, std::vector<TaggedBlock> blocks) {
  std::ranges::sort(blocks, {}, &TaggedBlock::tag);
  std::vector<BlockPointer> pointers(blocks.size());
  std::ranges::transform(blocks, pointers.begin(), &TaggedBlock::pointer);
  Result<Bytes> contents = co_await read_block_list(source, std::move(pointers));
  if (!contents) co_return forward_error(contents);
  co_return LoadedBlocks{std::move(blocks), std::make_shared<Bytes>(std::move(*contents))};
}

}  // namespace pairstore
