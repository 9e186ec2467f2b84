#include "store/map/live_data.h"

namespace pairstore {
namespace {

constexpr Duration kLivenessLookupCost(200);

Task<BufferedTree::PartialScan> scan_dead_marks(const BufferedTree& dead_blocks,
                                                std::span<const TaggedBlock> blocks) {
  const auto get_address = [](const TaggedBlock& block) { return get_cell_address(block.pointer); };
  const auto bounds = std::ranges::minmax(blocks, {}, get_address);
  return dead_blocks.scan_readable({get_dead_block_key(get_address(bounds.min)),
                                    get_dead_block_key(get_address(bounds.max)).get_group_end()});
}

// Bisects after damage, so that only the unreadable fragments are left out.
Task<> add_fragments(BlockSource& source, std::span<const TaggedBlock> fragments,
                     LoadedFragments& loaded) {
  std::vector<BlockPointer> pointers(fragments.size());
  std::ranges::transform(fragments, pointers.begin(), &TaggedBlock::pointer);
  const bool has_one_cell = list_cells(source, pointers).size() == 1;
  Result<Bytes> contents = co_await read_fragments(source, std::move(pointers));
  if (contents) {
    ByteSpan rest = *contents;
    for (const TaggedBlock& fragment : fragments) {
      loaded.fragments.push_back({fragment.pointer, make_data_tag(get_fragment_key(rest))});
      rest = rest.subspan(get_stored_size(fragment.pointer));
    }
    if (loaded.contents->empty()) {
      *loaded.contents = std::move(*contents);
    } else {
      append_bytes(*loaded.contents, *contents);
    }
  } else if (contents.error().code == ErrorCode::kUnavailable) {
    loaded.read_status = forward_error(contents);
  } else if (fragments.size() == 1 || has_one_cell) {
    std::ranges::copy(fragments, std::back_inserter(loaded.unreadable_fragments));
    if (loaded.read_status) loaded.read_status = forward_error(contents);
  } else {
    co_await add_fragments(source, fragments.first(fragments.size() / 2), loaded);
    co_await add_fragments(source, fragments.subspan(fragments.size() / 2), loaded);
  }
}

}  // namespace

Task<std::vector<TaggedBlock>> select_live_data(LivenessSources sources,
                                                std::vector<TaggedBlock> blocks,
                                                Status& read_status) {
  if (blocks.empty()) co_return blocks;
  const BufferedTree::PartialScan dead_masks =
      co_await scan_dead_marks(sources.dead_blocks, blocks);
  std::erase_if(blocks, [&](const TaggedBlock& block) {
    return is_marked_dead(dead_masks.entries, block.pointer) ||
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

std::vector<TaggedBlock> extract_fragments(std::vector<TaggedBlock>& blocks) {
  const auto has_fragment = [](const TaggedBlock& block) { return is_fragment(block.pointer); };
  std::vector<TaggedBlock> fragments;
  std::ranges::copy_if(blocks, std::back_inserter(fragments), has_fragment);
  std::erase_if(blocks, has_fragment);
  return fragments;
}

Task<LoadedFragments> load_unmarked_fragments(const BufferedTree& dead_blocks, BlockSource& source,
                                              std::vector<TaggedBlock> fragments) {
  LoadedFragments loaded;
  if (fragments.empty()) co_return loaded;
  const BufferedTree::PartialScan dead_masks = co_await scan_dead_marks(dead_blocks, fragments);
  std::erase_if(fragments, [&](const TaggedBlock& fragment) {
    return is_marked_dead(dead_masks.entries, fragment.pointer);
  });
  co_await add_fragments(source, fragments, loaded);
  co_return loaded;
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
