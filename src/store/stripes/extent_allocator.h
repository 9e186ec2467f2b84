#pragma once

#include "store/stripes/disk_table.h"
#include "store/stripes/geometry.h"

namespace pairstore::stripes {

// Tracks the free extents of each disk, and chooses the disks of new segments.
class ExtentAllocator {
 public:
  explicit ExtentAllocator(Geometry geometry = {}) : geometry_(geometry) {}

  // New disks are empty. Only installed_disks are chosen and counted.
  void set_disks(size_t disk_count, const DiskMask& installed_disks);
  // Adds free extents at the end of each disk.
  void grow_disks(uint32_t extents_per_disk);

  // Returns up to columns_per_shelf disks with a free extent from each shelf: those in
  // preferred_disks first, and then the emptiest. Neighbors in the result are on different shelves.
  [[nodiscard]] std::vector<uint16_t> choose_disks(const DiskMask& preferred_disks) const;
  // Returns how many full-width segments fit. In a shelf that has one of counted_disks for each
  // column, the other disks do not count.
  [[nodiscard]] size_t get_free_segment_count(const DiskMask& counted_disks) const;
  // Returns the lowest number of disks of one shelf that get_free_segment_count() counts.
  [[nodiscard]] size_t get_min_shelf_disk_count(const DiskMask& counted_disks) const;

  [[nodiscard]] bool has_extents_outside(const DiskMask& disks) const;

  // Returns the lowest free extents, at most max_count.
  [[nodiscard]] std::vector<uint16_t> list_free_extents(size_t disk_index, size_t max_count) const;

  // Returns the lowest free extent, which keeps sparse disk files small.
  uint16_t allocate_extent(size_t disk_index);
  // Returns false if the column's extent does not exist or is not free.
  bool reserve_extent(const SegmentColumn& column);
  void free_extent(const SegmentColumn& column);

 private:
  struct DiskSpace {
    std::vector<bool> is_allocated;
    size_t free_count;
  };

  [[nodiscard]] std::vector<size_t> list_free_counts(size_t shelf_index,
                                                     const DiskMask& counted_disks) const;
  [[nodiscard]] size_t count_shelf_segments(std::vector<size_t> free_counts) const;

  Geometry geometry_;
  std::vector<DiskSpace> disks_;
  DiskMask installed_disks_;
};

}  // namespace pairstore::stripes
