#include "store/stripes/capacity.h"

#include <ranges>

#include "config/topology.h"

namespace pairstore::stripes {
namespace {

// The free and partly written segments that a checkpoint needs. See plan_checkpoint_space().
constexpr uint64_t kReservedSegmentCount = 14;

// Returns the disk size that holds data_bytes in full-width segments.
uint64_t get_required_disk_size(const ArrayShape& shape, uint64_t data_bytes) {
  const uint64_t default_size =
      get_default_data_disk_size(data_bytes, shape.disks_per_shelf, shape.shelf_count);
  if (shape.shelf_count == kQuorumShelfCount) return default_size;
  // A pool that was created with fewer shelves has larger segments than that size allows for.
  const uint64_t extent_size = shape.geometry.rows_per_extent * kBlockSize;
  const uint64_t shelf_size =
      ((data_bytes + (data_bytes / 8) + std::min(data_bytes / 4, 64 * kMiB)) /
       (shape.shelf_count - 1)) +
      (kReservedSegmentCount * shape.geometry.columns_per_shelf * extent_size);
  return std::max(default_size, shelf_size / shape.disks_per_shelf);
}

// The last extent, which does not fit, counts too.
uint64_t get_nominal_disk_size(const Geometry& geometry) {
  return geometry.get_disk_size() + (geometry.rows_per_extent * kBlockSize);
}

}  // namespace

bool ArrayShape::can_hold_at_full_width(uint64_t data_bytes) const {
  // This leaves 1.2 times data_bytes and the free segments. Wide pools have little more anyway.
  if (shelf_count == kQuorumShelfCount) data_bytes -= data_bytes / 8;
  return get_required_disk_size(*this, data_bytes) <= get_nominal_disk_size(geometry);
}

bool ArrayShape::can_hold_with_parity(uint64_t data_bytes) const {
  const uint64_t data_column_count = (shelf_count - 1) * geometry.columns_per_shelf;
  return get_nominal_disk_size(geometry) * (data_column_count - 1) >=
         get_required_disk_size(*this, data_bytes) * data_column_count;
}

uint64_t ArrayShape::get_max_capacity_bytes() const {
  // Includes the remainder that the division into extents leaves unused.
  const uint64_t disk_size =
      (geometry.extents_per_disk + uint64_t{1}) * (geometry.rows_per_extent + 1) * kBlockSize;
  const auto block_counts =
      std::views::iota(uint64_t{1}, shelf_count * disks_per_shelf * (disk_size / kBlockSize));
  const auto end = std::ranges::partition_point(block_counts, [&](uint64_t block_count) {
    return get_required_disk_size(*this, block_count * kBlockSize) <= disk_size;
  });
  return static_cast<uint64_t>(end - block_counts.begin()) * kBlockSize;
}

uint64_t ArrayShape::get_max_protected_capacity_bytes() const {
  const auto block_counts =
      std::views::iota(uint64_t{1}, (get_max_capacity_bytes() / kBlockSize) + 1);
  const auto end = std::ranges::partition_point(block_counts, [this](uint64_t block_count) {
    return can_hold_with_parity(block_count * kBlockSize);
  });
  return static_cast<uint64_t>(end - block_counts.begin()) * kBlockSize;
}

}  // namespace pairstore::stripes
