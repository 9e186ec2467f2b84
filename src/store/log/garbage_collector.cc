#include "store/log/garbage_collector.h"

#include "base/test_hooks.h"

namespace pairstore {
namespace {

constexpr size_t kMaxConcurrentMoves = 16;
constexpr uint64_t kMaxRelocatedBlocks = 4096;
// What a move counts against the limits besides its live blocks.
constexpr uint64_t kMoveCostBlocks = 4;
constexpr uint64_t kMaxMappedBlockCount = 4'000'000;
constexpr size_t kEntriesPerLocationScan = 1024;
constexpr Duration kLocationScanCost(30);  // For each entry.

BlockAddress get_block_address(const TaggedBlock& block) { return get_cell_address(block.pointer); }

// Gives the fragments among blocks the keys that they have in mapped_blocks, which is by address.
void add_fragment_keys(std::span<TaggedBlock> blocks, std::span<const TaggedBlock> mapped_blocks) {
  for (TaggedBlock& block : blocks) {
    for (const TaggedBlock& mapped :
         std::ranges::equal_range(mapped_blocks, get_block_address(block), {}, get_block_address)) {
      if (is_fragment(block.pointer) && mapped.pointer == block.pointer) block.tag = mapped.tag;
    }
  }
}

// Each block or fragment has a location entry.
uint64_t count_live_entries(const SegmentUsage& usage) {
  const FragmentUsage fragments = usage.fragments.value_or(FragmentUsage());
  return uint64_t{usage.live_blocks} - fragments.get_cell_count() + fragments.fragment_count;
}

// Returns the share of a new segment's capacity that the first `offset` blocks of a victim are.
uint64_t scale_to_new_segment(const SegmentLog& log, const SegmentUsage& usage, uint64_t offset) {
  const uint64_t capacity = log.get_new_segment_capacity();
  return offset >= usage.end_offset ? capacity : capacity * offset / usage.end_offset;
}

}  // namespace

uint64_t estimate_free_blocks(const SegmentLog& log) {
  uint64_t block_count = log.get_writable_blocks();
  for (const auto& [segment_id, usage] : log.get_segments()) {
    if (!log.is_collectable(segment_id) || usage.is_held_by_detached_pages()) continue;
    block_count += scale_to_new_segment(
        log, usage, usage.live_blocks == 0 ? usage.end_offset : usage.collected_offset);
  }
  return block_count;
}

Task<> load_mapped_blocks(PageStore& pages, const BlockMapState& map,
                          SegmentExceptions& exceptions) {
  std::vector<std::pair<uint64_t, SegmentId>> candidates;
  for (const SegmentId segment_id : exceptions.discarded_ids) {
    if (exceptions.mapped_blocks.contains(segment_id)) continue;
    candidates.emplace_back(count_live_entries(pages.get_log().get_segments().at(segment_id)),
                            segment_id);
  }
  std::ranges::sort(candidates);
  uint64_t block_count = 0;
  for (const auto& [segment_id, blocks] : exceptions.mapped_blocks) block_count += blocks.size();
  // Each call scans the whole location tree, so it must be worthwhile.
  if (candidates.empty() || block_count > kMaxMappedBlockCount / 2) co_return;
  decltype(exceptions.mapped_blocks) found;
  for (const auto& [live_blocks, segment_id] : candidates) {
    if (block_count >= kMaxMappedBlockCount) break;
    block_count += live_blocks;
    found.try_emplace(segment_id);
  }

  const BufferedTree locations(pages, kLocationTree, map.location_tree);
  for (KeyRange keys; keys.begin < keys.end;) {
    const BufferedTree::PartialScan scanned =
        co_await locations.scan_readable(keys, kEntriesPerLocationScan);
    keys.begin = scanned.entries.size() < kEntriesPerLocationScan
                     ? keys.end
                     : scanned.entries.back().key.get_group_end();
    for (const TreeEntry& entry : scanned.entries) {
      const Location location = decode_location(entry);
      const auto segment = found.find(get_segment_id(get_cell_address(location.pointer)));
      if (segment == found.end()) continue;
      segment->second.push_back(
          {location.pointer, make_data_tag(entry.key, location.lost_sectors)});
    }
    co_await pages.get_slicer().reserve_time(kLocationScanCost * scanned.entries.size());
  }
  for (auto& segment : found) {
    co_await pages.get_slicer().reserve_time(kLocationScanCost * segment.second.size());
    std::ranges::sort(segment.second, {}, get_block_address);
  }
  exceptions.mapped_blocks.merge(found);
}

Task<Status> GarbageCollector::collect_garbage() {
  reclaimed_blocks_ = estimate_free_blocks(log_) - log_.get_writable_blocks();
  const std::array purposes{Purpose::kFreeSpace, Purpose::kRelocation};
  for (const Purpose purpose : purposes) {
    moved_blocks_ = 0;
    if (!should_continue(purpose)) continue;
    const std::vector<SegmentId> victims = list_victims(purpose);
    for (size_t index = 0; index < victims.size() && should_continue(purpose); ++index) {
      record_probe(purpose == Purpose::kFreeSpace ? "store.segment_collected"
                                                  : "store.segment_relocated");
      co_await collect_segment(victims[index], purpose);
    }
    while (!moves_.empty()) co_await finish_oldest_move();
  }
  co_return status_;
}

void GarbageCollector::prefetch_victims(const std::shared_ptr<const ReadView>& view) {
  uint64_t move_count = data_move_count_ + (data_move_count_ / 4);
  if (move_count == 0 || !prefetcher_.is_enabled() || is_short_of_space()) return;
  for (const SegmentId segment_id : list_victims(Purpose::kFreeSpace)) {
    const SegmentUsage& usage = log_.get_segments().at(segment_id);
    if (!usage.holds_data() || exceptions_.damaged_ids.contains(segment_id)) continue;
    const uint32_t step = log_.get_array().get_segment_state(segment_id).max_stripe_blocks;
    const uint64_t expected_live_blocks = uint64_t{step} * usage.live_blocks / usage.end_offset;
    for (uint32_t offset = usage.collected_offset; offset < usage.end_offset; offset += step) {
      const StripeRange range{segment_id, offset, std::min(offset + step, usage.end_offset)};
      if (move_count-- == 0 || !prefetcher_.prefetch_range(range, expected_live_blocks, view))
        return;
    }
  }
}

Task<std::vector<TaggedBlock>> GarbageCollector::rewrite_pages(std::vector<TaggedBlock> pages) {
  std::vector<TaggedBlock> rewritten_pages;
  for (size_t index = 0; index < pages.size() && has_space_for(1); ++index) {
    std::vector<TaggedBlock> blocks{pages[index]};
    const Result<BlockMapWriter::Relocation> relocation =
        co_await writer_.relocate_blocks(std::move(blocks), /*may_destroy=*/false);
    // After a failure, the next transaction detaches the page's unreadable ancestor.
    if (!relocation || !relocation->read_status) continue;
    record_probe("store.unprotected_page_rewritten");
    rewritten_pages.push_back(pages[index]);
  }
  co_return rewritten_pages;
}

std::vector<SegmentId> GarbageCollector::list_victims(Purpose purpose) const {
  // With its last free segments, a transaction must take the victims that free the most.
  const bool prefers_prefetched = !is_short_of_space();
  std::vector<std::pair<uint32_t, SegmentId>> candidates;
  for (const auto& [segment_id, usage] : log_.get_segments()) {
    if (usage.live_blocks == 0 || !log_.is_collectable(segment_id)) continue;
    const uint64_t live_blocks = log_.scale_blocks(usage.stream, usage.live_blocks);
    const bool is_eligible = purpose == Purpose::kFreeSpace
                                 ? live_blocks <= plan_.max_victim_live_blocks
                                 : exceptions_.needs_relocation(log_, segment_id);
    if (!is_eligible || exceptions_.blocked_ids.contains(segment_id)) continue;
    if (failed_ids_.contains(segment_id)) continue;
    // A partly collected segment is finished first, and then those that have been read.
    const uint64_t cost =
        prefers_prefetched && prefetcher_.has_segment(segment_id) ? 1 : 1 + live_blocks;
    candidates.emplace_back(usage.collected_offset > 0 ? 0 : cost, segment_id);
  }
  std::ranges::sort(candidates);
  std::vector<SegmentId> victims;
  victims.reserve(candidates.size());
  for (const auto& [cost, segment_id] : candidates) victims.push_back(segment_id);
  return victims;
}

bool GarbageCollector::is_short_of_space() const {
  return !exceptions_.damaged_ids.empty() ||
         log_.get_array().get_free_segment_count() <= plan_.min_free_segments + kStreamCount;
}

bool GarbageCollector::should_continue(Purpose purpose) const {
  if (!status_ || is_out_of_space_) return false;
  if (purpose == Purpose::kRelocation) return moved_blocks_ < kMaxRelocatedBlocks;
  return moved_blocks_ < plan_.max_moved_blocks &&
         log_.get_writable_blocks() + reclaimed_blocks_ <
             plan_.target_free_blocks + get_pending_blocks(&Move::expected_live_blocks);
}

uint64_t GarbageCollector::get_pending_blocks(uint64_t Move::* move_size) const {
  uint64_t block_count = log_.scale_blocks(
      LogStream::kMetadata, writer_.estimate_flush_pages(plan_.page_count) + plan_.blob_blocks);
  block_count += writer_.get_pending_cell_count();
  for (const Move& move : moves_) block_count += move.*move_size;
  return block_count;
}

bool GarbageCollector::has_space_for(uint64_t block_count) const {
  const uint64_t capacity = log_.get_new_segment_capacity();
  // Two streams share these blocks, so their segment counts are rounded up separately.
  return log_.get_array().get_free_segment_count() * capacity >=
         ((get_pending_blocks(&Move::max_live_blocks) + block_count) * 17 / 16) + capacity;
}

Task<> GarbageCollector::collect_segment(SegmentId segment_id, Purpose purpose) {
  const SegmentUsage usage = log_.get_segments().at(segment_id);
  // Every multiple of step starts a stripe, so the moves need not wait for each other's headers.
  const uint32_t step = log_.get_array().get_segment_state(segment_id).max_stripe_blocks;
  // The space for a move's map pages is known only once it has ended, and fragments need many.
  const uint64_t max_move_count = std::clamp<uint64_t>(
      kMaxConcurrentMoves * usage.end_offset / std::max<uint64_t>(count_live_entries(usage), 1), 1,
      kMaxConcurrentMoves);
  uint32_t offset = usage.collected_offset;
  while (offset < usage.end_offset && should_continue(purpose) &&
         !failed_ids_.contains(segment_id)) {
    const uint32_t end_offset = std::min(offset + step, usage.end_offset);
    const uint64_t block_count = end_offset - offset;
    const uint64_t max_live_blocks =
        log_.scale_blocks(usage.stream, std::min<uint64_t>(block_count, usage.live_blocks));
    if (moves_.size() >= max_move_count || !has_space_for(max_live_blocks)) {
      is_out_of_space_ = moves_.empty();
      if (!moves_.empty()) co_await finish_oldest_move();
      continue;
    }
    if (purpose == Purpose::kFreeSpace && usage.holds_data()) ++data_move_count_;
    reclaimed_blocks_ +=
        scale_to_new_segment(log_, usage, end_offset) - scale_to_new_segment(log_, usage, offset);
    moves_.push_back(
        {segment_id, offset, end_offset, max_live_blocks,
         log_.scale_blocks(usage.stream, block_count * usage.live_blocks / usage.end_offset),
         move_stripes(segment_id, offset, end_offset)});
    offset = end_offset;
  }
}

Task<Result<BlockMapWriter::Relocation>> GarbageCollector::move_stripes(SegmentId segment_id,
                                                                        uint32_t offset,
                                                                        uint32_t end_offset) {
  const bool may_destroy = exceptions_.discarded_ids.contains(segment_id);
  std::optional<LoadedBlocks> loaded = prefetcher_.take_blocks({segment_id, offset, end_offset});
  if (loaded && !may_destroy) co_return co_await writer_.relocate_loaded_blocks(std::move(*loaded));
  std::vector<TaggedBlock> blocks;
  while (offset < end_offset) {
    const Result<StripeSummary> summary =
        co_await log_.get_array().read_stripe_summary(segment_id, offset);
    if (!summary) {
      const auto mapped = exceptions_.mapped_blocks.find(segment_id);
      if (mapped == exceptions_.mapped_blocks.end()) {
        co_return BlockMapWriter::Relocation{.read_status = forward_error(summary)};
      }
      const auto find_block = [&](uint32_t block_offset) {
        return std::ranges::lower_bound(
            mapped->second, make_block_address(segment_id, block_offset), {}, get_block_address);
      };
      blocks.insert(blocks.end(), find_block(offset), find_block(end_offset));
      break;
    }
    std::ranges::copy(list_stored_blocks(summary->blocks), std::back_inserter(blocks));
    offset = summary->next_offset;
  }
  const auto mapped = exceptions_.mapped_blocks.find(segment_id);
  if (mapped != exceptions_.mapped_blocks.end()) add_fragment_keys(blocks, mapped->second);
  co_return co_await writer_.relocate_blocks(std::move(blocks), may_destroy);
}

Task<> GarbageCollector::finish_oldest_move() {
  const Move& move = moves_.front();
  const Result<BlockMapWriter::Relocation> relocation = co_await move.task;
  if (!relocation) {
    status_ = forward_error(relocation);
  } else {
    moved_blocks_ += relocation->live_count + kMoveCostBlocks;
    if (!relocation->read_status) block_segment(move.segment_id, relocation->read_status.error());
    if (status_ && !failed_ids_.contains(move.segment_id)) {
      // The segment is freed once collected_offset reaches its end, so no stripe may be skipped.
      PAIRSTORE_CHECK(log_.get_segments().at(move.segment_id).collected_offset ==
                      move.begin_offset);
      log_.set_collected_offset(move.segment_id, move.end_offset);
    }
  }
  moves_.pop_front();
}

void GarbageCollector::block_segment(SegmentId segment_id, const Error& cause) {
  if (!failed_ids_.insert(segment_id).second) return;
  exceptions_.blocked_ids.insert(segment_id);
  exceptions_.damaged_ids.insert(segment_id);
  record_probe("store.segment_damaged");
  logger_.log_warning("segment {} stays allocated until its blocks are readable or overwritten: {}",
                      segment_id, cause.message);
  // No part of the segment becomes free, so none may count as free.
  log_.set_collected_offset(segment_id, 0);
  reclaimed_blocks_ -= std::min<uint64_t>(reclaimed_blocks_, log_.get_new_segment_capacity());
}

}  // namespace pairstore
