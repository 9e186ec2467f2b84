#include "log_store/garbage_collector.h"

#include "base/test_hooks.h"

namespace pairstore {
namespace {

constexpr size_t kMaxConcurrentMoves = 4;
constexpr uint64_t kMaxRelocatedBlocks = 4096;
// What a stripe counts against the limits besides its live blocks.
constexpr uint64_t kStripeCostBlocks = 4;

// Returns the share of a new segment's capacity that the first `offset` blocks of a victim are.
uint64_t scale_to_new_segment(const SegmentLog& log, const SegmentUsage& usage, uint64_t offset) {
  const uint64_t capacity = log.get_new_segment_capacity();
  return offset >= usage.end_offset ? capacity : capacity * offset / usage.end_offset;
}

}  // namespace

uint64_t estimate_free_blocks(const SegmentLog& log) {
  uint64_t block_count = log.get_writable_blocks();
  for (const auto& [segment_id, usage] : log.get_segments()) {
    if (!log.is_collectable(segment_id)) continue;
    block_count += scale_to_new_segment(
        log, usage, usage.live_blocks == 0 ? usage.end_offset : usage.collected_offset);
  }
  return block_count;
}

Task<Status> GarbageCollector::collect_garbage() {
  reclaimed_blocks_ = estimate_free_blocks(log_) - log_.get_writable_blocks();
  const std::array purposes{Purpose::kFreeSpace, Purpose::kRelocation};
  for (const Purpose purpose : purposes) {
    moved_blocks_ = 0;
    if (!should_continue(purpose)) continue;
    const std::vector<SegmentId> victims = list_victims(purpose);
    for (size_t index = 0; index < victims.size() && should_continue(purpose); ++index) {
      record_probe(purpose == Purpose::kFreeSpace ? "store_segment_collected"
                                                  : "store_segment_relocated");
      co_await collect_segment(victims[index], purpose);
    }
    while (!moves_.empty()) co_await finish_oldest_move();
  }
  co_return status_;
}

std::vector<SegmentId> GarbageCollector::list_victims(Purpose purpose) const {
  std::vector<std::pair<uint32_t, SegmentId>> candidates;
  for (const auto& [segment_id, usage] : log_.get_segments()) {
    if (usage.live_blocks == 0 || !log_.is_collectable(segment_id)) continue;
    const bool is_eligible = purpose == Purpose::kFreeSpace
                                 ? usage.live_blocks <= plan_.max_victim_live_blocks
                                 : log_.get_array().get_segment_state(segment_id).needs_relocation;
    if (!is_eligible || damaged_segment_ids_.contains(segment_id)) continue;
    // A partly collected segment is finished first.
    candidates.emplace_back(usage.collected_offset > 0 ? 0 : usage.live_blocks, segment_id);
  }
  std::ranges::sort(candidates);
  std::vector<SegmentId> victims;
  victims.reserve(candidates.size());
  for (const auto& [cost, segment_id] : candidates) victims.push_back(segment_id);
  return victims;
}

bool GarbageCollector::should_continue(Purpose purpose) const {
  if (!status_ || is_out_of_space_) return false;
  if (purpose == Purpose::kRelocation) return moved_blocks_ < kMaxRelocatedBlocks;
  return moved_blocks_ < plan_.max_moved_blocks &&
         log_.get_writable_blocks() + reclaimed_blocks_ <
             plan_.target_free_blocks + get_pending_blocks();
}

uint64_t GarbageCollector::get_pending_blocks() const {
  return moving_blocks_ + writer_.estimate_flush_pages(plan_.page_count) + plan_.blob_blocks;
}

bool GarbageCollector::has_space_for(uint64_t block_count) const {
  const uint64_t capacity = log_.get_new_segment_capacity();
  // Two streams share these blocks, so their segment counts are rounded up separately.
  return log_.get_array().get_free_segment_count() * capacity >=
         ((get_pending_blocks() + block_count) * 17 / 16) + capacity;
}

Task<> GarbageCollector::collect_segment(SegmentId segment_id, Purpose purpose) {
  const SegmentUsage usage = log_.get_segments().at(segment_id);
  uint32_t offset = usage.collected_offset;
  while (offset < usage.end_offset && should_continue(purpose)) {
    Result<StripeSummary> summary =
        co_await log_.get_array().read_stripe_summary(segment_id, offset);
    if (!summary) co_return record_damage(segment_id, summary.error());
    const uint64_t block_count = std::min<uint64_t>(summary->blocks.size(), usage.live_blocks);
    while (moves_.size() >= kMaxConcurrentMoves ||
           (!moves_.empty() && !has_space_for(block_count))) {
      co_await finish_oldest_move();
    }
    is_out_of_space_ = !has_space_for(block_count);
    if (is_out_of_space_) co_return;

    moving_blocks_ += block_count;
    reclaimed_blocks_ += scale_to_new_segment(log_, usage, summary->next_offset) -
                         scale_to_new_segment(log_, usage, offset);
    offset = summary->next_offset;
    log_.set_collected_offset(segment_id, offset);
    moves_.push_back({block_count, writer_.relocate_blocks(std::move(summary->blocks))});
  }
}

Task<> GarbageCollector::finish_oldest_move() {
  const Result<size_t> live_count = co_await moves_.front().task;
  moving_blocks_ -= moves_.front().block_count;
  moves_.pop_front();
  if (live_count) {
    moved_blocks_ += *live_count + kStripeCostBlocks;
  } else {
    status_ = forward_error(live_count);
  }
}

void GarbageCollector::record_damage(SegmentId segment_id, const Error& error) {
  record_probe("store_segment_damaged");
  damaged_segment_ids_.insert(segment_id);
  logger_.log_error("segment {} stays allocated until all its blocks are overwritten: {}",
                    segment_id, error.message);
}

}  // namespace pairstore
