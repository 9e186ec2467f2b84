// The part of BlockMapWriter that deals with what earlier transactions could not read.
#include <numeric>

#include "base/test_hooks.h"
#include "store/map/block_lookup.h"
#include "store/map/block_map_writer.h"

namespace pairstore {
namespace {

// The limits of one transaction. They keep its appends within the reserve of the space plan.
constexpr size_t kMaxReattachedPageCount = 64;
constexpr size_t kMaxMergedBlockCount = 64;
constexpr size_t kEntriesPerRepairScan = 256;
constexpr Duration kRepairEntryCost(100);
constexpr Duration kTableScanCost(5);

}  // namespace

Task<Status> BlockMapWriter::detach_unreadable_pages() {
  const std::array trees{&owners_, &locations_, &dead_blocks_};
  const auto count_detachments = [&trees] {
    uint64_t count = 0;
    for (const BufferedTree* tree : trees) count += tree->get_state().detach_count;
    return count;
  };
  // The keys of a detached page lead to its sibling afterwards, which can be unreadable too.
  while (true) {
    const uint64_t previous_count = count_detachments();
    for (BufferedTree* tree : trees) tree->relocate_unreadable_pages();
    Status status = co_await flush_family_trees();
    if (status && dead_blocks_.get_pending_relocation_count() > 0)
      status = co_await flush_dead_blocks();
    if (!status || count_detachments() == previous_count) co_return status;
  }
}

Task<Result<bool>> BlockMapWriter::merge_readable_data() {
  const bool has_reattached = co_await reattach_pages();
  std::vector<TreeKey> keys;
  co_await slicer_.reserve_time(kTableScanCost * state_.partial_blocks.blocks.size());
  for (const auto& [key, block] : state_.partial_blocks.blocks) {
    const bool can_merge = block.inherited_sectors != 0 ? block.base_slot != kUnresolvedSlot
                                                        : should_move_lost_sector_masks();
    if (can_merge) keys.push_back(key);
  }
  size_t merged_count = 0;
  for (std::span<const TreeKey> rest = keys; !rest.empty() && merged_count == 0;) {
    const std::span<const TreeKey> part = rest.first(std::min(rest.size(), kMaxMergedBlockCount));
    rest = rest.subspan(part.size());
    const Result<size_t> count = co_await merge_partial_blocks(part);
    if (!count) co_return forward_error(count);
    merged_count = *count;
  }
  co_return has_reattached || merged_count > 0;
}

Task<Status> BlockMapWriter::shorten_partial_chains() {
  std::vector<TreeKey> keys;
  const PartialBlockTable& table = state_.partial_blocks;
  for (const auto& [key, block] : table.blocks) {
    if (keys.size() == kMaxMergedBlockCount) break;
    if (!block.has_stored_base() || table.retained_keys.contains(key)) continue;
    if (table.find_block(replace_location_slot(key, block.base_slot))) keys.push_back(key);
  }
  const Result<size_t> count = co_await merge_partial_blocks(keys);
  if (!count) co_return forward_error(count);
  co_return Status();
}

Task<bool> BlockMapWriter::reattach_pages() {
  const std::function<bool(TreeKey)> is_purged = [this](TreeKey key) {
    return !state_.families.contains(get_key_chunk(key).family_id);
  };
  const std::function<bool(TreeKey)> is_removed = [this](TreeKey key) {
    const BlockAddress address = ((uint64_t{key.high} << 32) | key.low) * kBlocksPerChunk;
    return !log_.get_segments().contains(get_segment_id(address));
  };
  const std::vector<KeyRange> owner_ranges =
      co_await owners_.reattach_pages(kMaxReattachedPageCount, is_purged);
  const std::vector<KeyRange> location_ranges =
      co_await locations_.reattach_pages(kMaxReattachedPageCount, is_purged);
  const std::vector<KeyRange> dead_block_ranges =
      co_await dead_blocks_.reattach_pages(kMaxReattachedPageCount, is_removed);
  // A sweep frees the versions that were hidden while their entries were unreadable.
  for (const auto& entry : state_.families) {
    const KeyRange keys = get_family_key_range(entry.first);
    if (std::ranges::any_of(owner_ranges, [&](KeyRange range) { return range.overlaps(keys); })) {
      get_mutable_family(entry.first).restart_sweep();
    }
  }
  co_return !owner_ranges.empty() || !location_ranges.empty() || !dead_block_ranges.empty();
}

Task<Result<Bytes>> BlockMapWriter::read_with_base(TreeKey key, PartialBlock block,
                                                   SectorMask& lost_sectors) {
  const Location own_location = co_await find_location(locations_, key);
  std::vector<BlockPointer> pointers{own_location.pointer};
  if (block.has_stored_base()) {
    const Location base =
        co_await find_location(locations_, replace_location_slot(key, block.base_slot));
    pointers.push_back(base.pointer);
    lost_sectors |= block.inherited_sectors & base.lost_sectors;
  }
  // A block that this transaction has appended is not readable yet.
  const auto is_readable = [this](BlockPointer pointer) {
    return is_stored_block(pointer) && log_.is_committed(get_cell_address(pointer));
  };
  if (!std::ranges::all_of(pointers, is_readable)) {
    co_return make_error(ErrorCode::kIoError, "block {} or its base has no readable location",
                         get_location_block_index(key));
  }
  Result<Bytes> base = Bytes(kBlockSize);  // A base that is a hole has zeros.
  if (pointers.size() > 1) base = co_await read_data_block(log_.get_array(), codec_, pointers[1]);
  if (!base) co_return base;
  Result<Bytes> contents = co_await read_data_block(log_.get_array(), codec_, pointers[0]);
  if (contents) copy_sectors(block.inherited_sectors, base->data(), contents->data());
  co_return contents;
}

Task<Result<size_t>> BlockMapWriter::merge_partial_blocks(std::span<const TreeKey> keys) {
  PartialBlockTable& table = state_.partial_blocks;
  const bool should_move_masks = should_move_lost_sector_masks();
  std::deque<PartialBlock> merged_blocks;
  std::vector<Task<Result<Bytes>>> reads;
  for (const TreeKey key : keys) {
    const PartialBlock block = table.blocks.at(key);
    const PartialBlock* base = block.has_stored_base()
                                   ? table.find_block(replace_location_slot(key, block.base_slot))
                                   : nullptr;
    PartialBlock& merged = merged_blocks.emplace_back(base != nullptr ? *base : PartialBlock());
    merged.lost_sectors = block.lost_sectors | (block.inherited_sectors & merged.lost_sectors);
    merged.inherited_sectors &= block.inherited_sectors;
    if (merged.inherited_sectors == 0) merged.base_slot = kHoleSlot;
    reads.push_back(read_with_base(key, block, merged.lost_sectors));
  }
  std::deque<Bytes> contents;
  std::vector<BlockAppend> appends;
  for (size_t index = 0; index < keys.size(); ++index) {
    Result<Bytes> data = co_await reads[index];
    if (!data) continue;
    record_probe("store.partial_block_merged");
    const PartialBlock& merged = merged_blocks[index];
    const bool leaves_table =
        merged.inherited_sectors == 0 && (merged.lost_sectors == 0 || should_move_masks);
    appends.push_back({contents.emplace_back(std::move(*data)).data(),
                       make_data_tag(keys[index], leaves_table ? merged.lost_sectors : 0)});
    table.blocks[keys[index]] = merged;
    if (!leaves_table) continue;
    table.blocks.erase(keys[index]);
    if (merged.lost_sectors != 0) options_.on_unreadable_block(keys[index]);
  }
  const Status status = co_await append_data(LogStream::kHostData, appends);
  if (!status) co_return forward_error(status);
  co_return appends.size();
}

// A mask in the table costs no write, so a small table keeps its masks.
bool BlockMapWriter::should_move_lost_sector_masks() const {
  return options_.has_lost_sector_masks &&
         state_.partial_blocks.blocks.size() > options_.shape.max_partial_blocks / 2;
}

Task<Status> BlockMapWriter::limit_partial_blocks() {
  const auto& blocks = state_.partial_blocks.blocks;
  const size_t limit = options_.shape.max_partial_blocks;
  if (blocks.size() <= limit) co_return Status();
  // As many blocks again may have no base. merge_readable_data() removes those from the table.
  const size_t base_count = std::ranges::count_if(
      blocks, [](const auto& entry) { return entry.second.inherited_sectors != 0; });
  if (base_count <= limit && blocks.size() <= 2 * limit) co_return Status();
  if (!options_.may_discard_bases) {
    co_return make_error(ErrorCode::kLimitExceeded,
                         "{} unreadable blocks are partly overwritten, above the limit of {}",
                         blocks.size(), limit);
  }
  co_await discard_lost_bases();
  co_return Status();
}

Task<bool> BlockMapWriter::is_base_lost(TreeKey key, PartialBlock block) {
  if (!block.has_stored_base()) co_return block.base_slot == kUnresolvedSlot;
  const TreeKey base_key = replace_location_slot(key, block.base_slot);
  // A base that is partial too has written sectors. Its own base is discarded instead.
  if (state_.partial_blocks.find_block(base_key) != nullptr) co_return false;
  const Location base = co_await find_location(locations_, base_key);
  if (!is_stored_block(base.pointer)) co_return true;
  // This transaction has moved it.
  if (!log_.is_committed(get_cell_address(base.pointer))) co_return false;
  const Result<Bytes> contents = co_await read_data_block(log_.get_array(), codec_, base.pointer);
  co_return !contents;
}

Task<> BlockMapWriter::discard_lost_bases() {
  auto& blocks = state_.partial_blocks.blocks;
  for (auto entry = blocks.begin(); entry != blocks.end();) {
    std::vector<std::pair<PartialBlock*, Task<bool>>> checks;
    for (; entry != blocks.end() && checks.size() < kMaxMergedBlockCount; ++entry) {
      checks.emplace_back(&entry->second, is_base_lost(entry->first, entry->second));
    }
    co_await slicer_.reserve_time(kRepairEntryCost * checks.size());
    for (auto& check : checks) {
      const bool is_lost = co_await check.second;
      if (!is_lost) continue;
      record_probe("store.partial_block_base_discarded");
      PartialBlock& block = *check.first;
      block = {.lost_sectors =
                   static_cast<SectorMask>(block.lost_sectors | block.inherited_sectors)};
    }
  }
}

Task<Status> BlockMapWriter::recount_mapped_blocks(FamilyId family_id) {
  record_probe("store.mapped_blocks_recounted");
  VolumeFamily& family = get_mutable_family(family_id);
  std::vector<int64_t> block_counts(family.get_volume_layers().size() + 1);
  for (KeyRange keys = get_family_key_range(family_id); keys.begin < keys.end;) {
    const Result<EntryVector> scanned = co_await scan_owners(keys, kEntriesPerRepairScan);
    if (!scanned) co_return forward_error(scanned);
    keys.begin = scanned->empty() ? keys.end : scanned->back().key.get_group_end();
    co_await slicer_.reserve_time(kRepairEntryCost * scanned->size());
    std::vector<ChunkOwnership::CountStep> steps;
    for (EntrySpan entries = *scanned; !entries.empty();) {
      ChunkOwnership(family, consume_chunk_entries(entries)).append_count_steps(1, steps);
    }
    for (const auto& step : steps) block_counts[step.volume_index] += step.block_count;
  }
  std::partial_sum(block_counts.begin(), block_counts.end(), block_counts.begin());
  family.finish_recount(block_counts);
  co_return Status();
}

void BlockMapWriter::start_purge(FamilyId family_id) {
  record_probe("store.family_purged");
  const std::optional<uint64_t> used_blocks = state_.families.at(family_id)->get_used_blocks();
  state_.used_blocks -= used_blocks.value_or(0);
  state_.purges[family_id] = {.counts_blocks = !used_blocks};
  if (used_blocks) state_.partial_blocks.erase_range(get_family_key_range(family_id));
  state_.families.erase(family_id);
}

Task<Status> BlockMapWriter::run_purges() {
  while (!state_.purges.empty()) {
    const FamilyId family_id = state_.purges.begin()->first;
    const Result<bool> is_done = co_await run_purge_step(family_id, state_.purges.begin()->second);
    if (!is_done) co_return forward_error(is_done);
    if (*is_done) {
      state_.purges.erase(family_id);
      state_.partial_blocks.erase_range(get_family_key_range(family_id));
    }
    if (reclaim_budget_ <= 0) break;
  }
  co_return Status();
}

Task<Result<bool>> BlockMapWriter::run_purge_step(FamilyId family_id, FamilyPurge& purge) {
  // The entries of detached pages are dropped if those pages are ever reattached.
  KeyRange keys = get_family_key_range(family_id, purge.next_chunk);
  const BufferedTree::PartialScan located = co_await locations_.scan_readable(
      keys, kEntriesPerRepairScan, BufferedTree::ScanDepth::kAttachedPages);
  if (!located.status) co_return forward_error(located.status);
  const bool is_last_step = located.entries.size() < kEntriesPerRepairScan;
  if (!is_last_step) keys.end = located.entries.back().key.get_group_end();
  const Result<EntryVector> owned = co_await scan_owners(keys);
  if (!owned) co_return forward_error(owned);

  for (const TreeEntry& entry : *owned) owners_.erase(entry.key);
  for (const TreeEntry& entry : located.entries) {
    locations_.erase(entry.key);
    const bool is_counted =
        purge.counts_blocks && !state_.partial_blocks.retained_keys.contains(entry.key);
    if (is_counted) --state_.used_blocks;
  }
  reclaim_budget_ -= std::ssize(located.entries);
  purge.next_chunk = get_key_chunk(keys.end).chunk_index + 1;
  co_await slicer_.reserve_time(kRepairEntryCost * (owned->size() + located.entries.size()));
  co_return is_last_step;
}

}  // namespace pairstore
