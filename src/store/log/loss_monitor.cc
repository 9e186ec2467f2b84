#include "store/log/loss_monitor.h"

#include "base/test_hooks.h"
#include "store/stripes/pacer.h"

namespace pairstore {
namespace {

constexpr size_t kMaxSuspectChunkCount = 65'536;
constexpr size_t kMaxSuspectAddressRangeCount = 4096;
constexpr size_t kMaxReportedRangeCount = 50'000;
constexpr Duration kMinSurveyInterval = std::chrono::milliseconds(500);
constexpr Duration kMaxSurveyInterval = std::chrono::seconds(10);
// The pause after a survey, as a multiple of its duration.
constexpr int kSurveyPauseFactor = 9;
constexpr size_t kEntriesPerMapScanStep = 1024;
constexpr Duration kVolumeSurveyCost = std::chrono::microseconds(20);
constexpr Duration kPageListingCost = std::chrono::microseconds(5);
constexpr size_t kTreeCount = 3;

BufferedTree open_family_tree(PageStore& pages, const BlockMapState& map, bool is_ownership_tree) {
  return is_ownership_tree ? BufferedTree(pages, kOwnershipTree, map.ownership_tree)
                           : BufferedTree(pages, kLocationTree, map.location_tree);
}

std::array<BufferedTree, kTreeCount> open_all_trees(PageStore& pages, const BlockMapState& map) {
  return {open_family_tree(pages, map, true), open_family_tree(pages, map, false),
          BufferedTree(pages, kDeadBlockTree, map.dead_block_tree)};
}

std::vector<VolumeId> list_family_volumes(const BlockMapState& map, FamilyId family_id) {
  std::vector<VolumeId> volume_ids;
  const auto found = map.families.find(family_id);
  if (found == map.families.end()) return volume_ids;
  for (const LayerId layer_id : found->second->get_volume_layers()) {
    volume_ids.push_back(found->second->get_layer(layer_id).volume_id);
  }
  return volume_ids;
}

// True if the location entry records a loss, or has a cell among addresses.
bool may_be_lost(const TreeEntry& entry, const IntervalSet& addresses, const BlockSource& source) {
  const BlockPointer pointer = entry.get_pointer();
  if (pointer == kDestroyedBlock || has_lost_sectors(entry)) return true;
  return std::ranges::any_of(list_cells(source, {&pointer, 1}),
                             [&](BlockPointer cell) { return addresses.contains(cell.address); });
}

uint64_t count_reported_bytes(const LossReport& report) {
  uint64_t total_bytes = 0;
  for (const LostRange& range : report.ranges) total_bytes += range.length;
  return total_bytes;
}

}  // namespace

LossMonitor::LossMonitor(Dependencies dependencies)
    : dependencies_(std::move(dependencies)),
      codec_(dependencies_.environment.make_cipher),
      condition_(dependencies_.environment.runtime) {}

void LossMonitor::start_tasks(DamageSuspects suspects) {
  suspects_ = std::move(suspects);
  survey_task_ = run_surveys();
  scan_task_ = run_map_scans();
}

void LossMonitor::add_suspect_mask(TreeKey chunk_key, BlockMask mask) {
  if (suspects_.blocks.size() >= kMaxSuspectChunkCount && !suspects_.blocks.contains(chunk_key)) {
    suspects_.has_overflowed = true;
    return;
  }
  suspects_.blocks[chunk_key] |= mask;
  new_suspects_[chunk_key] |= mask;
  condition_.notify_all();
}

void LossMonitor::add_suspect_blocks(FamilyId family_id, BlockInterval blocks) {
  for (ChunkId chunk{family_id, blocks.begin / kBlocksPerChunk};
       chunk.chunk_index * kBlocksPerChunk < blocks.end; ++chunk.chunk_index) {
    add_suspect_mask(chunk.get_key(), get_interval_mask(blocks, chunk.chunk_index));
  }
}

void LossMonitor::add_transaction_suspect(TreeKey location_key) {
  const TreeKey chunk_key = get_key_chunk(location_key).get_key();
  add_suspect_mask(chunk_key, get_block_bit(location_key.index));
  if (transaction_suspects_.size() < kMaxSuspectChunkCount) {
    transaction_suspects_[chunk_key] |= get_block_bit(location_key.index);
  }
}

void LossMonitor::add_suspect_addresses(BlockAddress begin, BlockAddress end) {
  const IntervalSet::IntervalMap& intervals = suspects_.addresses.get_intervals();
  // A wider range only makes the survey read more blocks.
  if (intervals.size() >= kMaxSuspectAddressRangeCount) {
    begin = std::min(begin, intervals.rbegin()->first);
    end = std::max(end, intervals.rbegin()->second);
  }
  suspects_.addresses.add_interval(begin, end);
  request_map_scan();
}

void LossMonitor::request_map_scan() {
  suspects_.needs_map_scan = true;
  condition_.notify_all();
}

std::vector<TaggedBlock> LossMonitor::list_unprotected_pages(size_t max_count) const {
  std::vector<TaggedBlock> pages;
  for (const auto& [address, page] : unprotected_pages_) {
    if (pages.size() == max_count) break;
    pages.push_back(page);
  }
  return pages;
}

void LossMonitor::handle_confirmation(std::span<const TaggedBlock> rewritten_pages) {
  for (const TaggedBlock& page : rewritten_pages) {
    unprotected_pages_.erase(page.pointer.address);
    dependencies_.pages.release_page(page.pointer.address);
  }
  for (const auto& [key, mask] : std::exchange(transaction_suspects_, {})) {
    add_suspect_mask(key, mask);
  }
  if (has_survey_work()) condition_.notify_all();
}

DamageSuspects LossMonitor::get_suspects() const {
  DamageSuspects suspects = suspects_;
  for (const auto& [key, mask] : transaction_suspects_) suspects.blocks[key] |= mask;
  if (scanned_addresses_) suspects.addresses.add_set(*scanned_addresses_);
  suspects.needs_map_scan |= scanned_addresses_ || !page_gaps_.empty() || has_unprotected_pages();
  return suspects;
}

bool LossMonitor::has_survey_work() const {
  const std::shared_ptr<const BlockMapState> map = dependencies_.get_map();
  return !suspects_.blocks.empty() || !page_gaps_.empty() || !report_->ranges.empty() ||
         !map->partial_blocks.blocks.empty() || map->ownership_tree.detached ||
         map->location_tree.detached || map->dead_block_tree.detached;
}

std::vector<KeyRange> LossMonitor::list_gap_ranges() const {
  std::vector<KeyRange> ranges;
  ranges.reserve(page_gaps_.size());
  for (const PageGap& gap : page_gaps_) ranges.push_back(gap.range);
  const std::shared_ptr<const BlockMapState> map = dependencies_.get_map();
  for (const TreeState* tree : {&map->ownership_tree, &map->location_tree}) {
    for (const DetachedSubtree& subtree : tree->get_detached()) ranges.push_back(subtree.range);
  }
  return ranges;
}

Task<> LossMonitor::run_surveys() {
  Clock& clock = dependencies_.environment.runtime;
  while (true) {
    while (!has_survey_work()) co_await condition_.wait();
    const TimePoint start_time = clock.get_time();
    const uint64_t unavailable_pages = dependencies_.pages.get_counters().unavailable_pages;
    const uint32_t detach_count = dependencies_.get_map()->ownership_tree.detach_count;
    has_unavailable_block_ = false;
    has_recovered_ = co_await can_reattach_page();
    SectorSets losses;
    co_await survey_page_gaps(losses);
    co_await survey_blocks(losses);
    if (suspects_.has_overflowed && suspects_.blocks.empty()) suspects_.has_overflowed = false;
    surveyed_detach_count_.reset();
    // Whether a block is lost is unknown while one of its disks is absent.
    if (!has_unavailable_block_ &&
        dependencies_.pages.get_counters().unavailable_pages == unavailable_pages) {
      publish_report(losses);
      if (!has_recovered_) surveyed_detach_count_ = detach_count;
    }
    if (has_recovered_) dependencies_.on_recovery();
    const Duration pause = kSurveyPauseFactor * (clock.get_time() - start_time);
    co_await sleep_for(clock, std::clamp(pause, kMinSurveyInterval, kMaxSurveyInterval));
  }
}

Task<bool> LossMonitor::can_reattach_page() {
  const std::shared_ptr<const BlockMapState> map = dependencies_.get_map();
  const std::array trees = open_all_trees(dependencies_.pages, *map);
  for (const BufferedTree& tree : trees) {
    const bool can_reattach = co_await tree.can_reattach_page();
    if (can_reattach) co_return true;
  }
  co_return false;
}

Task<> LossMonitor::survey_page_gaps(SectorSets& losses) {
  const std::vector<PageGap> gaps = page_gaps_;
  for (const PageGap& gap : gaps) {
    const std::shared_ptr<const BlockMapState> map = dependencies_.get_map();
    const BufferedTree tree = open_family_tree(dependencies_.pages, *map, gap.is_ownership_page);
    const BufferedTree::PartialScan scanned = co_await tree.scan_readable(gap.range, 1);
    // The next scan replaces the gaps, and visits the entries that this page has hidden.
    if (scanned.gaps.empty() && !scanned_addresses_) request_map_scan();
  }
  const std::vector<KeyRange> ranges = list_gap_ranges();
  for (const KeyRange& keys : ranges) co_await survey_key_range(keys, losses);
}

Task<> LossMonitor::survey_key_range(KeyRange keys, SectorSets& losses) {
  std::vector<BlockRange> ranges;
  for (const auto map = dependencies_.get_map();
       const auto& [volume_id, family_id] : map->family_ids.list_entries()) {
    const BlockInterval blocks = get_key_range_blocks(family_id, keys);
    if (blocks.begin < blocks.end)
      ranges.push_back({volume_id, blocks.begin, blocks.end - blocks.begin});
  }
  for (BlockRange range : ranges) {
    IntervalSet blocks;
    while (range.block_count > 0) {
      const std::shared_ptr<const BlockMapState> map = dependencies_.get_map();
      const uint64_t end_block =
          co_await find_unmapped_blocks(dependencies_.pages, *map, range, blocks);
      range.block_count -= end_block - range.first_block;
      range.first_block = end_block;
    }
    for (const auto& [begin, end] : blocks.get_intervals()) {
      losses[{range.volume_id, LostRange::Cause::kUnreadableMap}].add_interval(
          begin * kSectorsPerBlock, end * kSectorsPerBlock);
    }
  }
}

Task<> LossMonitor::survey_blocks(SectorSets& losses) {
  new_suspects_.clear();
  MaskMap masks = suspects_.blocks;
  for (const auto map = dependencies_.get_map();
       const auto& [key, block] : map->partial_blocks.blocks) {
    masks[get_key_chunk(key).get_key()] |= get_block_bit(key.index);
  }
  for (const auto& entry : masks) {
    const TreeKey key = entry.first;
    const BlockMask lost_mask = co_await survey_chunk(get_key_chunk(key), entry.second, losses);
    const auto suspect = suspects_.blocks.find(key);
    if (suspect == suspects_.blocks.end()) continue;
    const auto added = new_suspects_.find(key);
    const BlockMask kept_mask = lost_mask | (added == new_suspects_.end() ? 0 : added->second);
    has_recovered_ |= (suspect->second & ~kept_mask) != 0;
    suspect->second &= kept_mask;
    if (suspect->second == 0) suspects_.blocks.erase(suspect);
  }
}

Task<BlockMask> LossMonitor::survey_chunk(ChunkId chunk, BlockMask mask, SectorSets& losses) {
  const uint64_t first_block = chunk.chunk_index * kBlocksPerChunk;
  BlockMask lost_mask = 0;
  ReadResults read_results;
  const std::vector<VolumeId> volume_ids =
      list_family_volumes(*dependencies_.get_map(), chunk.family_id);
  for (const VolumeId volume_id : volume_ids) {
    co_await dependencies_.pages.get_slicer().reserve_time(kVolumeSurveyCost);
    const std::shared_ptr<const BlockMapState> map = dependencies_.get_map();
    const BlockRange range{volume_id, first_block, kBlocksPerChunk};
    const std::vector<BlockPointer> pointers =
        co_await find_block_pointers(dependencies_.pages, *map, range, nullptr);
    std::vector<std::pair<BlockMask, Task<bool>>> checks;
    for_each_bit(mask, [&](uint32_t bit_index) {
      checks.emplace_back(get_block_bit(bit_index),
                          survey_block(*map, {volume_id, first_block + bit_index, 1},
                                       pointers[bit_index], read_results, losses));
    });
    for (auto& check : checks) {
      const bool is_readable = co_await check.second;
      if (!is_readable) lost_mask |= check.first;
    }
  }
  const std::vector<KeyRange> gap_ranges = list_gap_ranges();
  const bool is_in_known_gap = std::ranges::any_of(
      gap_ranges, [&](KeyRange keys) { return keys.overlaps(chunk.get_key_range()); });
  if (read_results.contains(kUnmappedBlock.address) && !is_in_known_gap && !scanned_addresses_) {
    request_map_scan();
  }
  co_return lost_mask;
}

Task<bool> LossMonitor::survey_block(const BlockMapState& map, BlockRange block,
                                     BlockPointer pointer, ReadResults& read_results,
                                     SectorSets& losses) {
  std::vector<BlockPart> parts{{pointer}};
  if (pointer == kPartialBlock) {
    parts = co_await find_block_parts(dependencies_.pages, map, block.volume_id, block.first_block);
  }
  SectorMask lost_sectors = 0;
  SectorMask destroyed_sectors = 0;
  for (const BlockPart& part : parts) {
    const BlockAddress address = part.pointer.address;
    if (!read_results.contains(address)) {
      bool is_readable = address == 0;
      if (is_stored_block(part.pointer)) {
        const Result<Bytes> contents =
            co_await read_data_block(dependencies_.pages.get_blocks(), codec_, part.pointer);
        is_readable = contents.has_value();
        has_unavailable_block_ |= !contents && contents.error().code == ErrorCode::kUnavailable;
      }
      read_results[address] = is_readable;
    }
    if (read_results[address]) continue;
    auto cause = LostRange::Cause::kUnreadableData;
    if (part.pointer == kUnmappedBlock) cause = LostRange::Cause::kUnreadableMap;
    if (part.pointer == kDestroyedBlock) {
      cause = LostRange::Cause::kDestroyed;
      destroyed_sectors |= part.sectors;
    }
    lost_sectors |= part.sectors;
    for_each_bit(part.sectors, [&](uint32_t sector_index) {
      const uint64_t sector = (block.first_block * kSectorsPerBlock) + sector_index;
      losses[{block.volume_id, cause}].add_interval(sector, sector + 1);
    });
  }
  // A partial block can be merged with its base once both are readable.
  const auto is_intact = [](const BlockPart& part) { return part.pointer != kDestroyedBlock; };
  has_recovered_ |=
      lost_sectors == destroyed_sectors && std::ranges::count_if(parts, is_intact) > 1;
  co_return lost_sectors == 0;
}

void LossMonitor::publish_report(const SectorSets& losses) {
  LossReport report{.is_truncated = suspects_.has_overflowed};
  for (auto entry = losses.begin(); entry != losses.end(); ++entry) {
    const auto [volume_id, cause] = entry->first;
    IntervalSet sectors = entry->second;
    for (auto other = std::next(entry); other != losses.end() && other->first.first == volume_id;
         ++other) {
      for (const auto& [begin, end] : other->second.get_intervals())
        sectors.remove_interval(begin, end);
    }
    for (const auto& [begin, end] : sectors.get_intervals()) {
      report.is_truncated |= report.ranges.size() == kMaxReportedRangeCount;
      if (report.ranges.size() == kMaxReportedRangeCount) break;
      report.ranges.push_back({volume_id, begin * kSectorSize, (end - begin) * kSectorSize, cause});
    }
  }
  std::ranges::sort(report.ranges, {}, [](const LostRange& range) {
    return std::pair(range.volume_id, range.offset);
  });
  if (report == *report_) return;

  const StoreEnvironment& environment = dependencies_.environment;
  const Logger logger = environment.logger.make_event_logger("loss");
  if (count_reported_bytes(report) > count_reported_bytes(*report_)) {
    record_probe("store.loss_reported");
    logger.log_error(
        "{} ranges are unreadable, the first at offset {} of volume ID {}; see 'pairstore loss "
        "list'",
        report.ranges.size(), report.ranges.front().offset, report.ranges.front().volume_id);
  } else if (report.ranges.empty()) {
    logger.log_info("every range that was unreadable has returned or has been overwritten");
  }
  report_ = std::make_shared<LossReport>(std::move(report));
  dependencies_.environment.request_checkpoint();  // It stores the suspects.
}

Task<> LossMonitor::run_map_scans() {
  while (true) {
    while (!suspects_.needs_map_scan) co_await condition_.wait();
    record_probe("store.map_scanned");
    suspects_.needs_map_scan = false;
    scanned_addresses_ = std::exchange(suspects_.addresses, {});
    // First, because the scans evict cached pages.
    co_await retain_unprotected_pages(*scanned_addresses_);
    std::vector<PageGap> gaps;
    co_await scan_tree(/*is_ownership_tree=*/true, *scanned_addresses_, gaps);
    co_await scan_tree(/*is_ownership_tree=*/false, *scanned_addresses_, gaps);
    // The blocks below a gap are visited by the scan that follows its return.
    if (!gaps.empty()) suspects_.addresses.add_set(*scanned_addresses_);
    page_gaps_ = std::move(gaps);
    scanned_addresses_.reset();
    condition_.notify_all();
    co_await sleep_for(dependencies_.environment.runtime, kMinSurveyInterval);
  }
}

Task<> LossMonitor::retain_unprotected_pages(const IntervalSet& addresses) {
  PageStore& pages = dependencies_.pages;
  for (size_t tree_index = 0; tree_index < kTreeCount && !addresses.is_empty(); ++tree_index) {
    for (KeyRange keys; keys.begin < keys.end;) {
      co_await pages.get_slicer().reserve_time(kPageListingCost);
      const std::shared_ptr<const BlockMapState> map = dependencies_.get_map();
      const std::array trees = open_all_trees(pages, *map);
      const BufferedTree::PageListing listing =
          co_await trees[tree_index].list_pages_at(keys.begin);
      keys.begin = listing.end;
      for (const TaggedBlock& page : listing.pages) {
        const BlockAddress address = page.pointer.address;
        if (!addresses.contains(address) || !pages.try_retain_page(address)) continue;
        if (!has_unprotected_pages()) dependencies_.environment.request_checkpoint();
        unprotected_pages_.try_emplace(address, page);
      }
    }
  }
}

Task<> LossMonitor::scan_tree(bool is_ownership_tree, const IntervalSet& addresses,
                              std::vector<PageGap>& gaps) {
  StoreEnvironment& environment = dependencies_.environment;
  stripes::Pacer pacer(environment, environment.pool.get_settings().scrub.bytes_per_second);
  for (KeyRange keys; keys.begin < keys.end;) {
    std::shared_ptr<const BlockMapState> map = dependencies_.get_map();
    const BufferedTree tree = open_family_tree(dependencies_.pages, *map, is_ownership_tree);
    const BufferedTree::PartialScan scanned =
        co_await tree.scan_readable(keys, kEntriesPerMapScanStep);
    map.reset();
    keys.begin = scanned.entries.size() < kEntriesPerMapScanStep
                     ? keys.end
                     : scanned.entries.back().key.get_group_end();
    for (const ScanGap& gap : scanned.gaps) {
      if (!gaps.empty() && gaps.back().is_ownership_page == is_ownership_tree &&
          gaps.back().range.end >= gap.range.begin) {
        gaps.back().range.end = gap.range.end;
      } else {
        gaps.push_back({is_ownership_tree, gap.range});
      }
    }
    for (const TreeEntry& entry : is_ownership_tree ? EntrySpan() : EntrySpan(scanned.entries)) {
      if (!may_be_lost(entry, addresses, dependencies_.pages.get_blocks())) continue;
      add_suspect_mask(get_key_chunk(entry.key).get_key(), get_block_bit(entry.key.index));
    }
    co_await pacer.charge_bytes(scanned.entries.size() * sizeof(TreeEntry));
    co_await yield_to_event_loop(environment.runtime);
  }
}

}  // namespace pairstore
