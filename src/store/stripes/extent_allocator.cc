#include "store/stripes/extent_allocator.h"

namespace pairstore::stripes {

void ExtentAllocator::set_disks(const DiskTable& table, const DiskMask& installed_disks) {
  shelves_.clear();
  for (size_t shelf_index = 0; shelf_index < kMaxShelfCount; ++shelf_index) {
    if (table.get_shelf_role(shelf_index) != ShelfRole::kActive) continue;
    std::ranges::copy_if(table.get_shelf_disks(shelf_index),
                         std::back_inserter(shelves_.emplace_back()),
                         [&](uint16_t disk_index) { return installed_disks[disk_index]; });
  }
  columns_per_shelf_ = table.get_geometry().columns_per_shelf;
  disks_.resize(table.get_disk_count());
  for (size_t disk_index = 0; disk_index < disks_.size(); ++disk_index) {
    DiskSpace& disk = disks_[disk_index];
    const size_t extent_count = table.get_disk(disk_index).extent_count;
    const size_t used_count = disk.is_allocated.size() - disk.free_count;
    PAIRSTORE_CHECK(extent_count >= disk.is_allocated.size() || used_count == 0);
    disk.is_allocated.resize(extent_count);
    disk.free_count = extent_count - used_count;
  }
}

std::vector<uint16_t> ExtentAllocator::choose_disks(const DiskMask& preferred_disks) const {
  std::vector<std::vector<uint16_t>> shelves = shelves_;
  for (std::vector<uint16_t>& candidates : shelves) {
    std::erase_if(candidates, [&](uint16_t index) { return disks_[index].free_count == 0; });
    std::ranges::sort(candidates, std::greater(), [&](uint16_t disk_index) {
      return std::tuple(preferred_disks[disk_index], disks_[disk_index].free_count, -disk_index);
    });
  }
  std::vector<uint16_t> chosen;
  for (size_t rank = 0; rank < columns_per_shelf_; ++rank) {
    for (const std::vector<uint16_t>& candidates : shelves) {
      if (rank < candidates.size()) chosen.push_back(candidates[rank]);
    }
  }
  return chosen;
}

size_t ExtentAllocator::get_free_segment_count(const DiskMask& counted_disks) const {
  size_t count = SIZE_MAX;
  for (const std::vector<uint16_t>& shelf : shelves_) {
    count = std::min(
        count, count_shelf_segments(list_free_counts(shelf, counted_disks), columns_per_shelf_));
  }
  return count;
}

size_t ExtentAllocator::get_min_shelf_disk_count(const DiskMask& counted_disks) const {
  size_t count = SIZE_MAX;
  for (const std::vector<uint16_t>& shelf : shelves_) {
    count = std::min(count, list_free_counts(shelf, counted_disks).size());
  }
  return count;
}

std::vector<size_t> ExtentAllocator::list_free_counts(std::span<const uint16_t> disk_indexes,
                                                      const DiskMask& counted_disks) const {
  std::vector<size_t> all_free_counts;
  std::vector<size_t> free_counts;
  for (const uint16_t disk_index : disk_indexes) {
    all_free_counts.push_back(disks_[disk_index].free_count);
    if (counted_disks[disk_index]) free_counts.push_back(disks_[disk_index].free_count);
  }
  return free_counts.size() >= columns_per_shelf_ ? free_counts : all_free_counts;
}

bool ExtentAllocator::has_extents_outside(const DiskMask& disks) const {
  for (size_t disk_index = 0; disk_index < disks_.size(); ++disk_index) {
    const DiskSpace& disk = disks_[disk_index];
    if (!disks[disk_index] && disk.free_count < disk.is_allocated.size()) return true;
  }
  return false;
}

std::vector<uint16_t> ExtentAllocator::list_free_extents(size_t disk_index,
                                                         size_t max_count) const {
  std::vector<uint16_t> extents;
  for (uint32_t index = 0;
       index < disks_[disk_index].is_allocated.size() && extents.size() < max_count; ++index) {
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
  if (column.disk_index >= disks_.size() ||
      column.extent_index >= disks_[column.disk_index].is_allocated.size()) {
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
