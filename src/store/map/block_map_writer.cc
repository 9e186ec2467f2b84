#include "store/map/block_map_writer.h"

#include <boost/sort/pdqsort/pdqsort.hpp>
#include <ranges>

#include "base/test_hooks.h"
#include "store/tree/await_all.h"

namespace pairstore {
namespace {

constexpr size_t kWritesPerLookupGroup = 128;
constexpr size_t kBlocksPerAppend = 64;
constexpr size_t kMaxSortedAddressCount = 8192;
constexpr size_t kOwnersPerScan = 16;
constexpr int64_t kBudgetPerScannedEntry = 8;
// A shorter range is zeroed at once, which bounds the number of deferred ranges in the manifest.
constexpr uint64_t kMinDeferredBlocks = 256;
// Sweeps ignore the budget beyond this count, so that a family never runs out of layer IDs.
constexpr size_t kMaxUnsweptLayerCount = 40'000;

// With less space, a sweep leaves its tombstones in the buffers, so that the transaction fits.
constexpr uint64_t kWritableBlocksPerFlush = 8;

// Where ownership entries are unreadable, zeroing needs an entry for each chunk or a new layer.
constexpr uint64_t kMaxExplicitHoleChunks = 4096;
// In a family with more layers, an overwrite first tries the entries of the volume's own layer.
constexpr size_t kMaxScannedLayerCount = 32;

// Consecutive deletions share one pass over each family's layers. They then always start a sweep,
// which a single deletion can avoid.
constexpr size_t kMinDeletionRunLength = 8;
constexpr size_t kMaxDeletionRunLength = 1024;

constexpr Duration kLayerUpdateCost(100);
constexpr Duration kLayerShiftCost(4);
constexpr Duration kChunkLookupCost(250);
constexpr Duration kOwnerScanCost(5);  // For each ownership entry.
constexpr Duration kTreeUpdateCost(50);
constexpr Duration kMaxUnchargedCost = std::chrono::microseconds(25);

// Splits items into the maximal runs that have equal keys.
template <typename Item, typename KeyFunction>
std::vector<std::span<Item>> split_into_runs(std::span<Item> items, KeyFunction get_key) {
  std::vector<std::span<Item>> runs;
  while (!items.empty()) {
    size_t size = 1;
    while (size < items.size() && get_key(items[size]) == get_key(items[0])) ++size;
    runs.push_back(items.first(size));
    items = items.subspan(size);
  }
  return runs;
}

std::pair<VolumeId, uint64_t> get_volume_chunk(const BlockWrite& write) {
  return {write.volume_id, write.block_index / kBlocksPerChunk};
}

// A compressed block counts as used until its tombstone meets its location entry, and scattered
// tombstones stay in the buffers. A family without volumes is removed with its size.
bool needs_flushed_tombstones(const VolumeFamily& family) {
  return family.get_located_bytes() && !family.get_volume_layers().empty();
}

OwnedBlocks decode_owned_blocks(const TreeEntry& entry) {
  return {get_ownership_layer_id(entry.key), get_ownership_slot(entry.key), entry.value};
}

}  // namespace

BlockMapWriter::BlockMapWriter(PageStore& pages, BlockMapState state, Options options)
    : log_(pages.get_log()),
      slicer_(pages.get_slicer()),
      state_(std::move(state)),
      options_(std::move(options)),
      owners_(pages, kOwnershipTree, state_.ownership_tree),
      locations_(pages, kLocationTree, state_.location_tree),
      dead_blocks_(pages, kDeadBlockTree, state_.dead_block_tree),
      codec_(options_.make_cipher),
      compressor_(pages, codec_, options_.make_cipher),
      written_fragments_(log_, slicer_, LogStream::kHostData,
                         std::bind_front(&BlockMapWriter::put_location, this)),
      relocated_fragments_(log_, slicer_, LogStream::kRelocatedData,
                           std::bind_front(&BlockMapWriter::put_location, this)),
      reclaim_budget_(static_cast<int64_t>(options_.reclaim_budget)),
      has_threads_(pages.get_threads() != nullptr) {
  owners_.track_unreadable_pages(options_.unreadable_pages.ownership_pages);
  locations_.track_unreadable_pages(options_.unreadable_pages.location_pages);
  dead_blocks_.track_unreadable_pages(options_.unreadable_pages.dead_block_pages);
  locations_.set_replacement_handler([this](const TreeEntry& entry) { free_location(entry); });
}

void BlockMapWriter::put_location(const TreeEntry& entry) {
  located_byte_changes_[get_key_chunk(entry.key).family_id] +=
      static_cast<int64_t>(get_stored_size(entry.get_pointer()));
  locations_.put(entry);
  flush_suspect_location(entry.key);
}

// An unreadable fragment has no readable key, so only its dead mark lets garbage collection free
// its segment. That is set when the update meets the old entry.
void BlockMapWriter::flush_suspect_location(TreeKey key) {
  const auto* suspects = options_.suspect_blocks;
  if (suspects == nullptr || suspects->empty()) return;
  const ChunkId chunk = get_key_chunk(key);
  const auto suspect = suspects->find(chunk.get_key());
  if (suspect == suspects->end() || (suspect->second & get_block_bit(key.index)) == 0) return;
  const auto family = state_.families.find(chunk.family_id);
  if (family != state_.families.end() && family->second->get_located_bytes()) {
    locations_.flush_path(key);
  }
}

void BlockMapWriter::free_location(const TreeEntry& replaced) {
  const BlockPointer pointer = decode_location(replaced).pointer;
  located_byte_changes_[get_key_chunk(replaced.key).family_id] -=
      static_cast<int64_t>(get_stored_size(pointer));
  if (is_fragment(pointer)) {
    const Fragment fragment = decode_fragment(pointer);
    if (log_.free_fragment(get_segment_id(fragment.cell_address), fragment.granule_count)) {
      dead_blocks_.put(make_dead_mark(pointer));
    }
  } else if (replaced_addresses_) {
    replaced_addresses_->push_back(pointer.address);
  } else {
    free_data_blocks({&pointer.address, 1});
  }
}

void BlockMapWriter::update_family_sizes() {
  for (const auto& [family_id, change] : located_byte_changes_) {
    const auto family = state_.families.find(family_id);
    if (change == 0 || family == state_.families.end()) continue;
    if (const std::optional<uint64_t> located_bytes = family->second->get_located_bytes()) {
      get_mutable_family(family_id).set_located_bytes(*located_bytes + change);
    }
  }
  for (const auto& [family_id, family] : copied_families_) {
    if (state_.families.contains(family_id)) {
      state_.saved_bytes += family->get_size().get_saved_bytes();
    }
  }
}

void BlockMapWriter::free_data_blocks(std::span<const BlockAddress> addresses) {
  for (const std::span<const BlockAddress> in_segment :
       split_into_runs(addresses, get_segment_id)) {
    if (!log_.free_blocks(get_segment_id(in_segment.front()), in_segment.size())) continue;
    BlockMask mask = 0;
    for (auto address = in_segment.begin(); address != in_segment.end(); ++address) {
      mask |= get_block_bit(*address);
      const TreeKey key = get_dead_block_key(*address);
      if (address + 1 != in_segment.end() && get_dead_block_key(address[1]) == key) continue;
      dead_blocks_.put({.key = key, .value = std::exchange(mask, 0)});
    }
  }
}

BlockMask BlockMapWriter::get_write_mask(std::span<const BlockWrite> writes) {
  BlockMask mask = 0;
  for (const BlockWrite& write : writes) mask |= get_block_bit(write.block_index);
  return mask;
}

std::vector<std::span<BlockMapWriter::ChunkChange>> BlockMapWriter::group_by_chunk(
    std::vector<ChunkChange>& changes) {
  const auto get_key = [](const ChunkChange& change) { return change.chunk.get_key(); };
  if (!std::ranges::is_sorted(changes, {}, get_key)) std::ranges::stable_sort(changes, {}, get_key);
  return split_into_runs(std::span(changes), get_key);
}

VolumeFamily& BlockMapWriter::get_mutable_family(FamilyId family_id) {
  std::shared_ptr<VolumeFamily>& family = copied_families_[family_id];
  if (!family) {
    family = std::make_shared<VolumeFamily>(*state_.families.at(family_id));
    state_.families.at(family_id) = FamilyHandle(family);
    // update_family_sizes() adds the new value.
    state_.saved_bytes -= family->get_size().get_saved_bytes();
  }
  family->set_birth(owners_.get_state().detach_count);
  family->set_stamp(owners_.get_state().stamp);
  return *family;
}

FamilyId BlockMapWriter::get_or_create_family(VolumeId volume_id) {
  if (const auto family_id = state_.family_ids.find_family_id(volume_id)) return *family_id;
  const FamilyId family_id = state_.next_family_id++;
  state_.family_ids.insert_volume(volume_id, family_id);
  state_.families.emplace(
      family_id, std::make_shared<VolumeFamily>(volume_id, owners_.get_state().detach_count));
  if (options_.compressed_volumes != nullptr && options_.compressed_volumes->contains(volume_id)) {
    get_mutable_family(family_id).set_located_bytes(0);
  }
  return family_id;
}

Task<Result<EntryVector>> BlockMapWriter::scan_owners(KeyRange keys, size_t entry_limit) {
  BufferedTree::PartialScan scanned =
      co_await owners_.scan_readable(keys, entry_limit, BufferedTree::ScanDepth::kAttachedPages);
  if (!scanned.status) co_return forward_error(scanned.status);
  co_return std::move(scanned.entries);
}

Task<Status> BlockMapWriter::apply_volume_operations(std::span<const VolumeOperation> operations) {
  if (options_.has_page_stamps && !operations.empty()) owners_.advance_stamp();
  while (!operations.empty()) {
    const auto prefix = operations.first(std::min(operations.size(), kMaxDeletionRunLength));
    const size_t run_length =
        std::ranges::find_if(prefix, &VolumeOperation::source_id) - prefix.begin();
    const auto step = operations.first(run_length >= kMinDeletionRunLength ? run_length : 1);
    operations = operations.subspan(step.size());
    if (step.front().target_id == step.front().source_id) continue;
    co_await delete_volumes(step);
    if (const auto family_id = state_.family_ids.find_family_id(step.front().source_id)) {
      const Status status = co_await reserve_layer_ids(*family_id);
      if (!status) co_return status;
    }
    copy_volume(step.front());
    co_await reserve_update_time();
  }
  co_return Status();
}

Task<> BlockMapWriter::delete_volumes(std::span<const VolumeOperation> operations) {
  absl::btree_map<FamilyId, std::vector<VolumeId>> ids_by_family;
  for (const VolumeOperation& operation : operations) {
    changed_chunks_.push_back({operation.target_id});
    const auto family_id = state_.family_ids.find_family_id(operation.target_id);
    if (!family_id) continue;
    state_.family_ids.erase_volume(operation.target_id);
    record_probe("store.volume_deleted");
    ids_by_family[*family_id].push_back(operation.target_id);
  }
  for (const auto& entry : ids_by_family) {
    tips_.clear();
    VolumeFamily& family = get_mutable_family(entry.first);
    family.delete_volumes(entry.second);
    update_cost_ += kLayerUpdateCost * family.get_layers().size();
    co_await reserve_update_time();
  }
}

void BlockMapWriter::copy_volume(VolumeOperation operation) {
  const auto family_id = state_.family_ids.find_family_id(operation.source_id);
  if (!family_id) return;
  record_probe("store.volume_copied");
  VolumeFamily& family = get_mutable_family(*family_id);
  family.copy_volume(operation.target_id, operation.source_id);
  state_.family_ids.insert_volume(operation.target_id, *family_id);
  update_cost_ += kLayerShiftCost * family.get_layers().size();
}

Task<Status> BlockMapWriter::zero_ranges(std::span<const BlockRange> ranges) {
  absl::btree_map<FamilyId, IntervalsByVolume> deferred_ranges;
  std::vector<BlockRange> short_ranges;
  for (const BlockRange& range : ranges) {
    if (!state_.family_ids.find_family_id(range.volume_id)) continue;
    const FamilyId family_id = state_.family_ids.get_family_id(range.volume_id);
    BlockInterval rest = get_block_interval(range);
    const bool is_detached = has_detached_owners(get_chunk_key_range(family_id, rest));
    if (is_detached || range.block_count >= kMinDeferredBlocks) {
      Task<Result<BlockInterval>> zeroing =
          is_detached ? zero_each_chunk(range) : zero_within_budget(range);
      const Result<BlockInterval> remainder = co_await zeroing;
      if (!remainder) co_return forward_error(remainder);
      rest = *remainder;
    }
    if (rest.begin >= rest.end) continue;
    if (rest.end - rest.begin < kMinDeferredBlocks) {
      short_ranges.push_back({range.volume_id, rest.begin, rest.end - rest.begin});
    } else {
      deferred_ranges[family_id][range.volume_id].push_back(rest);
    }
  }
  const Status status = co_await zero_short_ranges(short_ranges);
  if (!status) co_return status;
  for (const auto& entry : deferred_ranges) {
    const Status reserved = co_await reserve_layer_ids(entry.first);
    if (!reserved) co_return reserved;
  }
  for (auto& [family_id, intervals] : deferred_ranges) {
    record_probe("store.zeroing_deferred");
    for (const auto& entry : intervals) changed_chunks_.push_back({entry.first});
    get_mutable_family(family_id).defer_zeroing(std::move(intervals));
  }
  co_return Status();
}

Task<Status> BlockMapWriter::zero_short_ranges(std::span<const BlockRange> ranges) {
  std::vector<ChunkChange> changes;
  for (const BlockRange& range : ranges) {
    const BlockInterval interval = get_block_interval(range);
    for (ChunkId chunk{state_.family_ids.get_family_id(range.volume_id),
                       interval.begin / kBlocksPerChunk};
         chunk.chunk_index * kBlocksPerChunk < interval.end; ++chunk.chunk_index) {
      if (changes.empty() || changes.back().volume_id != range.volume_id ||
          changes.back().chunk.chunk_index != chunk.chunk_index) {
        changes.emplace_back(chunk, range.volume_id);
      }
      changes.back().zeroed_mask |= get_interval_mask(interval, chunk.chunk_index);
    }
  }
  const auto chunks = group_by_chunk(changes);
  for (const std::span<ChunkChange> chunk_changes : chunks) {
    const ChunkId chunk = chunk_changes.front().chunk;
    co_await slicer_.reserve_time(kChunkLookupCost + std::exchange(update_cost_, {}));
    const Result<EntryVector> stored = co_await scan_owners(chunk.get_key_range());
    if (!stored) co_return forward_error(stored);
    reclaim_budget_ -= kBudgetPerScannedEntry * std::ssize(*stored);
    if (!stored->empty()) update_chunk(chunk, *stored, chunk_changes);
  }
  co_return Status();
}

void BlockMapWriter::zero_chunk(ChunkId chunk, EntrySpan stored, VolumeId volume_id,
                                BlockInterval interval) {
  ChunkChange change{.chunk = chunk,
                     .volume_id = volume_id,
                     .zeroed_mask = get_interval_mask(interval, chunk.chunk_index)};
  update_chunk(chunk, stored, {&change, 1});
}

Task<Result<BlockInterval>> BlockMapWriter::zero_within_budget(BlockRange range) {
  const FamilyId family_id = state_.family_ids.get_family_id(range.volume_id);
  BlockInterval rest = get_block_interval(range);
  while (rest.begin < rest.end && reclaim_budget_ > 0) {
    co_await slicer_.reserve_time(kChunkLookupCost);
    const auto scanned = co_await scan_owners(get_chunk_key_range(family_id, rest), kOwnersPerScan);
    if (!scanned) co_return forward_error(scanned);
    if (scanned->empty()) co_return BlockInterval();
    reclaim_budget_ -= kBudgetPerScannedEntry * std::ssize(*scanned);
    for (EntrySpan entries = *scanned; !entries.empty();) {
      const ChunkId chunk = get_key_chunk(entries.front().key);
      zero_chunk(chunk, consume_chunk_entries(entries), range.volume_id, rest);
      rest.begin = (chunk.chunk_index + 1) * kBlocksPerChunk;
      co_await reserve_update_time();
    }
  }
  co_return rest;
}

Task<Result<BlockInterval>> BlockMapWriter::zero_each_chunk(BlockRange range) {
  const BlockInterval interval = get_block_interval(range);
  if (range.block_count > kMaxExplicitHoleChunks * kBlocksPerChunk) co_return interval;
  std::vector<ChunkId> chunks;
  for (ChunkId chunk{state_.family_ids.get_family_id(range.volume_id),
                     interval.begin / kBlocksPerChunk};
       chunk.chunk_index * kBlocksPerChunk < interval.end; ++chunk.chunk_index) {
    chunks.push_back(chunk);
  }
  const auto zero_interval = [&](size_t index, EntrySpan stored) {
    zero_chunk(chunks[index], stored, range.volume_id, interval);
  };
  const Status status = co_await visit_chunks(chunks, zero_interval);
  if (!status) co_return forward_error(status);
  co_return BlockInterval();
}

Task<Status> BlockMapWriter::visit_chunks(std::span<const ChunkId> chunks, ChunkVisitor visit) {
  for (size_t first = 0; first < chunks.size(); first += kWritesPerLookupGroup) {
    const size_t count = std::min(chunks.size() - first, kWritesPerLookupGroup);
    co_await slicer_.reserve_time(kChunkLookupCost * count);
    std::vector<Task<Result<EntryVector>>> lookups;
    lookups.reserve(count);
    for (const ChunkId chunk : chunks.subspan(first, count)) {
      lookups.push_back(scan_owners(chunk.get_key_range()));
    }
    const auto stored = co_await await_all(std::move(lookups));
    if (!stored) co_return forward_error(stored);
    for (size_t index = 0; index < count; ++index) {
      visit(first + index, (*stored)[index]);
      co_await reserve_update_time();
    }
  }
  co_return Status();
}

Task<Status> BlockMapWriter::write_blocks(std::vector<BlockWrite> writes) {
  sort_writes(writes);
  const auto runs = split_into_runs(std::span(std::as_const(writes)), get_volume_chunk);
  std::vector<ChunkChange> changes;
  changes.reserve(runs.size());
  for (const std::span<const BlockWrite> run : runs) {
    const auto [volume_id, chunk_index] = get_volume_chunk(run.front());
    changes.emplace_back(ChunkId{get_or_create_family(volume_id), chunk_index}, volume_id).writes =
        run;
  }
  const auto chunks = group_by_chunk(changes);
  const Task<> selection = compressor_.select_volumes(
      writes, std::bind_front(&BlockMapWriter::find_compressed_lineage, this));
  co_await selection;
  Status status;
  for (std::span rest(chunks); status && !rest.empty();) {
    size_t chunk_count = 0;
    for (size_t write_count = 0; chunk_count < rest.size() && write_count < kWritesPerLookupGroup;
         ++chunk_count) {
      for (const ChunkChange& change : rest[chunk_count]) write_count += change.writes.size();
    }
    status = co_await write_chunks(rest.first(chunk_count));
    while (status && compressor_.is_saturated()) status = co_await append_compressed_group();
    rest = rest.subspan(chunk_count);
  }
  status = co_await finish_compression(status);
  if (!status) co_return status;
  co_return co_await limit_partial_blocks();
}

std::optional<VolumeId> BlockMapWriter::find_compressed_lineage(VolumeId volume_id) const {
  if (options_.compressed_volumes == nullptr) return std::nullopt;
  const auto volume = options_.compressed_volumes->find(volume_id);
  if (volume == options_.compressed_volumes->end() ||
      !state_.families.at(state_.family_ids.get_family_id(volume_id))->get_located_bytes()) {
    return std::nullopt;
  }
  return volume->second;
}

Task<Status> BlockMapWriter::append_compressed_group() {
  const BlockCompressor::Group group = co_await compressor_.take_group();
  const std::shared_ptr<const void> owner = group.fragments;
  std::vector<BlockAppend> whole_blocks;
  ByteSpan fragments = group.fragments->get_bytes();
  for (size_t index = 0; index < group.blocks.size(); ++index) {
    const size_t size = group.fragment_sizes[index];
    if (size == 0) {
      whole_blocks.push_back(group.blocks[index]);
    } else {
      written_fragments_.add_fragment(fragments.first(size), owner);
      fragments = fragments.subspan(size);
    }
  }
  const Status status = co_await append_data(LogStream::kHostData, whole_blocks);
  if (!status) co_return status;
  co_return co_await written_fragments_.append_full_stripes();
}

Task<Status> BlockMapWriter::finish_compression(Status status) {
  while (status && !compressor_.is_empty()) status = co_await append_compressed_group();
  // Other threads read the batch's data until their groups end.
  while (!compressor_.is_empty()) co_await compressor_.take_group();
  if (!status) co_return status;
  co_return co_await written_fragments_.append_all_fragments();
}

KeyRange BlockMapWriter::get_own_keys(const ChunkChange& change) const {
  const ChunkId chunk = change.chunk;
  const LayerId layer_id =
      state_.families.at(chunk.family_id)->get_volume_layer_id(change.volume_id);
  return {chunk.get_ownership_key(layer_id, 0), chunk.get_ownership_key(layer_id, kHoleSlot)};
}

bool BlockMapWriter::set_own_blocks(ChunkChange& change, EntrySpan own_entries) {
  change.written_blocks.clear();
  std::ranges::transform(own_entries, std::back_inserter(change.written_blocks),
                         decode_owned_blocks);
  return (get_write_mask(change.writes) & ~merge_masks(change.written_blocks)) == 0;
}

bool BlockMapWriter::may_keep_ownership(std::span<const ChunkChange> changes) const {
  const KeyRange keys = changes.front().chunk.get_key_range();
  return !has_detached_owners(keys) && !state_.partial_blocks.has_blocks_in(keys) &&
         std::ranges::none_of(changes, [](const ChunkChange& change) {
           return std::ranges::any_of(change.writes, is_partial_write);
         });
}

bool BlockMapWriter::try_find_cached_own_blocks(std::span<ChunkChange> changes) {
  const bool is_overwrite =
      may_keep_ownership(changes) && std::ranges::all_of(changes, [this](ChunkChange& change) {
        return owners_.try_scan_cached(get_own_keys(change), scanned_entries_) &&
               set_own_blocks(change, scanned_entries_);
      });
  update_cost_ += kChunkLookupCost * (changes.size() - 1);
  if (is_overwrite) record_probe("store.own_layer_overwritten");
  return is_overwrite;
}

Task<Result<std::optional<EntryVector>>> BlockMapWriter::look_up_chunk(
    std::span<ChunkChange> changes) {
  const ChunkId chunk = changes.front().chunk;
  const KeyRange keys = chunk.get_key_range();
  bool is_overwrite =
      state_.families.at(chunk.family_id)->get_layers().size() > kMaxScannedLayerCount &&
      may_keep_ownership(changes);
  for (size_t index = 0; is_overwrite && index < changes.size(); ++index) {
    const Result<EntryVector> own_entries = co_await scan_owners(get_own_keys(changes[index]));
    if (!own_entries) co_return forward_error(own_entries);
    update_cost_ += kChunkLookupCost;
    is_overwrite = set_own_blocks(changes[index], *own_entries);
  }
  if (is_overwrite) {
    record_probe("store.own_layer_overwritten");
    co_return std::optional<EntryVector>();
  }
  Result<EntryVector> entries = co_await scan_owners(keys);
  if (!entries) co_return forward_error(entries);
  update_cost_ += kOwnerScanCost * entries->size();
  co_return std::optional(std::move(*entries));
}

Task<Status> BlockMapWriter::write_chunks(std::span<const std::span<ChunkChange>> chunks) {
  co_await slicer_.reserve_time(kChunkLookupCost * chunks.size());
  std::vector<Task<Result<std::optional<EntryVector>>>> lookups;
  std::vector<std::span<ChunkChange>> looked_up_chunks;
  for (const std::span<ChunkChange> changes : chunks) {
    if (!try_extend_tip(changes) && !try_find_cached_own_blocks(changes)) {
      lookups.push_back(look_up_chunk(changes));
      looked_up_chunks.push_back(changes);
    }
    if (update_cost_ >= kMaxUnchargedCost) co_await reserve_update_time();
  }
  const auto stored = co_await await_all(std::move(lookups));
  if (!stored) co_return forward_error(stored);

  for (size_t index = 0; index < looked_up_chunks.size(); ++index) {
    if (const std::optional<EntryVector>& entries = (*stored)[index]) {
      update_chunk(looked_up_chunks[index].front().chunk, *entries, looked_up_chunks[index]);
    }
    if (update_cost_ >= kMaxUnchargedCost) co_await reserve_update_time();
  }

  std::vector<BlockAppend> appends;
  appends.reserve(2 * kWritesPerLookupGroup);
  for (const ChunkChange& change : std::views::join(chunks)) {
    for (const OwnedBlocks& blocks : change.written_blocks) {
      add_slot_writes(change, blocks, appends);
    }
  }
  co_await reserve_update_time();
  const Status status = co_await append_data(LogStream::kHostData, appends);
  if (!status) co_return status;
  co_return co_await written_fragments_.append_full_stripes();
}

void BlockMapWriter::add_slot_writes(const ChunkChange& change, OwnedBlocks written,
                                     std::vector<BlockAppend>& appends) {
  const std::optional<VolumeId> lineage_id = compressor_.find_selected_lineage(change.volume_id);
  for (const BlockWrite& write : change.writes) {
    if ((written.mask & get_block_bit(write.block_index)) == 0) continue;
    const TreeKey key =
        change.chunk.get_location_key(written.slot, write.block_index % kBlocksPerChunk);
    const bool is_damaged = (write.inherited_sectors | write.lost_sectors) != 0;
    if (is_damaged) options_.on_unreadable_block(key);
    if (write.lost_sectors == kAllSectors) {
      put_location(make_pointer_entry(key, kDestroyedBlock));
      continue;
    }
    std::optional<uint32_t> checksum = write.checksum;
    if (!checksum && options_.find_checksum) checksum = options_.find_checksum(write.data);
    const BlockAppend append{write.data, make_data_tag(key), checksum,
                             /*is_borrowed=*/checksum.has_value()};
    if (!lineage_id || is_damaged || write.fragment_size == 0) {
      appends.push_back(append);
    } else if (write.fragment_size) {
      set_fragment_key(write.fragment, key);
      written_fragments_.add_fragment({write.fragment, *write.fragment_size}, nullptr);
    } else {
      compressor_.add_block(append, *lineage_id);
    }
  }
}

Task<Status> BlockMapWriter::append_data(LogStream stream, std::span<const BlockAppend> blocks) {
  std::vector<BlockPointer> pointers;
  while (!blocks.empty()) {
    const std::span<const BlockAppend> part =
        blocks.first(std::min(blocks.size(), kBlocksPerAppend));
    blocks = blocks.subspan(part.size());
    const Duration block_cost = part.front().is_borrowed ? kTreeUpdateCost : kBlockAppendCost;
    co_await log_.get_array().wait_for_write_capacity();
    co_await slicer_.reserve_time(block_cost * part.size());
    pointers.clear();
    const Status status = log_.append_blocks(stream, part, pointers);
    if (!status) co_return status;
    for (size_t index = 0; index < part.size(); ++index) {
      const uint32_t checksum = pointers[index].checksum;
      if (part[index].checksum.value_or(checksum) != checksum) {
        // A relocated block is read again by the next attempt.
        co_return make_error(ErrorCode::kUnavailable,
                             "block {} changed in memory: its checksum is {:#x}, expected {:#x}",
                             get_location_block_index(get_tag_key(part[index].tag)), checksum,
                             *part[index].checksum);
      }
      put_location(make_location_entry({pointers[index], part[index].tag}));
    }
  }
  co_return Status();
}

Task<Status> BlockMapWriter::run_sweeps(uint64_t max_used_blocks) {
  std::deque<FamilyId> queue;
  for (const auto& [family_id, family] : state_.families) {
    if (family.has_sweep()) queue.push_back(family_id);
  }
  const auto is_urgent = [this, max_used_blocks](const VolumeFamily& family) {
    return state_.used_blocks > max_used_blocks ||
           family.get_layers().size() > kMaxUnsweptLayerCount;
  };
  // Each sweep gets at least one step, even if zeroing has used up the budget. Only the flushes of
  // other sweeps can delay that.
  for (; !queue.empty(); queue.pop_front()) {
    const FamilyId family_id = queue.front();
    const VolumeFamily& family = get_mutable_family(family_id);
    if (needs_flushed_tombstones(family) && has_reached_flush_limit() && !is_urgent(family)) {
      continue;
    }
    const Status status = co_await run_sweep_step(family_id);
    if (!status) co_return status;
    if (family.get_layers().empty()) {
      state_.families.erase(family_id);
    } else if (family.get_volume_layers().empty() &&
               has_detached_owners(get_family_key_range(family_id))) {
      start_purge(family_id);
    } else if (family.get_sweep() && (reclaim_budget_ > 0 || is_urgent(family))) {
      queue.push_back(family_id);
    }
  }
  for (const TreeKey key : state_.partial_blocks.release_unused_bases()) locations_.erase(key);
  co_return co_await run_purges();
}

// The limit allows as many flushes as the budget has full chunks.
bool BlockMapWriter::has_reached_flush_limit() const {
  return flushed_slot_count_ > options_.reclaim_budget / kBlocksPerChunk;
}

Task<Status> BlockMapWriter::reserve_layer_ids(FamilyId family_id) {
  const VolumeFamily& family = get_mutable_family(family_id);
  while (family.get_sweep() && family.get_layers().size() > kMaxUnsweptLayerCount) {
    tips_.clear();  // The sweep can remove their layers.
    const Status status = co_await run_sweep_step(family_id);
    if (!status) co_return status;
  }
  co_return Status();
}

Task<Status> BlockMapWriter::run_sweep_step(FamilyId family_id) {
  record_probe("store.sweep_step");
  VolumeFamily& family = get_mutable_family(family_id);
  const KeyRange keys = get_family_key_range(family_id, family.get_sweep()->next_chunk);
  const auto scanned = co_await scan_owners(keys, kOwnersPerScan);
  if (!scanned) co_return forward_error(scanned);
  reclaim_budget_ -= kBudgetPerScannedEntry * std::ssize(*scanned);
  const bool should_flush = needs_flushed_tombstones(family) && !has_reached_flush_limit() &&
                            log_.get_writable_blocks() >=
                                kWritableBlocksPerFlush * (flushed_slot_count_ + kOwnersPerScan);
  for (EntrySpan entries = *scanned; !entries.empty();) {
    const ChunkId chunk = get_key_chunk(entries.front().key);
    flushes_freed_locations_ = should_flush;
    update_chunk(chunk, consume_chunk_entries(entries), {});
    flushes_freed_locations_ = false;
    family.advance_sweep(chunk.chunk_index + 1);
    co_await reserve_update_time();
  }
  if (scanned->size() >= kOwnersPerScan) co_return Status();
  record_probe("store.sweep_finished");
  family.finish_sweep([this, family_id](BlockInterval zeroed) {
    return has_detached_owners(get_chunk_key_range(family_id, zeroed));
  });
  if (!family.needs_recount() || has_detached_owners(get_family_key_range(family_id))) {
    co_return Status();
  }
  co_return co_await recount_mapped_blocks(family_id);
}

Task<> BlockMapWriter::reserve_update_time() {
  return slicer_.reserve_time(std::exchange(update_cost_, {}));
}

uint64_t BlockMapWriter::estimate_flush_pages(uint64_t page_count) const {
  uint64_t change_count = relocated_fragments_.get_pending_fragment_count();
  for (const BufferedTree* tree : {&owners_, &locations_, &dead_blocks_}) {
    change_count += tree->get_pending_update_count() + tree->get_pending_relocation_count();
  }
  return estimate_page_writes(change_count, page_count);
}

Task<Status> BlockMapWriter::flush_family_trees() {
  const DetachPolicy policy{options_.max_detached_level,
                            ChunkId{state_.next_family_id, 0}.get_key()};
  const uint32_t previous_detach_count = owners_.get_state().detach_count;
  const Status status = co_await owners_.flush(options_.shape, policy);
  if (!status) co_return status;
  if (owners_.get_state().detach_count != previous_detach_count) {
    state_.detached_slot_limit = state_.slot_limit;
  }
  co_return co_await flush_locations(policy);
}

Task<Status> BlockMapWriter::flush_locations(DetachPolicy policy) {
  replaced_addresses_.emplace();
  const Status status = co_await locations_.flush(options_.shape, policy);
  std::vector<BlockAddress> addresses = *std::exchange(replaced_addresses_, std::nullopt);
  for (std::span rest(addresses); status && !rest.empty();) {
    const auto part = rest.first(std::min(rest.size(), kMaxSortedAddressCount));
    rest = rest.subspan(part.size());
    co_await slicer_.reserve_time(kTreeUpdateCost * part.size());
    boost::sort::pdqsort_branchless(part.begin(), part.end());
    free_data_blocks(part);
  }
  co_return status;
}

Task<Status> BlockMapWriter::flush_dead_blocks() {
  const TreeKey key_limit = get_dead_block_key(make_block_address(log_.get_next_segment_id(), 0));
  return dead_blocks_.flush(options_.shape, {options_.max_detached_level, key_limit});
}

Task<> BlockMapWriter::erase_dead_marks(SegmentId segment_id, const SegmentUsage& usage) {
  for (uint32_t offset = 0; offset < usage.end_offset; offset += kBlocksPerChunk) {
    dead_blocks_.erase(get_dead_block_key(make_block_address(segment_id, offset)));
    co_await slicer_.reserve_time(kTreeUpdateCost);
  }
  // Few of the keys that fragments can have exist. Those on an unreadable page are dropped if it is
  // ever reattached.
  for (KeyRange keys = get_dead_block_keys(segment_id); usage.fragments && keys.begin < keys.end;) {
    const BufferedTree::PartialScan marks = co_await dead_blocks_.scan_readable(
        keys, kPageSlotCount, BufferedTree::ScanDepth::kAttachedPages);
    keys.begin = marks.entries.empty() ? keys.end : marks.entries.back().key.get_group_end();
    for (const TreeEntry& mark : marks.entries) dead_blocks_.erase(mark.key);
    co_await slicer_.reserve_time(kTreeUpdateCost * marks.entries.size());
  }
}

Task<Result<BlockMapState>> BlockMapWriter::finish() {
  Status status = co_await relocated_fragments_.append_all_fragments();
  if (status) status = co_await flush_family_trees();
  if (!status) co_return forward_error(status);
  update_family_sizes();

  const SegmentTable removed_segments = log_.remove_empty_segments();
  for (const auto& segment : removed_segments) {
    if (segment.second.holds_data()) co_await erase_dead_marks(segment.first, segment.second);
  }
  status = co_await flush_dead_blocks();
  if (!status) co_return forward_error(status);
  log_.remove_empty_segments();  // Those that held the last pages of the dead block tree.

  state_.ownership_tree = owners_.get_state();
  state_.location_tree = locations_.get_state();
  state_.dead_block_tree = dead_blocks_.get_state();
  co_return std::move(state_);
}

}  // namespace pairstore
