#include "store/map/block_map.h"

namespace pairstore {
namespace {

constexpr size_t kEntriesPerScan = 256;
constexpr size_t kEntriesPerDifference = 2048;
constexpr Duration kEntryScanCost(30);
// With more layers, one scan of a chunk's entries costs less than a lookup for each layer.
constexpr size_t kMaxLayerLookupCount = 8;
constexpr size_t kLeavesPerDifference = 1024;
constexpr Duration kLayerLookupCost(500);
constexpr Duration kLeafScanCost(2000);

struct VisibleChunks {
  FamilyId family_id = 0;
  absl::btree_map<uint64_t, OwnedBlocksList> blocks;  // By chunk index.
  IntervalSet unknown_blocks;                         // Their ownership entries are unreadable.
  uint64_t end_block = 0;                             // Of the part that was scanned.
};

void add_mask(uint64_t chunk_index, BlockMask mask, IntervalSet& blocks) {
  for_each_run(chunk_index, mask,
               [&](BlockInterval run) { blocks.add_interval(run.begin, run.end); });
}

// Appends the parts of `blocks` that are before end_block, and joins adjacent ranges.
void append_ranges(VolumeId volume_id, const IntervalSet& blocks, uint64_t end_block,
                   std::vector<BlockRange>& ranges) {
  for (const auto& [begin, end] : blocks.get_intervals()) {
    if (begin >= end_block) break;
    const uint64_t block_count = std::min(end, end_block) - begin;
    if (!ranges.empty() && get_block_interval(ranges.back()).end == begin) {
      ranges.back().block_count += block_count;
    } else {
      ranges.push_back({volume_id, begin, block_count});
    }
  }
}

// Returns the blocks in the gaps that are unknown to the layer if their chunk has no entries.
IntervalSet find_gap_blocks(const VolumeFamily& family, FamilyId family_id, LayerId layer_id,
                            std::span<const ScanGap> gaps) {
  const LayerPosition& reader = family.get_position(layer_id);
  IntervalSet all_blocks;
  for (const ScanGap& gap : gaps) {
    if (reader.root_birth >= gap.serial) continue;
    const BlockInterval interval = get_key_range_blocks(family_id, gap.range);
    IntervalSet blocks;
    blocks.add_interval(interval.begin, interval.end);
    for (const LayerId zeroing_id : family.get_zeroing_layers()) {
      const LayerPosition& position = family.get_position(zeroing_id);
      if (position.birth < gap.serial || !position.readers.contains(reader.readers.begin)) continue;
      for (const BlockInterval& zeroed : family.get_layer(zeroing_id).zeroed_ranges) {
        blocks.remove_interval(zeroed.begin, zeroed.end);
      }
    }
    all_blocks.add_set(blocks);
  }
  return all_blocks;
}

// Returns the data blocks of a prefix of range that has about entry_limit ownership entries.
Task<VisibleChunks> scan_visible_chunks(PageStore& pages, const BlockMapState& state,
                                        BlockRange range, size_t entry_limit) {
  const BlockInterval interval = get_block_interval(range);
  VisibleChunks chunks{.end_block = interval.end};
  const auto found = state.family_ids.find_family_id(range.volume_id);
  if (!found) co_return chunks;
  chunks.family_id = *found;

  const BufferedTree owners(pages, kOwnershipTree, state.ownership_tree);
  const BufferedTree::PartialScan scanned =
      co_await owners.scan_readable(get_chunk_key_range(chunks.family_id, interval), entry_limit);
  if (scanned.entries.size() >= entry_limit) {
    const uint64_t end_chunk = get_key_chunk(scanned.entries.back().key).chunk_index + 1;
    chunks.end_block = std::min(chunks.end_block, end_chunk * kBlocksPerChunk);
  }
  co_await pages.get_slicer().reserve_time(kEntryScanCost * scanned.entries.size());

  const VolumeFamily& family = *state.families.at(chunks.family_id);
  const LayerId layer_id = family.get_volume_layer_id(range.volume_id);
  IntervalSet& unknown = chunks.unknown_blocks;
  unknown = find_gap_blocks(family, chunks.family_id, layer_id, scanned.gaps);
  for (EntrySpan entries = scanned.entries; !entries.empty();) {
    const ChunkId chunk = get_key_chunk(entries.front().key);
    ChunkOwnership ownership(family, consume_chunk_entries(entries),
                             find_min_birth(scanned.gaps, chunk));
    ownership.add_deferred_holes(chunk.chunk_index);
    ChunkView view = ownership.get_view(layer_id);
    const BlockMask range_mask = get_interval_mask(interval, chunk.chunk_index);
    for (OwnedBlocks& blocks : view.data) blocks.mask &= range_mask;
    chunks.blocks[chunk.chunk_index] = std::move(view.data);
    unknown.remove_interval(chunk.chunk_index * kBlocksPerChunk,
                            (chunk.chunk_index + 1) * kBlocksPerChunk);
    add_mask(chunk.chunk_index, view.unknown_mask, unknown);
  }
  unknown.remove_interval(0, interval.begin);
  unknown.remove_interval(chunks.end_block, UINT64_MAX);
  co_return chunks;
}

// Returns the blocks of `version` that have no readable location entry.
Task<BlockMask> find_unlocated_blocks(const BufferedTree& locations, ChunkId chunk,
                                      OwnedBlocks version) {
  const KeyRange keys{chunk.get_location_key(version.slot, 0),
                      chunk.get_location_key(version.slot, kBlocksPerChunk)};
  const BufferedTree::PartialScan scanned = co_await locations.scan_readable(keys);
  for (const TreeEntry& entry : scanned.entries) version.mask &= ~get_block_bit(entry.key.index);
  co_return version.mask;
}

// Returns the layers with entries that the volume has on top of the base, by ascending ID, if the
// base has no entries that the volume lacks. An earlier snapshot of the volume is like that.
std::optional<std::vector<LayerId>> list_newer_layers(const VolumeFamily& family,
                                                      VolumeId volume_id, VolumeId base_id) {
  std::array layer_ids{family.get_volume_layer_id(volume_id), family.get_volume_layer_id(base_id)};
  std::vector<LayerId> newer_ids;
  const auto get_order = [&family](LayerId layer_id) {
    return layer_id == kNoLayer ? -1 : int{family.get_position(layer_id).order};
  };
  while (layer_ids[0] != layer_ids[1]) {
    // The layer that is later in pre-order is not an ancestor of the other.
    const size_t side = get_order(layer_ids[0]) > get_order(layer_ids[1]) ? 0 : 1;
    const Layer& layer = family.get_layer(layer_ids[side]);
    if (!layer.zeroed_ranges.empty()) return std::nullopt;
    if (layer.entry_count > 0 && side == 1) return std::nullopt;
    if (layer.entry_count > 0) newer_ids.push_back(layer_ids[side]);
    layer_ids[side] = layer.parent_id;
  }
  std::ranges::sort(newer_ids);
  return newer_ids;
}

// Returns the key ranges that have the layers' entries of a chunk from first_key on.
std::vector<KeyRange> list_layer_key_ranges(std::span<const LayerId> layer_ids, TreeKey first_key) {
  const ChunkId chunk = get_key_chunk(first_key);
  if (layer_ids.size() > kMaxLayerLookupCount) return {{first_key, first_key.get_group_end()}};
  std::vector<KeyRange> ranges;
  for (const LayerId layer_id : layer_ids) {
    ranges.push_back({std::max(first_key, chunk.get_ownership_key(layer_id, 0)),
                      chunk.get_ownership_key(layer_id + 1, 0)});
  }
  return ranges;
}

// Returns the layers' entries in the chunks of the first leaf of keys, or of the first subtree that
// is older than min_stamp, and removes those chunks from keys.
Task<Result<EntryVector>> scan_layer_entries(const BufferedTree& owners,
                                             std::span<const LayerId> layer_ids, uint32_t min_stamp,
                                             KeyRange& keys) {
  Result<BufferedTree::LeafScan> leaf = co_await owners.scan_first_leaf(keys, min_stamp);
  if (!leaf) co_return forward_error(leaf);
  EntryVector entries = std::move(leaf->entries);
  keys.begin = leaf->end;
  if (leaf->end != keys.end && leaf->end.index != 0) {
    for (const KeyRange layer_keys : list_layer_key_ranges(layer_ids, leaf->end)) {
      const Result<EntryVector> scanned = co_await owners.scan(layer_keys);
      if (!scanned) co_return forward_error(scanned);
      entries.insert(entries.end(), scanned->begin(), scanned->end());
    }
    const ChunkId chunk = get_key_chunk(leaf->end);
    keys.begin = ChunkId{chunk.family_id, chunk.chunk_index + 1}.get_key();
  }
  std::erase_if(entries, [layer_ids](const TreeEntry& entry) {
    return !std::ranges::binary_search(layer_ids, get_ownership_layer_id(entry.key));
  });
  co_return entries;
}

// Returns the difference that the layers make, from the pages that were written since they exist.
Task<Result<VolumeDifference>> find_layer_changes(PageStore& pages, const BlockMapState& state,
                                                  BlockRange range,
                                                  std::vector<LayerId> layer_ids) {
  const FamilyId family_id = state.family_ids.get_family_id(range.volume_id);
  const VolumeFamily& family = *state.families.at(family_id);
  const BufferedTree owners(pages, kOwnershipTree, state.ownership_tree);
  BlockInterval interval = get_block_interval(range);
  KeyRange keys = get_chunk_key_range(family_id, interval);
  uint64_t layer_entry_count = 0;
  uint32_t min_stamp = UINT32_MAX;
  for (const LayerId layer_id : layer_ids) {
    min_stamp = std::min(min_stamp, family.get_layer(layer_id).stamp);
    layer_entry_count += family.get_layer(layer_id).entry_count;
  }
  IntervalSet written;
  IntervalSet zeroed;
  for (size_t leaf_count = 0, found_count = 0;
       keys.begin < keys.end && found_count != layer_entry_count; ++leaf_count) {
    if (leaf_count == kLeavesPerDifference || found_count >= kEntriesPerDifference) {
      interval.end = get_key_chunk(keys.begin).chunk_index * kBlocksPerChunk;
      break;
    }
    const Result<EntryVector> entries =
        co_await scan_layer_entries(owners, layer_ids, min_stamp, keys);
    if (!entries) co_return forward_error(entries);
    found_count += entries->size();
    co_await pages.get_slicer().reserve_time(
        kLeafScanCost +
        (kLayerLookupCost * (std::min(layer_ids.size(), kMaxLayerLookupCount) + entries->size())));
    for (EntrySpan rest = *entries; !rest.empty();) {
      const uint64_t chunk_index = get_key_chunk(rest.front().key).chunk_index;
      const ChunkOwnership ownership(family, consume_chunk_entries(rest));
      const BlockMask range_mask = get_interval_mask(interval, chunk_index);
      const BlockMask data_mask =
          ownership.get_view(family.get_volume_layer_id(range.volume_id)).get_data_mask();
      add_mask(chunk_index, range_mask & data_mask, written);
      add_mask(chunk_index, range_mask & ~data_mask & merge_masks(ownership.get_all_versions()),
               zeroed);
    }
  }
  VolumeDifference difference{.end_block = interval.end};
  append_ranges(range.volume_id, written, interval.end, difference.written_ranges);
  append_ranges(range.volume_id, zeroed, interval.end, difference.zeroed_ranges);
  co_return difference;
}

// Returns the argument for find_layer_changes(), or nullopt if the volumes' views must be compared.
std::optional<std::vector<LayerId>> plan_layer_comparison(const BlockMapState& state,
                                                          VolumeId volume_id, VolumeId base_id) {
  const auto volume = state.family_ids.find_family_id(volume_id);
  const auto base = state.family_ids.find_family_id(base_id);
  if (!volume || !base || *volume != *base || state.ownership_tree.detached) {
    return std::nullopt;
  }
  return list_newer_layers(*state.families.at(*volume), volume_id, base_id);
}

}  // namespace

CompressedSize BlockMapState::get_family_size(VolumeId volume_id) const {
  const auto family_id = family_ids.find_family_id(volume_id);
  return family_id ? families.at(*family_id)->get_size() : CompressedSize();
}

uint64_t BlockMapState::get_mapped_blocks(VolumeId volume_id) const {
  const auto family_id = family_ids.find_family_id(volume_id);
  if (!family_id) return 0;
  const VolumeFamily& family = *families.at(*family_id);
  return family.get_layer(family.get_volume_layer_id(volume_id)).mapped_blocks;
}

bool BlockMapState::has_sweep() const {
  return !purges.empty() ||
         std::ranges::any_of(families, [](const auto& entry) { return entry.second.has_sweep(); });
}

uint32_t find_min_birth(std::span<const ScanGap> gaps, ChunkId chunk) {
  uint32_t min_birth = 0;
  for (const ScanGap& gap : gaps) {
    if (gap.range.overlaps(chunk.get_key_range())) min_birth = std::max(min_birth, gap.serial);
  }
  return min_birth;
}

Task<std::vector<BlockRange>> find_mapped_ranges(PageStore& pages, const BlockMapState& state,
                                                 BlockRange range) {
  std::vector<BlockRange> ranges;
  while (range.block_count > 0) {
    VisibleChunks chunks = co_await scan_visible_chunks(pages, state, range, kEntriesPerScan);
    IntervalSet mapped = std::move(chunks.unknown_blocks);
    for (const auto& [chunk_index, blocks] : chunks.blocks) {
      add_mask(chunk_index, merge_masks(blocks), mapped);
    }
    append_ranges(range.volume_id, mapped, chunks.end_block, ranges);
    range.block_count -= chunks.end_block - range.first_block;
    range.first_block = chunks.end_block;
  }
  co_return ranges;
}

Task<VolumeDifference> find_difference(PageStore& pages, const BlockMapState& state,
                                       BlockRange range, VolumeId base_id) {
  if (auto layer_ids = plan_layer_comparison(state, range.volume_id, base_id)) {
    Result<VolumeDifference> changes =
        co_await find_layer_changes(pages, state, range, std::move(*layer_ids));
    if (changes) co_return std::move(*changes);
  }
  VisibleChunks volume = co_await scan_visible_chunks(pages, state, range, kEntriesPerDifference);
  const BlockRange base_range{base_id, range.first_block, volume.end_block - range.first_block};
  VisibleChunks base =
      co_await scan_visible_chunks(pages, state, base_range, kEntriesPerDifference);
  for (const auto& [chunk_index, blocks] : base.blocks) volume.blocks.try_emplace(chunk_index);

  IntervalSet written = std::move(volume.unknown_blocks);
  IntervalSet zeroed = std::move(base.unknown_blocks);
  for (const auto& [chunk_index, blocks] : volume.blocks) {
    const OwnedBlocksList& base_blocks = base.blocks[chunk_index];
    // Within a family, a block's slot identifies its version.
    BlockMask shared_mask = 0;
    for (const OwnedBlocks& version : blocks) {
      shared_mask |= version.mask & get_slot_mask(base_blocks, version.slot);
    }
    if (volume.family_id != base.family_id) shared_mask = 0;
    const BlockMask data_mask = merge_masks(blocks);
    add_mask(chunk_index, data_mask & ~shared_mask, written);
    add_mask(chunk_index, merge_masks(base_blocks) & ~data_mask, zeroed);
  }
  for (const auto& [begin, end] : written.get_intervals()) zeroed.remove_interval(begin, end);
  VolumeDifference difference{.end_block = base.end_block};
  append_ranges(range.volume_id, written, base.end_block, difference.written_ranges);
  append_ranges(range.volume_id, zeroed, base.end_block, difference.zeroed_ranges);
  co_return difference;
}

Task<uint64_t> find_unmapped_blocks(PageStore& pages, const BlockMapState& state, BlockRange range,
                                    IntervalSet& blocks) {
  const VisibleChunks chunks = co_await scan_visible_chunks(pages, state, range, kEntriesPerScan);
  blocks.add_set(chunks.unknown_blocks);
  const BufferedTree locations(pages, kLocationTree, state.location_tree);
  std::vector<std::pair<uint64_t, Task<BlockMask>>> lookups;
  for (const auto& [chunk_index, versions] : chunks.blocks) {
    for (const OwnedBlocks& version : versions) {
      lookups.emplace_back(
          chunk_index, find_unlocated_blocks(locations, {chunks.family_id, chunk_index}, version));
    }
  }
  for (auto& lookup : lookups) {
    const BlockMask mask = co_await lookup.second;
    add_mask(lookup.first, mask, blocks);
  }
  co_return chunks.end_block;
}

}  // namespace pairstore
