#pragma once

#include "store/stripes/disk_table.h"
#include "store/stripes/geometry.h"

namespace pairstore::stripes {

// Tracks the free extents of each disk, and chooses the disks of new segments.
class ExtentAllocator {
 public:
  // New disks and new extents are free. Only the installed_disks of active shelves are chosen and
  // counted.
  void set_disks(const DiskTable& table, const DiskMask& installed_disks);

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
    size_t free_count = 0;
  };

  [[nodiscard]] std::vector<size_t> list_free_counts(std::span<const uint16_t> disk_indexes,
                                                     const DiskMask& counted_disks) const;

  size_t columns_per_shelf_ = 0;
  std::vector<DiskSpace> disks_;
  std::vector<std::vector<uint16_t>> shelves_;  // The disks that are chosen and counted.
};

}  // namespace pairstore::stripes
