#include "store/map/chunk_ownership.h"

#include "base/test_hooks.h"

namespace pairstore {

BlockMask get_slot_mask(const OwnedBlocksList& list, Slot slot) {
  BlockMask mask = 0;
  for (const OwnedBlocks& blocks : list) {
    if (blocks.slot == slot) mask |= blocks.mask;
  }
  return mask;
}

int64_t count_data_blocks(const OwnedBlocksList& list) {
  int64_t block_count = 0;
  for (const OwnedBlocks& blocks : list) {
    if (blocks.slot != kHoleSlot) block_count += std::popcount(blocks.mask);
  }
  return block_count;
}

ChunkOwnership::ChunkOwnership(const VolumeFamily& family, EntrySpan entries) : family_(family) {
  for (const TreeEntry& entry : entries) {
    add_blocks({get_ownership_layer_id(entry.key), get_ownership_slot(entry.key), entry.value});
  }
}

void ChunkOwnership::add_blocks(OwnedBlocks blocks) {
  if (blocks.mask == 0) return;
  const Layer& layer = family_.get_layer(blocks.layer_id);
  auto* position = std::ranges::partition_point(
      versions_, [&](const Version& version) { return version.layer->depth > layer.depth; });
  for (; position != versions_.end() && position->layer->depth == layer.depth; ++position) {
    if (position->layer_id == blocks.layer_id && position->slot == blocks.slot) {
      position->mask |= blocks.mask;
      return;
    }
  }
  versions_.insert(position, {blocks, &layer});
}

void ChunkOwnership::remove_blocks(LayerId layer_id, BlockMask mask) {
  for (Version& version : versions_) {
    if (version.layer_id == layer_id) version.mask &= ~mask;
  }
}

bool ChunkOwnership::add_deferred_holes(uint64_t chunk_index) {
  const uint64_t first_block = chunk_index * kBlocksPerChunk;
  bool has_holes = false;
  for (const LayerId layer_id : family_.get_zeroing_layers()) {
    const std::vector<BlockInterval>& ranges = family_.get_layer(layer_id).zeroed_ranges;
    BlockMask mask = 0;
    for (auto range = std::ranges::upper_bound(ranges, first_block, {}, &BlockInterval::end);
         range != ranges.end() && range->begin < first_block + kBlocksPerChunk; ++range) {
      mask |= get_interval_mask(*range, chunk_index);
    }
    if (mask == 0) continue;
    // The layer's own entries are newer than its zeroed ranges.
    for (const Version& version : versions_) {
      if (version.layer_id == layer_id) mask &= ~version.mask;
    }
    add_blocks({layer_id, kHoleSlot, mask});
    has_holes = has_holes || mask != 0;
  }
  return has_holes;
}

template <typename Visitor>
void ChunkOwnership::visit_visible_versions(uint32_t volume_index, Visitor visitor) const {
  BlockMask unresolved = ~BlockMask{0};
  for (size_t index = 0; index < versions_.size() && unresolved != 0; ++index) {
    const Version& version = versions_[index];
    if ((version.mask & unresolved) == 0 || !version.layer->readers.contains(volume_index))
      continue;
    visitor(index, version.mask & unresolved);
    unresolved &= ~version.mask;
  }
}

OwnedBlocksList ChunkOwnership::get_visible_data(LayerId volume_layer_id) const {
  OwnedBlocksList visible;
  const uint32_t volume_index = family_.get_layer(volume_layer_id).readers.begin;
  visit_visible_versions(volume_index, [&](size_t index, BlockMask mask) {
    const Version& version = versions_[index];
    if (version.slot != kHoleSlot) visible.push_back({version.layer_id, version.slot, mask});
  });
  return visible;
}

OwnedBlocksList ChunkOwnership::get_all_versions() const {
  OwnedBlocksList list;
  for (const OwnedBlocks& blocks : versions_) {
    if (blocks.mask != 0) list.push_back(blocks);
  }
  return list;
}

OwnedBlocksList ChunkOwnership::update(LayerId volume_layer_id, BlockMask zeroed_mask,
                                       BlockMask written_mask) {
  // Written blocks are holes at first, so that they can reuse the slots of what they replace.
  remove_blocks(volume_layer_id, zeroed_mask | written_mask);
  add_blocks({volume_layer_id, kHoleSlot, zeroed_mask | written_mask});
  drop_unread_versions();
  move_to_merge_targets();
  remove_blocks(volume_layer_id, written_mask);
  OwnedBlocksList written = allocate_slots(volume_layer_id, written_mask);
  drop_redundant_holes();
  return written;
}

void ChunkOwnership::drop_unread_versions() {
  // All volumes between two adjacent bounds of the versions' readers read the same versions.
  absl::InlinedVector<uint32_t, 8> volume_indexes;
  for (const Version& version : versions_) {
    volume_indexes.push_back(version.layer->readers.begin);
    volume_indexes.push_back(version.layer->readers.end);
  }
  std::ranges::sort(volume_indexes);
  volume_indexes.erase(std::ranges::unique(volume_indexes).begin(), volume_indexes.end());

  absl::InlinedVector<BlockMask, 4> read_masks(versions_.size());
  for (const uint32_t volume_index : volume_indexes) {
    visit_visible_versions(volume_index,
                           [&](size_t index, BlockMask mask) { read_masks[index] |= mask; });
  }
  for (size_t index = 0; index < versions_.size(); ++index) {
    versions_[index].mask = read_masks[index];
  }
}

void ChunkOwnership::move_to_merge_targets() {
  const VersionList previous = versions_;
  versions_.clear();
  for (const Version& version : previous) {
    const LayerId target_id = version.layer->merge_target_id;
    if (version.mask != 0 && target_id != version.layer_id) record_probe("store.layers_merged");
    add_blocks({target_id, version.slot, version.mask});
  }
}

OwnedBlocksList ChunkOwnership::allocate_slots(LayerId layer_id, BlockMask mask) {
  // A block has no more versions than versions_.size(), so one of these slots is free for it.
  absl::InlinedVector<BlockMask, 8> used_masks(versions_.size() + 1);
  for (const Version& version : versions_) {
    if (version.slot < used_masks.size()) used_masks[version.slot] |= version.mask;
  }
  OwnedBlocksList allocated;
  for (Slot slot = 0; mask != 0; mask &= used_masks[slot++]) {
    if ((mask & ~used_masks[slot]) == 0) continue;
    allocated.push_back({layer_id, slot, mask & ~used_masks[slot]});
    add_blocks(allocated.back());
  }
  return allocated;
}

void ChunkOwnership::drop_redundant_holes() {
  for (Version& hole : versions_) {
    if (hole.slot != kHoleSlot || hole.mask == 0) continue;
    BlockMask inherited = 0;
    for (const Version& version : versions_) {
      const bool is_ancestor = version.layer->depth < hole.layer->depth &&
                               version.layer->readers.contains(hole.layer->readers.begin);
      if (is_ancestor && version.slot != kHoleSlot) inherited |= version.mask;
    }
    hole.mask &= inherited;
  }
}

}  // namespace pairstore
