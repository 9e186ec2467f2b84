// The part of BlockMapWriter that applies the changes of any number of volumes to the ownership
// entries of one chunk.
#include "base/test_hooks.h"
#include "store/map/block_map_writer.h"

namespace pairstore {
namespace {

constexpr Duration kVersionUpdateCost(40);
constexpr Duration kLocationEraseCost(50);

// Adds the difference between the data blocks that each volume reads in after and in before.
void update_all_mapped_blocks(VolumeFamily& family, const ChunkOwnership& before,
                              const ChunkOwnership& after) {
  std::vector<ChunkOwnership::CountStep> steps;
  before.append_count_steps(-1, steps);
  after.append_count_steps(1, steps);
  std::vector<int32_t> differences(family.get_volume_layers().size() + 1);
  for (const auto& step : steps) differences[step.volume_index] += step.block_count;
  int64_t difference = 0;
  for (size_t index = 0; index < family.get_volume_layers().size(); ++index) {
    difference += differences[index];
    if (difference != 0) family.add_mapped_blocks(family.get_volume_layers()[index], difference);
  }
}

void update_mapped_blocks(VolumeFamily& family, const ChunkView& previous_view,
                          const LayerUpdate& update) {
  const BlockMask previous_mask = previous_view.get_data_mask();
  const BlockMask mask = (previous_mask & ~update.zeroed_mask) | update.written_mask;
  family.add_mapped_blocks(update.layer_id, std::popcount(mask) - std::popcount(previous_mask));
}

// Keeps new versions out of the slots from which partial writes inherit sectors.
void reserve_bases(std::span<const BlockWrite> writes, const ChunkView& previous_view,
                   SlotReservations& reservations) {
  for (const BlockWrite& write : writes) {
    if (write.inherited_sectors == 0) continue;
    reservations.blocks.push_back(
        {kNoLayer, previous_view.get_slot(write.block_index), get_block_bit(write.block_index)});
  }
}

// Calls visitor(version, previous mask) for each key whose mask differs between two sorted lists.
template <typename Visitor>
void visit_changed_versions(const OwnedBlocksList& before, const OwnedBlocksList& after,
                            Visitor visitor) {
  const auto get_key = [](const OwnedBlocks& blocks) {
    return std::pair(blocks.layer_id, blocks.slot);
  };
  const auto* previous = before.begin();
  const auto visit_removed = [&] {
    visitor(OwnedBlocks{previous->layer_id, previous->slot, 0}, previous->mask);
  };
  for (const OwnedBlocks& blocks : after) {
    for (; previous != before.end() && get_key(*previous) < get_key(blocks); ++previous) {
      visit_removed();
    }
    const bool existed = previous != before.end() && get_key(*previous) == get_key(blocks);
    const BlockMask previous_mask = existed ? (previous++)->mask : 0;
    if (previous_mask != blocks.mask) visitor(blocks, previous_mask);
  }
  for (; previous != before.end(); ++previous) visit_removed();
}

}  // namespace

void BlockMapWriter::update_chunk(ChunkId chunk, EntrySpan stored, std::span<ChunkChange> changes) {
  record_probe("store.chunk_updated");
  VolumeFamily& family = get_mutable_family(chunk.family_id);
  const uint32_t min_birth = owners_.get_state().find_detach_serial(chunk.get_key_range());
  if (min_birth != 0) family.require_recount();
  absl::InlinedVector<LayerUpdate, 1> updates;
  for (const ChunkChange& change : changes) {
    updates.emplace_back(family.renew_volume_layer(change.volume_id, min_birth), change.zeroed_mask,
                         get_write_mask(change.writes));
    changed_chunks_.push_back({change.volume_id, chunk.chunk_index, chunk.chunk_index + 1});
  }
  const ChunkOwnership before(family, stored, min_birth);
  ChunkOwnership after = before;
  const bool has_deferred_holes = after.add_deferred_holes(chunk.chunk_index);
  state_.partial_blocks.resolve_bases(chunk, after);

  // Each view takes a pass over the versions, and counting for all volumes one over the volumes.
  const bool counts_all_volumes =
      has_deferred_holes ||
      (changes.size() > 1 && changes.size() * stored.size() > family.get_volume_layers().size());
  SlotReservations reservations{min_birth == 0 ? Slot{0} : state_.detached_slot_limit,
                                state_.partial_blocks.list_reserved_slots(chunk)};
  absl::InlinedVector<ChunkView, 1> previous_views(changes.size());
  for (size_t index = 0; index < changes.size(); ++index) {
    const std::span<const BlockWrite> writes = changes[index].writes;
    if (counts_all_volumes && std::ranges::none_of(writes, is_partial_write)) continue;
    previous_views[index] = after.get_view(updates[index].layer_id);
    reserve_bases(writes, previous_views[index], reservations);
  }
  after.update(updates, reservations);

  if (counts_all_volumes) {
    update_all_mapped_blocks(family, before, after);
    update_cost_ += kVersionUpdateCost * (family.get_volume_layers().size() / 8);
  }
  const OwnedBlocksList versions = after.get_all_versions();
  store_versions(chunk, before.get_all_versions(), versions, reservations.blocks);
  tips_.erase(chunk.get_key());
  if (options_.has_several_batches && updates.size() == 1 && updates[0].written_mask != 0 &&
      min_birth == 0) {
    const LayerId layer_id = updates[0].layer_id;
    tips_.try_emplace(chunk.get_key(), layer_id, after.get_view(layer_id).get_data_mask(),
                      versions);
  }
  for (size_t index = 0; index < changes.size(); ++index) {
    LayerUpdate& update = updates[index];
    if (!counts_all_volumes) update_mapped_blocks(family, previous_views[index], update);
    record_partial_writes(chunk, update.written_blocks, changes[index].writes,
                          previous_views[index], min_birth);
    for (const OwnedBlocks& blocks : update.written_blocks) {
      state_.slot_limit = std::max<Slot>(state_.slot_limit, blocks.slot + 1);
    }
    changes[index].written_blocks = std::move(update.written_blocks);
  }
  update_cost_ += kVersionUpdateCost * (stored.size() + (4 * std::max<size_t>(changes.size(), 1)));
}

bool BlockMapWriter::try_extend_tip(std::span<ChunkChange> changes) {
  ChunkChange& change = changes.front();
  const ChunkId chunk = change.chunk;
  const auto entry = tips_.find(chunk.get_key());
  if (entry == tips_.end() || changes.size() > 1 ||
      std::ranges::any_of(change.writes, is_partial_write) ||
      state_.partial_blocks.has_blocks_in(chunk.get_key_range()) ||
      !state_.partial_blocks.list_reserved_slots(chunk).empty()) {
    return false;
  }
  ChunkTip& tip = entry->second;
  VolumeFamily& family = get_mutable_family(chunk.family_id);
  const LayerId layer_id = family.get_volume_layer_id(change.volume_id);
  const BlockMask written_mask = get_write_mask(change.writes);
  if (!tip.can_add_versions(family, layer_id, written_mask)) return false;
  record_probe("store.tip_extended");
  family.add_mapped_blocks(layer_id, std::popcount(written_mask & ~tip.get_data_mask()));
  change.written_blocks = tip.add_versions(layer_id, written_mask);
  store_versions(chunk, {}, change.written_blocks, {});
  state_.slot_limit = std::max<Slot>(state_.slot_limit, change.written_blocks.back().slot + 1);
  changed_chunks_.push_back({change.volume_id, chunk.chunk_index, chunk.chunk_index + 1});
  update_cost_ += 4 * kVersionUpdateCost;
  return true;
}

void BlockMapWriter::record_partial_writes(ChunkId chunk, const OwnedBlocksList& written,
                                           std::span<const BlockWrite> writes,
                                           const ChunkView& previous_view, uint32_t min_birth) {
  const ChunkView written_view{.data = written};
  for (const BlockWrite& write : writes) {
    const TreeKey key = chunk.get_location_key(written_view.get_slot(write.block_index),
                                               write.block_index % kBlocksPerChunk);
    if (!is_partial_write(write)) {
      state_.partial_blocks.blocks.erase(key);
      continue;
    }
    record_probe("store.partial_block_written");
    const bool has_base = write.inherited_sectors != 0;
    state_.partial_blocks.blocks[key] = {
        .inherited_sectors = write.inherited_sectors,
        .lost_sectors = write.lost_sectors,
        .base_slot = has_base ? previous_view.get_slot(write.block_index) : kHoleSlot,
        .base_birth_limit = min_birth};
    if (is_mutation_enabled("partial-block-base")) {
      state_.partial_blocks.blocks[key] = {.lost_sectors = write.inherited_sectors};
    }
  }
}

void BlockMapWriter::store_versions(ChunkId chunk, const OwnedBlocksList& before,
                                    const OwnedBlocksList& after,
                                    const OwnedBlocksList& reserved_blocks) {
  VolumeFamily& family = get_mutable_family(chunk.family_id);
  // A block that only moves to another layer is in two changes of its slot, which cancel out.
  absl::btree_map<Slot, std::pair<BlockMask /*before*/, BlockMask /*after*/>> changed_slots;
  visit_changed_versions(before, after, [&](OwnedBlocks blocks, BlockMask previous_mask) {
    // An empty mask is a tombstone.
    owners_.put(
        {.key = chunk.get_ownership_key(blocks.layer_id, blocks.slot), .value = blocks.mask});
    if (previous_mask == 0) family.add_entry_count(blocks.layer_id, 1);
    if (blocks.mask == 0) family.add_entry_count(blocks.layer_id, -1);
    if (blocks.slot == kHoleSlot) return;
    family.add_data_blocks(blocks.layer_id,
                           std::popcount(blocks.mask) - std::popcount(previous_mask));
    changed_slots[blocks.slot].first |= previous_mask;
    changed_slots[blocks.slot].second |= blocks.mask;
  });
  for (const auto& [slot, masks] : changed_slots) {
    const int difference = std::popcount(masks.second) - std::popcount(masks.first);
    state_.used_blocks += difference;
    family.add_used_blocks(difference);
    free_versions(chunk, {kNoLayer, slot, masks.first & ~masks.second}, reserved_blocks);
  }
}

void BlockMapWriter::free_versions(ChunkId chunk, OwnedBlocks freed,
                                   const OwnedBlocksList& reserved_blocks) {
  const BlockMask reserved_mask = get_slot_mask(reserved_blocks, freed.slot);
  for_each_bit(freed.mask, [&](uint32_t bit_index) {
    const TreeKey key = chunk.get_location_key(freed.slot, bit_index);
    if ((reserved_mask & get_block_bit(bit_index)) != 0) {
      state_.partial_blocks.retained_keys.insert(key);
      return;
    }
    locations_.erase(key);
    flush_suspect_location(key);
    state_.partial_blocks.blocks.erase(key);
    update_cost_ += kLocationEraseCost;
    --reclaim_budget_;
  });
  if (!flushes_freed_locations_ || freed.mask == 0) return;
  locations_.flush_path(chunk.get_location_key(freed.slot, std::countr_zero(freed.mask)));
  locations_.flush_path(chunk.get_location_key(freed.slot, std::bit_width(freed.mask) - 1));
  ++flushed_slot_count_;
}

}  // namespace pairstore
