#include "store/map/block_map_writer.h"

#include "base/test_hooks.h"
#include "store/tree/await_all.h"

namespace pairstore {
namespace {

constexpr size_t kWritesPerLookupGroup = 128;
constexpr size_t kBlocksPerAppend = 64;
constexpr size_t kOwnersPerScan = 16;
constexpr int64_t kBudgetPerScannedEntry = 8;
// A shorter range is zeroed at once, which bounds the number of deferred ranges in the manifest.
constexpr uint64_t kMinDeferredBlocks = 256;
// Sweeps ignore the budget beyond this count, so that a family never runs out of layer IDs.
constexpr size_t kMaxUnsweptLayerCount = 40'000;

constexpr Duration kLayerUpdateCost(200);
constexpr Duration kChunkLookupCost(250);
constexpr Duration kChunkUpdateCost(100);  // For each ownership entry.
constexpr Duration kTreeUpdateCost(50);

BlockMask find_mask(const OwnedBlocksList& list, const OwnedBlocks& key) {
  const auto* found = std::ranges::find_if(list, [&](const OwnedBlocks& blocks) {
    return blocks.layer_id == key.layer_id && blocks.slot == key.slot;
  });
  return found == list.end() ? 0 : found->mask;
}

// Splits writes into the maximal runs that have equal keys and at most max_size elements.
template <typename KeyFunction>
std::vector<std::span<const BlockWrite>> split_writes(std::span<const BlockWrite> writes,
                                                      size_t max_size, KeyFunction get_key) {
  std::vector<std::span<const BlockWrite>> runs;
  while (!writes.empty()) {
    size_t size = 1;
    while (size < std::min(max_size, writes.size()) &&
           get_key(writes[size]) == get_key(writes[0])) {
      ++size;
    }
    runs.push_back(writes.first(size));
    writes = writes.subspan(size);
  }
  return runs;
}

uint64_t get_chunk_index(const BlockWrite& write) { return write.block_index / kBlocksPerChunk; }

}  // namespace

BlockMapWriter::BlockMapWriter(PageStore& pages, BlockMapState state, uint64_t reclaim_budget)
    : log_(pages.get_log()),
      slicer_(pages.get_slicer()),
      state_(std::move(state)),
      owners_(pages, kOwnershipTree, state_.ownership_root),
      locations_(pages, kLocationTree, state_.location_root),
      dead_blocks_(pages, kDeadBlockTree, state_.dead_block_root),
      reclaim_budget_(static_cast<int64_t>(reclaim_budget)) {
  locations_.set_replacement_handler([this](const TreeEntry& replaced) {
    const BlockAddress address = replaced.get_pointer().address;
    if (!log_.free_block(address)) return;
    dead_blocks_.put({.key = get_dead_block_key(address), .value = get_block_bit(address)});
  });
}

VolumeFamily& BlockMapWriter::get_mutable_family(FamilyId family_id) {
  std::shared_ptr<VolumeFamily>& family = copied_families_[family_id];
  if (!family) {
    family = std::make_shared<VolumeFamily>(*state_.families.at(family_id));
    state_.families[family_id] = family;
  }
  return *family;
}

FamilyId BlockMapWriter::get_or_create_family(VolumeId volume_id) {
  const auto [entry, is_new] = state_.family_ids.try_emplace(volume_id, state_.next_family_id);
  if (is_new) state_.families[state_.next_family_id++] = std::make_shared<VolumeFamily>(volume_id);
  return entry->second;
}

Task<> BlockMapWriter::apply_volume_operations(std::span<const VolumeOperation> operations) {
  for (const VolumeOperation& operation : operations) {
    if (operation.target_id != operation.source_id) apply_volume_operation(operation);
    co_await reserve_update_time();
  }
}

void BlockMapWriter::apply_volume_operation(VolumeOperation operation) {
  if (const auto target = state_.family_ids.extract(operation.target_id)) {
    record_probe("store.volume_deleted");
    VolumeFamily& family = get_mutable_family(target.mapped());
    family.delete_volume(operation.target_id);
    update_cost_ += kLayerUpdateCost * family.get_layers().size();
  }
  const auto source = state_.family_ids.find(operation.source_id);
  if (source == state_.family_ids.end()) return;
  record_probe("store.volume_copied");
  const FamilyId family_id = source->second;
  VolumeFamily& family = get_mutable_family(family_id);
  family.copy_volume(operation.target_id, operation.source_id);
  state_.family_ids[operation.target_id] = family_id;
  update_cost_ += kLayerUpdateCost * family.get_layers().size();
}

Task<Status> BlockMapWriter::zero_ranges(std::span<const BlockRange> ranges) {
  absl::btree_map<VolumeId, std::vector<BlockInterval>> deferred_ranges;
  for (const BlockRange& range : ranges) {
    if (!state_.family_ids.contains(range.volume_id)) continue;
    const Result<BlockInterval> rest = co_await zero_within_budget(range);
    if (!rest) co_return forward_error(rest);
    if (rest->begin < rest->end) deferred_ranges[range.volume_id].push_back(*rest);
  }
  for (auto& [volume_id, intervals] : deferred_ranges) {
    record_probe("store.zeroing_deferred");
    get_mutable_family(state_.family_ids.at(volume_id))
        .defer_zeroing(volume_id, std::move(intervals));
  }
  co_return Status();
}

Task<Result<BlockInterval>> BlockMapWriter::zero_within_budget(BlockRange range) {
  const FamilyId family_id = state_.family_ids.at(range.volume_id);
  const LayerId layer_id = get_mutable_family(family_id).get_volume_layer_id(range.volume_id);
  BlockInterval rest = get_block_interval(range);
  while (rest.begin < rest.end &&
         (reclaim_budget_ > 0 || rest.end - rest.begin < kMinDeferredBlocks)) {
    co_await slicer_.reserve_time(kChunkLookupCost);
    const auto scanned =
        co_await owners_.scan(get_chunk_key_range(family_id, rest), kOwnersPerScan);
    if (!scanned) co_return forward_error(scanned);
    if (scanned->empty()) co_return BlockInterval();
    reclaim_budget_ -= kBudgetPerScannedEntry * std::ssize(*scanned);
    for (EntrySpan entries = *scanned; !entries.empty();) {
      const ChunkId chunk = get_key_chunk(entries.front().key);
      update_chunk(
          chunk, consume_chunk_entries(entries),
          {.layer_id = layer_id, .zeroed_mask = get_interval_mask(rest, chunk.chunk_index)});
      rest.begin = (chunk.chunk_index + 1) * kBlocksPerChunk;
      co_await reserve_update_time();
    }
  }
  co_return rest;
}

Task<Status> BlockMapWriter::write_blocks(std::vector<BlockWrite> writes) {
  std::ranges::sort(writes, {}, [](const BlockWrite& write) { return write.get_key(); });
  const auto groups =
      split_writes(writes, kWritesPerLookupGroup, std::mem_fn(&BlockWrite::volume_id));
  for (const std::span<const BlockWrite> group : groups) {
    const Status status = co_await write_volume_blocks(group);
    if (!status) co_return status;
  }
  co_return Status();
}

Task<Status> BlockMapWriter::write_volume_blocks(std::span<const BlockWrite> writes) {
  const FamilyId family_id = get_or_create_family(writes.front().volume_id);
  const LayerId layer_id =
      get_mutable_family(family_id).get_volume_layer_id(writes.front().volume_id);
  const auto chunk_writes = split_writes(writes, kBlocksPerChunk, get_chunk_index);

  co_await slicer_.reserve_time(kChunkLookupCost * chunk_writes.size());
  std::vector<Task<Result<EntryVector>>> lookups;
  lookups.reserve(chunk_writes.size());
  for (const auto& run : chunk_writes) {
    lookups.push_back(owners_.scan(ChunkId{family_id, get_chunk_index(run[0])}.get_key_range()));
  }
  const auto stored = co_await await_all(std::move(lookups));
  if (!stored) co_return forward_error(stored);

  std::vector<BlockAppend> appends;
  appends.reserve(writes.size());
  for (size_t index = 0; index < chunk_writes.size(); ++index) {
    const std::span<const BlockWrite> run = chunk_writes[index];
    const ChunkId chunk{family_id, get_chunk_index(run[0])};
    ChunkChange change{.layer_id = layer_id};
    for (const BlockWrite& write : run) change.written_mask |= get_block_bit(write.block_index);
    for (const OwnedBlocks& written : update_chunk(chunk, (*stored)[index], change)) {
      add_slot_writes(chunk, written, run, appends);
    }
  }
  co_await reserve_update_time();
  co_return co_await append_data(LogStream::kHostData, appends);
}

void BlockMapWriter::add_slot_writes(ChunkId chunk, OwnedBlocks written,
                                     std::span<const BlockWrite> writes,
                                     std::vector<BlockAppend>& appends) {
  for (const BlockWrite& write : writes) {
    if ((written.mask & get_block_bit(write.block_index)) == 0) continue;
    const TreeKey key = chunk.get_location_key(written.slot, write.block_index % kBlocksPerChunk);
    if (write.data == nullptr || (write.inherited_sectors | write.lost_sectors) != 0) {
      locations_.put(make_pointer_entry(key, kUnreadableBlock));
    } else {
      appends.push_back({write.data, make_block_tag(BlockKind::kData, key), write.checksum});
    }
  }
}

Task<Status> BlockMapWriter::append_data(LogStream stream, std::span<const BlockAppend> blocks) {
  std::vector<BlockPointer> pointers;
  while (!blocks.empty()) {
    const std::span<const BlockAppend> part =
        blocks.first(std::min(blocks.size(), kBlocksPerAppend));
    blocks = blocks.subspan(part.size());
    co_await log_.get_array().wait_for_write_capacity();
    co_await slicer_.reserve_time(kBlockAppendCost * part.size());
    pointers.clear();
    const Status status = log_.append_blocks(stream, part, pointers);
    if (!status) co_return status;
    for (size_t index = 0; index < part.size(); ++index) {
      const uint32_t checksum = pointers[index].checksum;
      if (part[index].checksum.value_or(checksum) != checksum) {
        // A relocated block is read again by the next attempt. Host data needs the caller's repair.
        co_return make_error(
            stream == LogStream::kHostData ? ErrorCode::kStaleRequest : ErrorCode::kUnavailable,
            "block {} changed in memory: its checksum is {:#x}, expected {:#x}",
            get_location_block_index(get_tag_key(part[index].tag)), checksum,
            *part[index].checksum);
      }
      locations_.put(make_pointer_entry(get_tag_key(part[index].tag), pointers[index]));
    }
  }
  co_return Status();
}

Task<Status> BlockMapWriter::run_sweeps(uint64_t max_used_blocks) {
  std::deque<FamilyId> queue;
  for (const auto& [family_id, family] : state_.families) {
    if (family->get_sweep()) queue.push_back(family_id);
  }
  // Each sweep gets at least one step, even if zeroing has used up the budget.
  for (; !queue.empty(); queue.pop_front()) {
    const FamilyId family_id = queue.front();
    const Status status = co_await run_sweep_step(family_id);
    if (!status) co_return status;
    const VolumeFamily& family = get_mutable_family(family_id);
    if (family.get_layers().empty()) {
      state_.families.erase(family_id);
    } else if (family.get_sweep() && (reclaim_budget_ > 0 || state_.used_blocks > max_used_blocks ||
                                      family.get_layers().size() > kMaxUnsweptLayerCount)) {
      queue.push_back(family_id);
    }
  }
  co_return Status();
}

Task<Status> BlockMapWriter::run_sweep_step(FamilyId family_id) {
  record_probe("store.sweep_step");
  VolumeFamily& family = get_mutable_family(family_id);
  const KeyRange keys{ChunkId{family_id, family.get_sweep()->next_chunk}.get_key(),
                      ChunkId{family_id, kMaxChunkCount}.get_key()};
  const auto scanned = co_await owners_.scan(keys, kOwnersPerScan);
  if (!scanned) co_return forward_error(scanned);
  reclaim_budget_ -= kBudgetPerScannedEntry * std::ssize(*scanned);
  for (EntrySpan entries = *scanned; !entries.empty();) {
    const ChunkId chunk = get_key_chunk(entries.front().key);
    update_chunk(chunk, consume_chunk_entries(entries), {});
    family.advance_sweep(chunk.chunk_index + 1);
    co_await reserve_update_time();
  }
  if (scanned->size() < kOwnersPerScan) {
    record_probe("store.sweep_finished");
    family.finish_sweep();
  }
  co_return Status();
}

OwnedBlocksList BlockMapWriter::update_chunk(ChunkId chunk, EntrySpan stored, ChunkChange change) {
  VolumeFamily& family = get_mutable_family(chunk.family_id);
  const ChunkOwnership before(family, stored);
  ChunkOwnership after = before;
  std::span<const LayerId> changed_volumes(&change.layer_id, change.layer_id == kNoLayer ? 0 : 1);
  if (after.add_deferred_holes(chunk.chunk_index)) changed_volumes = family.get_volume_layers();
  OwnedBlocksList written = after.update(change.layer_id, change.zeroed_mask, change.written_mask);

  for (const LayerId layer_id : changed_volumes) {
    family.add_mapped_blocks(layer_id, count_data_blocks(after.get_visible_data(layer_id)) -
                                           count_data_blocks(before.get_visible_data(layer_id)));
  }
  store_versions(chunk, before.get_all_versions(), after.get_all_versions());
  update_cost_ += kChunkUpdateCost * (stored.size() + changed_volumes.size());
  return written;
}

void BlockMapWriter::store_versions(ChunkId chunk, const OwnedBlocksList& before,
                                    const OwnedBlocksList& after) {
  VolumeFamily& family = get_mutable_family(chunk.family_id);
  for (const OwnedBlocks& blocks : before) {
    if (find_mask(after, blocks) == 0) {
      owners_.erase(chunk.get_ownership_key(blocks.layer_id, blocks.slot));
      family.add_entry_count(blocks.layer_id, -1);
    }
    if (blocks.slot == kHoleSlot) continue;
    for_each_bit(blocks.mask & ~get_slot_mask(after, blocks.slot), [&](uint32_t bit_index) {
      locations_.erase(chunk.get_location_key(blocks.slot, bit_index));
      update_cost_ += kTreeUpdateCost;
      --reclaim_budget_;
    });
  }
  for (const OwnedBlocks& blocks : after) {
    const BlockMask previous_mask = find_mask(before, blocks);
    if (previous_mask == blocks.mask) continue;
    owners_.put(
        {.key = chunk.get_ownership_key(blocks.layer_id, blocks.slot), .value = blocks.mask});
    if (previous_mask == 0) family.add_entry_count(blocks.layer_id, 1);
  }
  state_.used_blocks += count_data_blocks(after) - count_data_blocks(before);
}

Task<> BlockMapWriter::reserve_update_time() {
  return slicer_.reserve_time(std::exchange(update_cost_, {}));
}

uint64_t BlockMapWriter::estimate_flush_pages(uint64_t page_count) const {
  uint64_t change_count = 0;
  for (const BufferedTree* tree : {&owners_, &locations_, &dead_blocks_}) {
    change_count += tree->get_pending_update_count() + tree->get_pending_relocation_count();
  }
  return estimate_page_writes(change_count, page_count);
}

Task<Result<BlockMapState>> BlockMapWriter::finish(TreeShape shape) {
  Status status = co_await owners_.flush(shape);
  if (status) status = co_await locations_.flush(shape);
  if (!status) co_return forward_error(status);

  const SegmentTable removed_segments = log_.remove_empty_segments();
  for (const auto& [segment_id, usage] : removed_segments) {
    if (!usage.holds_data()) continue;
    for (uint32_t offset = 0; offset < usage.end_offset; offset += kBlocksPerChunk) {
      dead_blocks_.erase(get_dead_block_key(make_block_address(segment_id, offset)));
      co_await slicer_.reserve_time(kTreeUpdateCost);
    }
  }
  status = co_await dead_blocks_.flush(shape);
  if (!status) co_return forward_error(status);
  log_.remove_empty_segments();  // Those that held the last pages of the dead block tree.

  state_.ownership_root = owners_.get_root();
  state_.location_root = locations_.get_root();
  state_.dead_block_root = dead_blocks_.get_root();
  co_return std::move(state_);
}

}  // namespace pairstore
