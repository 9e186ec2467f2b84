#include "store/log/space_policy.h"

#include "store/map/block_map_writer.h"

namespace pairstore {
namespace {

constexpr uint64_t kMinFreeSegments = kStreamCount + 1;
// The unwritten parts of open segments and of partly collected ones count as free space, but a new
// owner cannot use them.
constexpr uint64_t kPartialSegments = kStreamCount + 2;
// Narrow segments hold less, so a width is used only until live blocks fill this share of all
// segments. Full parity stops early, which leaves the space that single parity needs
// (journal/0200).
constexpr std::array kMaxOccupancyByWidth{std::pair(SegmentWidth::kAvailableDisks, 0.5),
                                          std::pair(SegmentWidth::kSingleParity, 0.85)};
// Garbage is collected beyond this multiple of the live blocks even if space is plentiful. That
// copies almost nothing, and keeps the disk files of a nearly empty pool sparse.
constexpr uint64_t kMaxSpaceAmplification = 4;
constexpr uint64_t kMaxMovesPerWrite = 8;
constexpr uint64_t kMinMoveLimit = 2048;

struct Occupancy {
  uint64_t live_blocks = 0;
  uint64_t metadata_blocks = 0;
  uint64_t segment_count = 0;  // Used and free.
  double live_segments = 0;    // The sum of each segment's live share.
};

Occupancy measure_occupancy(const SegmentLog& log) {
  const SegmentArray& array = log.get_array();
  Occupancy occupancy{.segment_count = log.get_segments().size() + array.get_free_segment_count()};
  for (const auto& [segment_id, usage] : log.get_segments()) {
    occupancy.live_blocks += usage.live_blocks;
    if (!usage.holds_data()) occupancy.metadata_blocks += usage.live_blocks;
    occupancy.live_segments += static_cast<double>(usage.live_blocks) /
                               array.get_segment_state(segment_id).capacity_blocks;
  }
  return occupancy;
}

// Returns the blocks that a checkpoint appends, without those of garbage collection.
uint64_t estimate_checkpoint_blocks(const SegmentArray& array, uint64_t batch_blocks,
                                    const SpacePlan& plan) {
  const uint64_t payload_blocks =
      batch_blocks +
      array.scale_metadata_blocks(
          estimate_page_writes(2 * batch_blocks, plan.page_count) + plan.blob_blocks, plan.width);
  return payload_blocks + (payload_blocks / 16);  // Stripe headers and padding.
}

uint64_t subtract_saturating(uint64_t minuend, uint64_t subtrahend) {
  return minuend - std::min(minuend, subtrahend);
}

SpacePlan plan_space(const SegmentArray& array, const Occupancy& occupancy,
                     const SpaceDemand& demand, SegmentWidth width) {
  const uint64_t segment_blocks = std::max<uint64_t>(array.get_new_segment_capacity(width), 1);
  SpacePlan plan{
      .width = width,
      .min_free_segments =
          kMinFreeSegments +
          (array.scale_metadata_blocks(demand.blob_blocks, width) / segment_blocks),
      .max_moved_blocks =
          (kMaxMovesPerWrite * (demand.batch_blocks + demand.blob_blocks)) + kMinMoveLimit,
      .max_victim_live_blocks = segment_blocks,
      .blob_blocks = demand.blob_blocks,
      .page_count = occupancy.metadata_blocks};
  plan.has_space_for_batch =
      subtract_saturating(array.get_free_segment_count(), kStreamCount) * segment_blocks >=
      estimate_checkpoint_blocks(array, demand.batch_blocks, plan);

  // Collected space is writable only after the commit, so the reserve must hold the next batch and
  // what is moved along with it, also after the loss of a shelf has closed the open segments.
  const uint64_t total_blocks = occupancy.segment_count * segment_blocks;
  const uint64_t next_batch_blocks =
      estimate_checkpoint_blocks(array, demand.next_batch_blocks, plan);
  const uint64_t reserve =
      next_batch_blocks +
      ((plan.min_free_segments + kPartialSegments + kStreamCount + 1) * segment_blocks);
  const uint64_t move_reserve =
      std::min(3 * next_batch_blocks,
               subtract_saturating(total_blocks, occupancy.live_blocks + reserve) / 4);
  plan.reserve_blocks = reserve;
  plan.target_free_blocks =
      std::max(reserve + move_reserve,
               subtract_saturating(total_blocks,
                                   (kMaxSpaceAmplification * occupancy.live_blocks) + reserve));
  return plan;
}

// Limits garbage collection to victims whose blocks take less space in segments of that width.
SpacePlan plan_narrow_space(const SegmentArray& array, const Occupancy& occupancy,
                            const SpaceDemand& demand, SegmentWidth width) {
  SpacePlan plan = plan_space(array, occupancy, demand, width);
  const uint64_t narrow_blocks = array.get_new_segment_capacity(width);
  if (narrow_blocks < array.get_new_segment_capacity(SegmentWidth::kAllDisks)) {
    plan.max_victim_live_blocks = narrow_blocks * 7 / 8;
  }
  return plan;
}

// A pool gives up parity, rather than stop its hosts' writes, only if its disks lack the reserve.
SegmentWidth get_max_width(const SegmentArray& array, const SpaceDemand& demand) {
  return demand.has_protected_capacity || array.has_parity_reserve() ? SegmentWidth::kSingleParity
                                                                     : SegmentWidth::kAllDisks;
}

void choose_allocation_disks(const SegmentLog& log, const SpaceDemand& demand) {
  SegmentArray& array = log.get_array();
  uint64_t live_blocks = 0;
  for (const auto& [segment_id, usage] : log.get_segments()) {
    if (usage.holds_data()) live_blocks += usage.live_blocks;
  }
  array.select_allocation_slots(live_blocks * kBlockSize);
  // The free extents can all be on the omitted disks, and garbage collection needs some to start.
  if (array.select_allocation_disks((live_blocks + demand.batch_blocks) * kBlockSize) &&
      array.get_free_segment_count() < kMinFreeSegments) {
    array.select_allocation_disks(std::nullopt);
  }
}

}  // namespace

SpacePlan plan_checkpoint_space(const SegmentLog& log, const SpaceDemand& demand) {
  choose_allocation_disks(log, demand);
  const SegmentArray& array = log.get_array();
  Occupancy occupancy = measure_occupancy(log);
  occupancy.segment_count += demand.unreleased_segment_count;
  const uint64_t wide_blocks = array.get_new_segment_capacity(SegmentWidth::kAllDisks);
  for (const auto& [width, max_occupancy] : kMaxOccupancyByWidth) {
    const uint64_t narrow_blocks = array.get_new_segment_capacity(width);
    // The width still matters if a disk fails before the transaction creates its segments.
    if (narrow_blocks == wide_blocks) return plan_space(array, occupancy, demand, width);
    if (occupancy.live_segments > max_occupancy * static_cast<double>(occupancy.segment_count))
      continue;
    const SpacePlan plan = plan_narrow_space(array, occupancy, demand, width);
    const uint64_t spare_segments =
        subtract_saturating(array.get_free_segment_count(), plan.min_free_segments + kStreamCount);
    if (spare_segments * narrow_blocks <
        estimate_checkpoint_blocks(array, demand.batch_blocks, plan))
      continue;
    return plan;
  }
  return plan_narrow_space(array, occupancy, demand, get_max_width(array, demand));
}

SpacePlan plan_reclaim_space(const SegmentLog& log, const SpaceDemand& demand) {
  SpacePlan plan = plan_space(log.get_array(), measure_occupancy(log), demand,
                              get_max_width(log.get_array(), demand));
  plan.min_free_segments =
      std::min<size_t>(plan.min_free_segments, log.get_array().get_free_segment_count());
  plan.target_free_blocks = INT64_MAX;
  return plan;
}

}  // namespace pairstore
