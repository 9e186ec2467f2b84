#include "store/map/block_lookup.h"

#include "base/test_hooks.h"

namespace pairstore {
namespace {

// A seek to one layer's entries costs about as much as scanning this many entries.
constexpr size_t kEntriesPerSeek = 64;

// Returns the entries of a layer and its ancestors, or nullopt if some are unreadable.
Task<std::optional<EntryVector>> scan_ancestors(const BufferedTree& owners,
                                                const VolumeFamily& family, ChunkId chunk,
                                                LayerId layer_id) {
  record_probe("store.ancestors_scanned");
  EntryVector entries;
  for (; layer_id != kNoLayer; layer_id = family.get_layer(layer_id).parent_id) {
    const KeyRange keys{chunk.get_ownership_key(layer_id, 0),
                        chunk.get_ownership_key(layer_id + 1, 0)};
    const BufferedTree::PartialScan scanned = co_await owners.scan_readable(keys);
    if (!scanned.gaps.empty()) co_return std::nullopt;
    entries.insert(entries.end(), scanned.entries.begin(), scanned.entries.end());
  }
  co_return entries;
}

// Returns the versions of range_mask if the volume is a copy without changes, and its source wrote
// all of those blocks since the previous copy. A move reads each snapshot's difference like that.
Task<std::optional<ChunkView>> find_in_parent_layer(PageStore& pages, const BlockMapState& state,
                                                    ChunkId chunk, VolumeId volume_id,
                                                    BlockMask range_mask) {
  const VolumeFamily& family = *state.families.at(chunk.family_id);
  const LayerId parent_id = family.get_layer(family.get_volume_layer_id(volume_id)).parent_id;
  const BufferedTree owners(pages, kOwnershipTree, state.ownership_tree);
  const KeyRange keys{chunk.get_ownership_key(parent_id, 0),
                      chunk.get_ownership_key(parent_id + 1, 0)};
  const Result<EntryVector> entries = co_await owners.scan(keys);
  if (!entries) co_return std::nullopt;
  const ChunkOwnership ownership(family, *entries);
  if ((range_mask & ~merge_masks(ownership.get_all_versions())) != 0) co_return std::nullopt;
  record_probe("store.found_in_parent_layer");
  co_return ownership.get_view(parent_id);
}

bool can_find_in_parent_layer(const BlockMapState& state, FamilyId family_id, VolumeId volume_id) {
  const VolumeFamily& family = *state.families.at(family_id);
  if (family.get_layers().size() <= kEntriesPerSeek || state.ownership_tree.detached) return false;
  const Layer& layer = family.get_layer(family.get_volume_layer_id(volume_id));
  return layer.entry_count == 0 && layer.zeroed_ranges.empty() && layer.parent_id != kNoLayer;
}

ChunkView compute_view(const VolumeFamily& family, ChunkId chunk, VolumeId volume_id,
                       EntrySpan entries, uint32_t min_birth, uint32_t birth_limit) {
  ChunkOwnership ownership(family, entries, min_birth);
  ownership.add_deferred_holes(chunk.chunk_index);
  return ownership.get_view(family.get_volume_layer_id(volume_id), birth_limit);
}

// The view omits the layers that were born at birth_limit or later.
Task<ChunkView> load_view(PageStore& pages, const BlockMapState& state, ChunkId chunk,
                          VolumeId volume_id, uint32_t birth_limit, ChunkViewCache* cache) {
  const uint64_t checkpoint_number = cache != nullptr ? cache->get_checkpoint_number() : 0;
  const BufferedTree owners(pages, kOwnershipTree, state.ownership_tree);
  const VolumeFamily& family = *state.families.at(chunk.family_id);
  const LayerId layer_id = family.get_volume_layer_id(volume_id);
  const size_t seek_count = family.get_position(layer_id).ancestor_count + 1;
  // One of many clones reads only its few ancestors, and not the versions of all its siblings.
  std::optional<EntryVector> inherited;
  if (seek_count * kEntriesPerSeek < family.get_layers().size() && !state.ownership_tree.detached) {
    inherited = co_await scan_ancestors(owners, family, chunk, layer_id);
  }
  BufferedTree::PartialScan scanned;
  if (inherited) {
    scanned.entries = std::move(*inherited);
  } else {
    scanned = co_await owners.scan_readable(chunk.get_key_range());
  }
  ChunkView view = compute_view(family, chunk, volume_id, scanned.entries,
                                find_min_birth(scanned.gaps, chunk), birth_limit);
  if (cache != nullptr && (inherited || scanned.entries.size() >= ChunkViewCache::kMinEntryCount) &&
      view.unknown_mask == 0 && cache->get_checkpoint_number() == checkpoint_number) {
    cache->insert_view(volume_id, chunk.chunk_index, view);
  }
  co_return view;
}

KeyRange get_location_keys(ChunkId chunk, OwnedBlocks blocks) {
  return {chunk.get_location_key(blocks.slot, std::countr_zero(blocks.mask)),
          chunk.get_location_key(blocks.slot, std::bit_width(blocks.mask))};
}

// Stores the pointer of each of the blocks at its index minus first_block. entries are the readable
// ones of get_location_keys().
void store_pointers(EntrySpan entries, const PartialBlockTable& partial_blocks, ChunkId chunk,
                    OwnedBlocks blocks, uint64_t first_block, std::span<BlockPointer> pointers) {
  for_each_bit(blocks.mask, [&](uint32_t bit_index) {
    pointers[(chunk.chunk_index * kBlocksPerChunk) + bit_index - first_block] = kUnmappedBlock;
  });
  for (const TreeEntry& entry : entries) {
    const uint64_t block_index = get_location_block_index(entry.key);
    if ((blocks.mask & get_block_bit(block_index)) == 0) continue;
    pointers[block_index - first_block] =
        has_lost_sectors(entry) ? kPartialBlock : entry.get_pointer();
  }
  if (!partial_blocks.has_blocks_in(get_location_keys(chunk, blocks))) return;
  for_each_bit(blocks.mask, [&](uint32_t bit_index) {
    const TreeKey key = chunk.get_location_key(blocks.slot, bit_index);
    if (partial_blocks.find_block(key) == nullptr) return;
    pointers[get_location_block_index(key) - first_block] = kPartialBlock;
  });
}

Task<> load_pointers(const BufferedTree& locations, const PartialBlockTable& partial_blocks,
                     ChunkId chunk, OwnedBlocks blocks, uint64_t first_block,
                     std::span<BlockPointer> pointers) {
  const KeyRange keys = get_location_keys(chunk, blocks);
  const BufferedTree::PartialScan scanned = co_await locations.scan_readable(keys);
  store_pointers(scanned.entries, partial_blocks, chunk, blocks, first_block, pointers);
}

bool try_find_chunk_pointers(PageStore& pages, const BlockMapState& state, ChunkId chunk,
                             BlockRange range, ChunkViewCache* cache, EntryVector& entries,
                             std::span<BlockPointer> pointers) {
  const ChunkView* view =
      cache != nullptr ? cache->find_view(range.volume_id, chunk.chunk_index) : nullptr;
  ChunkView computed_view;
  if (view == nullptr) {
    const VolumeFamily& family = *state.families.at(chunk.family_id);
    const BufferedTree owners(pages, kOwnershipTree, state.ownership_tree);
    if (family.get_layers().size() > kEntriesPerSeek ||
        !owners.try_scan_cached(chunk.get_key_range(), entries)) {
      return false;
    }
    computed_view = compute_view(family, chunk, range.volume_id, entries, 0, UINT32_MAX);
    view = &computed_view;
    if (cache != nullptr && entries.size() >= ChunkViewCache::kMinEntryCount) {
      cache->insert_view(range.volume_id, chunk.chunk_index, computed_view);
    }
  }
  const BlockMask range_mask = get_interval_mask(get_block_interval(range), chunk.chunk_index);
  const BufferedTree locations(pages, kLocationTree, state.location_tree);
  for (OwnedBlocks blocks : view->data) {
    blocks.mask &= range_mask;
    if (blocks.mask == 0) continue;
    if (!locations.try_scan_cached(get_location_keys(chunk, blocks), entries)) return false;
    store_pointers(entries, state.partial_blocks, chunk, blocks, range.first_block, pointers);
  }
  return true;
}

Task<> load_chunk_pointers(PageStore& pages, const BlockMapState& state, ChunkId chunk,
                           BlockRange range, ChunkViewCache* cache,
                           std::span<BlockPointer> pointers) {
  const ChunkView* view =
      cache != nullptr ? cache->find_view(range.volume_id, chunk.chunk_index) : nullptr;
  const BlockMask range_mask = get_interval_mask(get_block_interval(range), chunk.chunk_index);
  std::optional<ChunkView> loaded_view;
  if (view == nullptr) {
    if (can_find_in_parent_layer(state, chunk.family_id, range.volume_id)) {
      loaded_view = co_await find_in_parent_layer(pages, state, chunk, range.volume_id, range_mask);
    }
    if (!loaded_view) {
      loaded_view = co_await load_view(pages, state, chunk, range.volume_id, UINT32_MAX, cache);
    }
    view = &*loaded_view;
  }
  const BufferedTree locations(pages, kLocationTree, state.location_tree);
  for_each_bit(view->unknown_mask & range_mask, [&](uint32_t bit_index) {
    pointers[(chunk.chunk_index * kBlocksPerChunk) + bit_index - range.first_block] =
        kUnmappedBlock;
  });
  absl::InlinedVector<Task<>, 2> tasks;
  for (OwnedBlocks blocks : view->data) {
    blocks.mask &= range_mask;
    if (blocks.mask == 0) continue;
    tasks.push_back(
        load_pointers(locations, state.partial_blocks, chunk, blocks, range.first_block, pointers));
  }
  for (const Task<>& task : tasks) co_await task;
}

}  // namespace

Task<std::vector<BlockPointer>> find_block_pointers(PageStore& pages, const BlockMapState& state,
                                                    BlockRange range, ChunkViewCache* cache) {
  std::vector<BlockPointer> pointers(range.block_count);
  const auto found = state.family_ids.find_family_id(range.volume_id);
  if (!found) co_return pointers;
  absl::InlinedVector<Task<>, 2> tasks;
  for (ChunkId chunk{*found, range.first_block / kBlocksPerChunk};
       chunk.chunk_index * kBlocksPerChunk < get_block_interval(range).end; ++chunk.chunk_index) {
    tasks.push_back(load_chunk_pointers(pages, state, chunk, range, cache, pointers));
  }
  for (const Task<>& task : tasks) co_await task;
  co_return pointers;
}

bool try_find_block_pointers(PageStore& pages, const BlockMapState& state, BlockRange range,
                             ChunkViewCache* cache, EntryVector& entries,
                             std::span<BlockPointer> pointers) {
  const auto found = state.family_ids.find_family_id(range.volume_id);
  if (!found) return true;
  for (ChunkId chunk{*found, range.first_block / kBlocksPerChunk};
       chunk.chunk_index * kBlocksPerChunk < get_block_interval(range).end; ++chunk.chunk_index) {
    if (!try_find_chunk_pointers(pages, state, chunk, range, cache, entries, pointers))
      return false;
  }
  return true;
}

Task<Location> find_location(const BufferedTree& locations, TreeKey key) {
  const Result<std::optional<TreeEntry>> result = co_await locations.find_entry(key);
  const std::optional<TreeEntry> entry = result.value_or(std::nullopt);
  co_return entry && !entry->is_tombstone() ? decode_location(*entry) : Location{kUnmappedBlock};
}

Task<std::vector<BlockPart>> find_block_parts(PageStore& pages, const BlockMapState& state,
                                              VolumeId volume_id, uint64_t block_index) {
  std::vector<BlockPart> parts;
  const auto add_part = [&parts](BlockPointer pointer, unsigned sectors) {
    if (sectors != 0) parts.push_back({pointer, static_cast<SectorMask>(sectors)});
  };
  const ChunkId chunk{state.family_ids.get_family_id(volume_id), block_index / kBlocksPerChunk};
  const BufferedTree locations(pages, kLocationTree, state.location_tree);
  // The version whose base has the remaining sectors. The first one stands for the volume itself.
  PartialBlock block{.base_slot = kUnresolvedSlot, .base_birth_limit = UINT32_MAX};
  for (unsigned sectors = kAllSectors; sectors != 0; sectors &= block.inherited_sectors) {
    Slot slot = block.base_slot;
    if (slot == kUnresolvedSlot) {
      const ChunkView view =
          co_await load_view(pages, state, chunk, volume_id, block.base_birth_limit, nullptr);
      slot = view.get_slot(block_index);
    }
    if (slot >= kUnresolvedSlot) {
      add_part(slot == kHoleSlot ? BlockPointer() : kUnmappedBlock, sectors);
      break;
    }
    const TreeKey key = chunk.get_location_key(slot, block_index % kBlocksPerChunk);
    const PartialBlock* partial_block = state.partial_blocks.find_block(key);
    block = partial_block != nullptr ? *partial_block : PartialBlock();
    add_part(kDestroyedBlock, sectors & block.lost_sectors);
    const unsigned own_sectors = sectors & ~(block.lost_sectors | block.inherited_sectors);
    if (own_sectors == 0) continue;
    const Location location = co_await find_location(locations, key);
    add_part(kDestroyedBlock, own_sectors & location.lost_sectors);
    add_part(location.pointer, own_sectors & ~location.lost_sectors);
  }
  co_return parts;
}

}  // namespace pairstore
