#pragma once

#include <algorithm>
#include <numeric>

#include "store/stripes/segment_array.h"

namespace pairstore::stripes {

// How a pool's disks are divided. Only extents_per_disk can change, when all disks grow. A
// disk can have more extents: see Disk::extent_count.
struct Geometry {
  uint32_t columns_per_shelf = 0;  // Also the number of parity columns of a data segment.
  uint32_t extents_per_disk = 0;
  uint32_t rows_per_extent = 0;

  [[nodiscard]] constexpr uint64_t get_extent_size() const { return rows_per_extent * kBlockSize; }
  [[nodiscard]] constexpr uint64_t get_disk_size() const {
    return extents_per_disk * get_extent_size();
  }
};

// Returns the most rows that the blocks of a full-width segment can have addresses for.
constexpr uint32_t get_max_rows_per_extent(size_t columns_per_shelf, size_t shelf_count) {
  return static_cast<uint32_t>(((uint64_t{1} << kSegmentOffsetBits) - 1) /
                               ((shelf_count - 1) * std::max<size_t>(columns_per_shelf, 1)));
}

// Returns how many segments can have columns_per_shelf columns each on the disks of one shelf,
// which have extent_counts.
inline size_t count_shelf_segments(std::vector<size_t> extent_counts, size_t columns_per_shelf) {
  if (extent_counts.size() < columns_per_shelf) return 0;
  std::ranges::sort(extent_counts, std::greater());
  // A disk holds one column of a segment, so the disks other than the `rank` largest ones must
  // hold all but `rank` columns.
  size_t remaining_extents = std::reduce(extent_counts.begin(), extent_counts.end());
  size_t count = SIZE_MAX;
  for (size_t rank = 0; rank < columns_per_shelf; ++rank) {
    count = std::min(count, remaining_extents / (columns_per_shelf - rank));
    remaining_extents -= extent_counts[rank];
  }
  return count;
}

constexpr Geometry choose_geometry(const PoolConfig& pool, size_t shelf_count = kQuorumShelfCount) {
  // The lower limit leaves garbage collection enough segments. The upper one bounds the size of
  // the segment table, which is read at every takeover.
  constexpr uint64_t kMinExtentCount = 96;
  constexpr uint64_t kMaxExtentCount = 2048;
  const size_t columns_per_shelf = std::min(pool.data_disks_per_shelf, kMaxColumnsPerShelf);
  const uint64_t block_count = pool.data_disk_size_bytes / kBlockSize;
  // The free segments of a wide pool take no more space than those of 4+2.
  const uint64_t preferred_extent_size =
      shelf_count == kQuorumShelfCount
          ? kMiB
          : std::min(kMiB, 4 * kMiB / ((shelf_count - 1) * std::max<size_t>(columns_per_shelf, 1)));
  const uint64_t extent_count = std::clamp(pool.data_disk_size_bytes / preferred_extent_size,
                                           kMinExtentCount, kMaxExtentCount);
  const uint64_t row_count = std::min<uint64_t>(
      block_count / extent_count, get_max_rows_per_extent(columns_per_shelf, kMaxShelfCount));
  return {static_cast<uint32_t>(columns_per_shelf), static_cast<uint32_t>(extent_count),
          static_cast<uint32_t>(row_count)};
}

// Returns geometry with as many extents as fit into disks of disk_size_bytes. With three shelves,
// the remainder that choose_geometry() leaves unused does not count as growth. With more, it can
// exceed the parity reserve.
constexpr Geometry grow_geometry(Geometry geometry, uint64_t disk_size_bytes, size_t shelf_count) {
  constexpr uint64_t kMaxExtentsPerDisk = 16384;
  const uint64_t block_count = disk_size_bytes / kBlockSize;
  if (shelf_count == kQuorumShelfCount &&
      block_count / geometry.extents_per_disk <= geometry.rows_per_extent) {
    return geometry;
  }
  geometry.extents_per_disk =
      static_cast<uint32_t>(std::min(block_count / geometry.rows_per_extent, kMaxExtentsPerDisk));
  return geometry;
}

}  // namespace pairstore::stripes
