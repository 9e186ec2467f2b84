#pragma once

#include "store/stripes/extent_allocator.h"
#include "store/stripes/segment.h"

namespace pairstore::stripes {

// The segments of a pool, their placement, and which of their columns are valid.
class SegmentTable {
 public:
  explicit SegmentTable(const DiskTable& disks) : disks_(disks) {}

  [[nodiscard]] const Geometry& get_geometry() const { return disks_.get_geometry(); }
  // Applies the additions, growth and invalidations of disks in the DiskTable.
  void handle_disk_change();

  // data_column_count is get_new_data_column_count(width), or one less for another parity column.
  void create_segment(SegmentId segment_id, SegmentWidth width, uint64_t nonce,
                      uint32_t data_column_count);
  Status restore_segment(SegmentId segment_id, const SegmentDescriptor& descriptor);
  void delete_segment(SegmentId segment_id);

  [[nodiscard]] const SegmentMap& get_segments() const { return segments_; }
  // Requires that the segment exists.
  [[nodiscard]] const SegmentPointer& get_segment(SegmentId segment_id) const;
  // Returns the segment with the lowest ID that is at least min_id, or null.
  [[nodiscard]] SegmentPointer find_next_segment(SegmentId min_id) const;

  [[nodiscard]] uint32_t get_new_data_column_count(SegmentWidth width) const;
  [[nodiscard]] size_t get_free_segment_count() const;
  // Returns the lowest number of disks of one shelf, without the unusable ones that it can omit.
  [[nodiscard]] size_t get_min_shelf_disk_count() const {
    return allocator_.get_min_shelf_disk_count(disks_.get_usable_disks());
  }
  // Empty slots count as unusable disks if is_overcommitted, or if a segment has an extent in one.
  // Otherwise the allocator ignores them.
  void select_allocation_slots(bool is_overcommitted);
  [[nodiscard]] size_t count_allocation_slots() const;
  // While is_enabled, new segments also take extents of unusable disks that they could omit.
  void set_degraded_allocation(bool is_enabled) { allows_degraded_allocation_ = is_enabled; }
  [[nodiscard]] std::vector<uint16_t> list_free_extents(size_t disk_index, size_t max_count) const {
    return allocator_.list_free_extents(disk_index, max_count);
  }
  [[nodiscard]] bool can_create_full_width_segment(const DiskMask& candidates) const;
  // True if relocated blocks would get full redundancy, without waiting for a slow disk.
  [[nodiscard]] bool can_relocate() const {
    return can_create_full_width_segment(disks_.get_preferred_disks());
  }
  void set_live_block_counter(LiveBlockCounter count_live_blocks) {
    count_live_blocks_ = std::move(count_live_blocks);
  }
  // Returns the segment's live bytes if moving those is cheaper than scanning scanned_bytes of it.
  [[nodiscard]] std::optional<uint64_t> find_relocation_cost(const Segment& segment,
                                                             uint64_t scanned_bytes) const;
  // True if the segment is narrow, uses a failed or draining disk or has is_relocation_requested,
  // and a new one would have full width.
  [[nodiscard]] bool needs_relocation(const Segment& segment) const;

  [[nodiscard]] bool has_columns_on_shelf(size_t shelf_index) const;

  // Returns the data in rows that lack a column. The result is cached.
  [[nodiscard]] uint64_t get_degraded_bytes() const;
  // See RedundancyStatus::restriping_bytes.
  [[nodiscard]] uint64_t count_restriping_bytes() const;
  // Returns the data in rows that have no spare column, not even on an unavailable disk.
  [[nodiscard]] uint64_t count_unprotected_bytes() const;
  // True if a segment has a column on the disk, and is not readable from the other source_disks.
  [[nodiscard]] bool depends_on_disk(size_t disk_index, const DiskMask& source_disks) const;
  // Returns the shelves without which a segment would be unreadable, even for a controller that
  // reaches the shelves that this one does not. It names none of the latter.
  [[nodiscard]] ShelfMask find_required_shelves() const;
  // Must follow every change of a segment's row_count or valid_row_count.
  void handle_row_count_change() { degraded_bytes_.reset(); }

 private:
  void update_allocator_disks();
  [[nodiscard]] bool is_allocation_degraded() const;
  // Returns the emptiest disks, usable or not, for a full-width segment that has at least one
  // parity column on a usable disk. The result is empty if there is no such segment.
  [[nodiscard]] std::vector<uint16_t> choose_degraded_disks() const;
  [[nodiscard]] std::vector<uint16_t> choose_disks(SegmentWidth width) const;
  // Returns the disks of the widest new segment that is entirely on candidates.
  [[nodiscard]] std::vector<uint16_t> choose_disks_among(const DiskMask& candidates) const;
  Segment& insert_segment(SegmentId segment_id, const SegmentDescriptor& descriptor);
  void apply_invalidations(Segment& segment) const;

  const DiskTable& disks_;
  LiveBlockCounter count_live_blocks_;  // Optional.
  ExtentAllocator allocator_;
  bool allows_degraded_allocation_ = false;
  bool uses_empty_slots_ = false;
  ErasureCodes codes_;
  SegmentMap segments_;
  mutable std::optional<uint64_t> degraded_bytes_;
};

}  // namespace pairstore::stripes
