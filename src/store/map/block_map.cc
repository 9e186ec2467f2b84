#include "store/map/block_map.h"

#include "store/tree/await_all.h"

namespace pairstore {
namespace {

constexpr size_t kEntriesPerScan = 256;
constexpr size_t kEntriesPerDifference = 2048;
constexpr Duration kEntryScanCost(100);

// Calls visitor(chunk, data blocks in range) for each chunk of the ownership entries.
template <typename Visitor>
void visit_visible_data(const VolumeFamily& family, EntrySpan entries, BlockRange range,
                        Visitor visitor) {
  const LayerId layer_id = family.get_volume_layer_id(range.volume_id);
  while (!entries.empty()) {
    const ChunkId chunk = get_key_chunk(entries.front().key);
    ChunkOwnership ownership(family, consume_chunk_entries(entries));
    ownership.add_deferred_holes(chunk.chunk_index);
    OwnedBlocksList visible = ownership.get_visible_data(layer_id);
    const BlockMask range_mask = get_interval_mask(get_block_interval(range), chunk.chunk_index);
    for (OwnedBlocks& blocks : visible) blocks.mask &= range_mask;
    visitor(chunk, visible);
  }
}

// Stores the pointer of each of the blocks at its index minus first_block. Returns their count.
Task<Result<int>> load_pointers(const BufferedTree& locations, ChunkId chunk, OwnedBlocks blocks,
                                uint64_t first_block, std::span<BlockPointer> pointers) {
  const KeyRange keys{chunk.get_location_key(blocks.slot, std::countr_zero(blocks.mask)),
                      chunk.get_location_key(blocks.slot, std::bit_width(blocks.mask))};
  const auto scanned = co_await locations.scan(keys);
  if (!scanned) co_return forward_error(scanned);
  BlockMask missing = blocks.mask;
  for (const TreeEntry& entry : *scanned) {
    const uint64_t block_index = get_location_block_index(entry.key);
    if ((missing & get_block_bit(block_index)) == 0) continue;
    missing &= ~get_block_bit(block_index);
    pointers[block_index - first_block] = entry.get_pointer();
  }
  if (missing != 0) {
    co_return make_error(ErrorCode::kCorruption,
                         "blocks {:#x} of chunk {} in family {} have no location entry", missing,
                         chunk.chunk_index, chunk.family_id);
  }
  co_return std::popcount(blocks.mask);
}

void append_mask_ranges(VolumeId volume_id, uint64_t chunk_index, BlockMask mask,
                        std::vector<BlockRange>& ranges) {
  while (mask != 0) {
    const int first_bit = std::countr_zero(mask);
    const BlockRange run{volume_id, (chunk_index * kBlocksPerChunk) + first_bit,
                         static_cast<uint64_t>(std::countr_one(mask >> first_bit))};
    mask &= ~get_interval_mask(get_block_interval(run), chunk_index);
    if (!ranges.empty() && get_block_interval(ranges.back()).end == run.first_block) {
      ranges.back().block_count += run.block_count;
    } else {
      ranges.push_back(run);
    }
  }
}

struct VisibleChunks {
  FamilyId family_id = 0;
  absl::btree_map<uint64_t, OwnedBlocksList> blocks;  // By chunk index.
  uint64_t end_block = 0;                             // Of the part that was scanned.
};

// Returns the data blocks of a prefix of range that has about entry_limit ownership entries.
Task<Result<VisibleChunks>> scan_visible_chunks(PageStore& pages, const BlockMapState& state,
                                                BlockRange range, size_t entry_limit) {
  VisibleChunks chunks{.end_block = get_block_interval(range).end};
  const auto found = state.family_ids.find(range.volume_id);
  if (found == state.family_ids.end()) co_return chunks;
  chunks.family_id = found->second;

  const BufferedTree owners(pages, kOwnershipTree, state.ownership_root);
  const KeyRange keys = get_chunk_key_range(chunks.family_id, get_block_interval(range));
  const auto scanned = co_await owners.scan(keys, entry_limit);
  if (!scanned) co_return forward_error(scanned);
  if (scanned->size() >= entry_limit) {
    const uint64_t end_chunk = get_key_chunk(scanned->back().key).chunk_index + 1;
    chunks.end_block = std::min(chunks.end_block, end_chunk * kBlocksPerChunk);
  }
  co_await pages.get_slicer().reserve_time(kEntryScanCost * scanned->size());
  visit_visible_data(*state.families.at(chunks.family_id), *scanned, range,
                     [&chunks](ChunkId chunk, const OwnedBlocksList& visible) {
                       chunks.blocks[chunk.chunk_index] = visible;
                     });
  co_return chunks;
}

BlockMask merge_masks(const OwnedBlocksList& list) {
  BlockMask mask = 0;
  for (const OwnedBlocks& blocks : list) mask |= blocks.mask;
  return mask;
}

}  // namespace

uint64_t BlockMapState::get_mapped_blocks(VolumeId volume_id) const {
  const auto family_id = family_ids.find(volume_id);
  if (family_id == family_ids.end()) return 0;
  const VolumeFamily& family = *families.at(family_id->second);
  return family.get_layer(family.get_volume_layer_id(volume_id)).mapped_blocks;
}

bool BlockMapState::has_sweep() const {
  return std::ranges::any_of(
      families, [](const auto& entry) { return entry.second->get_sweep().has_value(); });
}

Task<Result<std::vector<BlockPointer>>> find_block_pointers(PageStore& pages,
                                                            const BlockMapState& state,
                                                            BlockRange range) {
  std::vector<BlockPointer> pointers(range.block_count);
  const auto found = state.family_ids.find(range.volume_id);
  if (found == state.family_ids.end()) co_return pointers;
  const FamilyId family_id = found->second;

  const BufferedTree owners(pages, kOwnershipTree, state.ownership_root);
  const auto scanned =
      co_await owners.scan(get_chunk_key_range(family_id, get_block_interval(range)));
  if (!scanned) co_return forward_error(scanned);

  const BufferedTree locations(pages, kLocationTree, state.location_root);
  std::vector<Task<Result<int>>> tasks;
  visit_visible_data(
      *state.families.at(family_id), *scanned, range,
      [&](ChunkId chunk, const OwnedBlocksList& visible) {
        for (const OwnedBlocks& blocks : visible) {
          if (blocks.mask == 0) continue;
          tasks.push_back(load_pointers(locations, chunk, blocks, range.first_block, pointers));
        }
      });
  const auto counts = co_await await_all(std::move(tasks));
  if (!counts) co_return forward_error(counts);
  co_return pointers;
}

Task<Result<std::vector<BlockRange>>> find_mapped_ranges(PageStore& pages,
                                                         const BlockMapState& state,
                                                         BlockRange range) {
  std::vector<BlockRange> ranges;
  while (range.block_count > 0) {
    const auto chunks = co_await scan_visible_chunks(pages, state, range, kEntriesPerScan);
    if (!chunks) co_return forward_error(chunks);
    for (const auto& [chunk_index, blocks] : chunks->blocks) {
      append_mask_ranges(range.volume_id, chunk_index, merge_masks(blocks), ranges);
    }
    range.block_count -= chunks->end_block - range.first_block;
    range.first_block = chunks->end_block;
  }
  co_return ranges;
}

Task<Result<VolumeDifference>> find_difference(PageStore& pages, const BlockMapState& state,
                                               BlockRange range, VolumeId base_id) {
  auto volume = co_await scan_visible_chunks(pages, state, range, kEntriesPerDifference);
  if (!volume) co_return forward_error(volume);
  const BlockRange base_range{base_id, range.first_block, volume->end_block - range.first_block};
  auto base = co_await scan_visible_chunks(pages, state, base_range, kEntriesPerDifference);
  if (!base) co_return forward_error(base);
  for (const auto& [chunk_index, blocks] : base->blocks) volume->blocks.try_emplace(chunk_index);

  VolumeDifference difference{.end_block = base->end_block};
  for (const auto& [chunk_index, blocks] : volume->blocks) {
    if (chunk_index * kBlocksPerChunk >= difference.end_block) break;
    const OwnedBlocksList& base_blocks = base->blocks[chunk_index];
    // Within a family, a block's slot identifies its version.
    BlockMask shared_mask = 0;
    for (const OwnedBlocks& version : blocks) {
      shared_mask |= version.mask & get_slot_mask(base_blocks, version.slot);
    }
    if (volume->family_id != base->family_id) shared_mask = 0;
    const BlockMask data_mask = merge_masks(blocks);
    append_mask_ranges(range.volume_id, chunk_index, data_mask & ~shared_mask,
                       difference.written_ranges);
    append_mask_ranges(range.volume_id, chunk_index, merge_masks(base_blocks) & ~data_mask,
                       difference.zeroed_ranges);
  }
  co_return difference;
}

}  // namespace pairstore
