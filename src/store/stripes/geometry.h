#pragma once

#include <algorithm>

#include "store/stripes/segment_array.h"

namespace pairstore::stripes {

// How a pool's disks are divided. Only extents_per_disk can change, when the disks grow.
struct Geometry {
  uint32_t columns_per_shelf = 0;  // Also the number of parity columns of a data segment.
  uint32_t extents_per_disk = 0;
  uint32_t rows_per_extent = 0;

  [[nodiscard]] constexpr uint64_t get_disk_size() const {
    return uint64_t{extents_per_disk} * rows_per_extent * kBlockSize;
  }
};

constexpr Geometry choose_geometry(const PoolConfig& pool) {
  // The lower limit leaves garbage collection enough segments. The upper one bounds the size of
  // the segment table, which is read at every takeover.
  const uint64_t extents_per_disk =
      std::clamp<uint64_t>(pool.data_disk_size_bytes / kMiB, 96, 2048);
  constexpr uint64_t kMaxRowsPerExtent =
      ((uint64_t{1} << kSegmentOffsetBits) - 1) / (kShelfMajority * kMaxColumnsPerShelf);
  return {static_cast<uint32_t>(std::min(pool.data_disks_per_shelf, kMaxColumnsPerShelf)),
          static_cast<uint32_t>(extents_per_disk),
          static_cast<uint32_t>(std::min(pool.data_disk_size_bytes / kBlockSize / extents_per_disk,
                                         kMaxRowsPerExtent))};
}

// Returns geometry with as many extents as fit into disks of disk_size_bytes. The remainder that
// choose_geometry() leaves unused does not count as growth.
constexpr Geometry grow_geometry(Geometry geometry, uint64_t disk_size_bytes) {
  constexpr uint64_t kMaxExtentsPerDisk = 16384;
  const uint64_t block_count = disk_size_bytes / kBlockSize;
  if (block_count / geometry.extents_per_disk <= geometry.rows_per_extent) return geometry;
  geometry.extents_per_disk =
      static_cast<uint32_t>(std::min(block_count / geometry.rows_per_extent, kMaxExtentsPerDisk));
  return geometry;
}

}  // namespace pairstore::stripes
