#include "store/stripes/extent_allocator.h"

#include <numeric>

namespace pairstore::stripes {

void ExtentAllocator::set_disks(size_t disk_count, const DiskMask& installed_disks) {
  installed_disks_ = installed_disks;
  disks_.resize(disk_count,
                {std::vector<bool>(geometry_.extents_per_disk), geometry_.extents_per_disk});
}

void ExtentAllocator::grow_disks(uint32_t extents_per_disk) {
  PAIRSTORE_CHECK(extents_per_disk >= geometry_.extents_per_disk);
  for (DiskSpace& disk : disks_) {
    disk.is_allocated.resize(extents_per_disk);
    disk.free_count += extents_per_disk - geometry_.extents_per_disk;
  }
  geometry_.extents_per_disk = extents_per_disk;
}

std::vector<uint16_t> ExtentAllocator::choose_disks(const DiskMask& preferred_disks) const {
  std::array<std::vector<uint16_t>, kShelfCount> shelves;
  for (size_t disk_index = 0; disk_index < disks_.size(); ++disk_index) {
    if (!installed_disks_[disk_index] || disks_[disk_index].free_count == 0) continue;
    shelves[get_disk_address(disk_index).shelf_index].push_back(static_cast<uint16_t>(disk_index));
  }
  for (std::vector<uint16_t>& candidates : shelves) {
    std::ranges::sort(candidates, std::greater(), [&](uint16_t disk_index) {
      return std::tuple(preferred_disks[disk_index], disks_[disk_index].free_count, -disk_index);
    });
  }
  std::vector<uint16_t> chosen;
  for (size_t rank = 0; rank < geometry_.columns_per_shelf; ++rank) {
    for (const std::vector<uint16_t>& candidates : shelves) {
      if (rank < candidates.size()) chosen.push_back(candidates[rank]);
    }
  }
  return chosen;
}

size_t ExtentAllocator::get_free_segment_count(const DiskMask& counted_disks) const {
  size_t count = SIZE_MAX;
  for (size_t shelf_index = 0; shelf_index < kShelfCount; ++shelf_index) {
    count = std::min(count, count_shelf_segments(list_free_counts(shelf_index, counted_disks)));
  }
  return count;
}

size_t ExtentAllocator::get_min_shelf_disk_count(const DiskMask& counted_disks) const {
  size_t count = SIZE_MAX;
  for (size_t shelf_index = 0; shelf_index < kShelfCount; ++shelf_index) {
    count = std::min(count, list_free_counts(shelf_index, counted_disks).size());
  }
  return count;
}

std::vector<size_t> ExtentAllocator::list_free_counts(size_t shelf_index,
                                                      const DiskMask& counted_disks) const {
  std::vector<size_t> all_free_counts;
  std::vector<size_t> free_counts;
  for (size_t disk_index = shelf_index; disk_index < disks_.size(); disk_index += kShelfCount) {
    if (!installed_disks_[disk_index]) continue;
    all_free_counts.push_back(disks_[disk_index].free_count);
    if (counted_disks[disk_index]) free_counts.push_back(disks_[disk_index].free_count);
  }
  return free_counts.size() >= geometry_.columns_per_shelf ? free_counts : all_free_counts;
}

size_t ExtentAllocator::count_shelf_segments(std::vector<size_t> free_counts) const {
  std::ranges::sort(free_counts, std::greater());
  // A disk holds one column of a segment, so the disks other than the `rank` emptiest ones must
  // hold all but `rank` columns.
  size_t remaining_extents = std::reduce(free_counts.begin(), free_counts.end());
  size_t count = SIZE_MAX;
  for (size_t rank = 0; rank < geometry_.columns_per_shelf; ++rank) {
    count = std::min(count, remaining_extents / (geometry_.columns_per_shelf - rank));
    remaining_extents -= free_counts[rank];
  }
  return count;
}

bool ExtentAllocator::has_extents_outside(const DiskMask& disks) const {
  for (size_t disk_index = 0; disk_index < disks_.size(); ++disk_index) {
    if (!disks[disk_index] && disks_[disk_index].free_count < geometry_.extents_per_disk) {
      return true;
    }
  }
  return false;
}

std::vector<uint16_t> ExtentAllocator::list_free_extents(size_t disk_index,
                                                         size_t max_count) const {
  std::vector<uint16_t> extents;
  for (uint32_t index = 0; index < geometry_.extents_per_disk && extents.size() < max_count;
       ++index) {
    if (!disks_[disk_index].is_allocated[index]) extents.push_back(static_cast<uint16_t>(index));
  }
  return extents;
}

uint16_t ExtentAllocator::allocate_extent(size_t disk_index) {
  DiskSpace& disk = disks_[disk_index];
  PAIRSTORE_CHECK(disk.free_count > 0);
  const auto extent = std::ranges::find(disk.is_allocated, false);
  *extent = true;
  --disk.free_count;
  return static_cast<uint16_t>(extent - disk.is_allocated.begin());
}

bool ExtentAllocator::reserve_extent(const SegmentColumn& column) {
  if (column.disk_index >= disks_.size() || column.extent_index >= geometry_.extents_per_disk) {
    return false;
  }
  DiskSpace& disk = disks_[column.disk_index];
  if (disk.is_allocated[column.extent_index]) return false;
  disk.is_allocated[column.extent_index] = true;
  --disk.free_count;
  return true;
}

void ExtentAllocator::free_extent(const SegmentColumn& column) {
  DiskSpace& disk = disks_[column.disk_index];
  PAIRSTORE_CHECK(disk.is_allocated[column.extent_index]);
  disk.is_allocated[column.extent_index] = false;
  ++disk.free_count;
}

}  // namespace pairstore::stripes
