#include "store/map/block_sharing.h"

#include <ranges>

#include "store/map/chunk_ownership.h"

namespace pairstore {
namespace {

constexpr size_t kEntriesPerSharingScan = 1024;
constexpr Duration kSharingCostPerEntry(250);

// The readers of a version. If there is one, index_sum is its index in get_volume_layers().
struct ReaderSet {
  uint64_t count = 0;
  uint64_t index_sum = 0;
};

ReaderSet make_reader_set(VolumeInterval readers) {
  const uint64_t count = readers.end - readers.begin;
  return {count, count * (uint64_t{readers.begin} + readers.end - 1) / 2};
}

// Calls visitor(volume_id, mask) for the data blocks of a chunk that only that volume reads.
template <typename Visitor>
void visit_exclusive_blocks(const VolumeFamily& family, OwnedBlocksList versions, Visitor visitor) {
  const auto report_blocks = [&](const OwnedBlocks& version, ReaderSet readers, BlockMask mask) {
    if (readers.count != 1 || version.slot == kHoleSlot) return;
    visitor(family.get_layer(family.get_volume_layers()[readers.index_sum]).volume_id, mask);
  };
  const auto get_position = [&family](const OwnedBlocks& version) -> const LayerPosition& {
    return family.get_position(version.layer_id);
  };
  if (versions.size() == 1) {
    report_blocks(versions[0], make_reader_set(get_position(versions[0]).readers),
                  versions[0].mask);
    return;
  }
  // Descendants come first. A version's readers are its layer's, less those of the nearest
  // descendants that have a version of the same block.
  std::ranges::sort(versions, std::greater(),
                    [&](const OwnedBlocks& version) { return get_position(version).order; });
  std::array<absl::InlinedVector<const LayerPosition*, 2>, kBlocksPerChunk> descendants_by_bit;
  for (const OwnedBlocks& version : versions) {
    const LayerPosition& position = get_position(version);
    for_each_bit(version.mask, [&](uint32_t bit_index) {
      auto& descendants = descendants_by_bit[bit_index];
      ReaderSet readers = make_reader_set(position.readers);
      for (; !descendants.empty() && descendants.back()->order < position.order_end;
           descendants.pop_back()) {
        const ReaderSet hidden = make_reader_set(descendants.back()->readers);
        readers = {readers.count - hidden.count, readers.index_sum - hidden.index_sum};
      }
      descendants.push_back(&position);
      report_blocks(version, readers, get_block_bit(bit_index));
    });
  }
}

// Calls visitor(chunk_index, ownership) for each chunk that has entries.
template <typename Visitor>
Task<> visit_scanned_chunks(PageStore& pages, const VolumeFamily& family,
                            const BufferedTree::PartialScan& scanned, Visitor visitor) {
  for (EntrySpan remaining = scanned.entries; !remaining.empty();) {
    const ChunkId chunk = get_key_chunk(remaining.front().key);
    const EntrySpan entries = consume_chunk_entries(remaining);
    co_await pages.get_slicer().reserve_time(kSharingCostPerEntry * entries.size());
    ChunkOwnership ownership(family, entries, find_min_birth(scanned.gaps, chunk));
    ownership.add_deferred_holes(chunk.chunk_index);
    visitor(chunk.chunk_index, ownership);
  }
}

}  // namespace

uint64_t count_private_blocks(const BlockMapState& state, VolumeId volume_id,
                              std::optional<uint64_t> max_shared_bytes) {
  const auto found = state.family_ids.find_family_id(volume_id);
  if (!found) return 0;
  const VolumeFamily& family = *state.families.at(*found);
  uint64_t block_count = 0;
  LayerId layer_id = family.get_volume_layer_id(volume_id);
  const uint64_t mapped_blocks = family.get_layer(layer_id).mapped_blocks;
  const VolumeInterval readers = family.get_position(layer_id).readers;
  for (; layer_id != kNoLayer && family.get_position(layer_id).readers == readers;
       layer_id = family.get_layer(layer_id).parent_id) {
    block_count += family.get_layer(layer_id).data_blocks;
  }
  // This also covers the blocks that format version 1 did not count by layer.
  if (family.get_volume_layers().size() == 1) max_shared_bytes = 0;
  if (!max_shared_bytes || family.needs_recount()) return block_count;
  return std::max(block_count,
                  mapped_blocks - std::min(mapped_blocks, *max_shared_bytes / kBlockSize));
}

uint64_t count_deferred_hole_entries(const BlockMapState& state) {
  uint64_t entry_count = 0;
  for (const auto& [family_id, family] : state.families) {
    if (!family.has_sweep() || family->get_volume_layers().size() < 2) continue;
    // Layers with the same first reader are ancestors of one another, so they hide distinct blocks.
    absl::flat_hash_map<size_t, uint64_t> chunk_counts_by_reader;
    for (const LayerId layer_id : family->get_zeroing_layers()) {
      uint64_t& chunk_count = chunk_counts_by_reader[family->get_position(layer_id).readers.begin];
      for (const BlockInterval range : family->get_layer(layer_id).zeroed_ranges) {
        chunk_count +=
            divide_rounding_up(range.end, kBlocksPerChunk) - (range.begin / kBlocksPerChunk);
      }
    }
    for (const auto& [reader_index, chunk_count] : chunk_counts_by_reader) {
      entry_count += std::min(chunk_count, family->get_used_blocks().value_or(state.used_blocks));
    }
  }
  return entry_count;
}

Task<std::vector<BlockSharing>> scan_block_sharing(PageStore& pages, const BlockMapState& state,
                                                   BlockRange range) {
  std::vector<BlockSharing> blocks(range.block_count, BlockSharing::kHole);
  const auto found = state.family_ids.find_family_id(range.volume_id);
  if (!found) co_return blocks;
  const VolumeFamily& family = *state.families.at(*found);
  const BlockInterval interval = get_block_interval(range);
  const BufferedTree owners(pages, kOwnershipTree, state.ownership_tree);
  const BufferedTree::PartialScan scanned =
      co_await owners.scan_readable(get_chunk_key_range(*found, interval));
  if (!scanned.gaps.empty()) std::ranges::fill(blocks, BlockSharing::kShared);

  const auto record_chunk = [&](uint64_t chunk_index, const ChunkOwnership& ownership) {
    const auto mark_blocks = [&](BlockMask mask, BlockSharing sharing) {
      for_each_bit(mask & get_interval_mask(interval, chunk_index), [&](uint32_t bit_index) {
        blocks[(chunk_index * kBlocksPerChunk) + bit_index - range.first_block] = sharing;
      });
    };
    const ChunkView view = ownership.get_view(family.get_volume_layer_id(range.volume_id));
    mark_blocks(view.get_data_mask(), BlockSharing::kShared);
    visit_exclusive_blocks(family, ownership.get_all_versions(),
                           [&](VolumeId volume_id, BlockMask mask) {
                             if (volume_id == range.volume_id)
                               mark_blocks(mask, BlockSharing::kExclusive);
                           });
  };
  const Task<> task = visit_scanned_chunks(pages, family, scanned, std::cref(record_chunk));
  co_await task;
  co_return blocks;
}

// A position is a family ID in the upper 32 bits, and a chunk index in the lower ones.
Task<ExclusiveBlockCounts> scan_exclusive_blocks(PageStore& pages, const BlockMapState& state,
                                                 uint64_t position) {
  constexpr unsigned kFamilyShift = 32;
  ExclusiveBlockCounts counts;
  auto entry = state.families.lower_bound(position >> kFamilyShift);
  for (; entry != state.families.end() && entry->second->get_volume_layers().size() <= 1; ++entry) {
    for (const LayerId layer_id : entry->second->get_volume_layers()) {
      const Layer& layer = entry->second->get_layer(layer_id);
      counts.block_counts[layer.volume_id] = layer.mapped_blocks;
    }
  }
  if (entry == state.families.end()) co_return counts;

  const FamilyId family_id = entry->first;
  const VolumeFamily& family = *entry->second;
  const uint64_t family_position = uint64_t{family_id} << kFamilyShift;
  const KeyRange keys{
      ChunkId{family_id, std::max(position, family_position) - family_position}.get_key(),
      ChunkId{family_id, kMaxChunkCount}.get_key()};
  const BufferedTree owners(pages, kOwnershipTree, state.ownership_tree);
  const BufferedTree::PartialScan scanned =
      co_await owners.scan_readable(keys, kEntriesPerSharingScan);
  const auto count_chunk = [&](uint64_t /*chunk_index*/, const ChunkOwnership& ownership) {
    visit_exclusive_blocks(family, ownership.get_all_versions(),
                           [&](VolumeId volume_id, BlockMask mask) {
                             counts.block_counts[volume_id] += std::popcount(mask);
                           });
  };
  const Task<> task = visit_scanned_chunks(pages, family, scanned, std::cref(count_chunk));
  co_await task;
  counts.next_position =
      scanned.entries.size() >= kEntriesPerSharingScan
          ? family_position + get_key_chunk(scanned.entries.back().key).chunk_index + 1
          : uint64_t{family_id + 1} << kFamilyShift;
  co_return counts;
}

Task<std::optional<SharedBlockCount>> scan_shared_blocks(PageStore& pages,
                                                         const BlockMapState& state,
                                                         VolumeId volume_id, uint64_t first_block) {
  SharedBlockCount count;
  const auto family_id = state.family_ids.find_family_id(volume_id);
  if (!family_id) co_return count;
  const VolumeFamily& family = *state.families.at(*family_id);
  // Layer::mapped_blocks, from which callers subtract the result, includes deferred holes.
  if (!family.get_zeroing_layers().empty()) co_return std::nullopt;
  const BufferedTree owners(pages, kOwnershipTree, state.ownership_tree);
  const BufferedTree::PartialScan scanned = co_await owners.scan_readable(
      get_family_key_range(*family_id, first_block / kBlocksPerChunk), kEntriesPerSharingScan);
  if (!scanned.gaps.empty()) co_return std::nullopt;

  const auto count_chunk = [&](uint64_t /*chunk_index*/, const ChunkOwnership& ownership) {
    BlockMask mask = ownership.get_view(family.get_volume_layer_id(volume_id)).get_data_mask();
    visit_exclusive_blocks(family, ownership.get_all_versions(),
                           [&](VolumeId reader_id, BlockMask exclusive_mask) {
                             if (reader_id == volume_id) mask &= ~exclusive_mask;
                           });
    count.block_count += std::popcount(mask);
  };
  const Task<> task = visit_scanned_chunks(pages, family, scanned, std::cref(count_chunk));
  co_await task;
  if (scanned.entries.size() >= kEntriesPerSharingScan) {
    count.next_block =
        (get_key_chunk(scanned.entries.back().key).chunk_index + 1) * kBlocksPerChunk;
  }
  co_return count;
}

}  // namespace pairstore
