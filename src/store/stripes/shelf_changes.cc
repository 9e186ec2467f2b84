#include "store/stripes/shelf_changes.h"

#include "config/units.h"

namespace pairstore::stripes {
namespace {

Status check_shelf_listed(const PoolLocator& pool, size_t shelf_index) {
  if (shelf_index >= pool.get_shelf_count()) {
    return make_error(ErrorCode::kNotFound,
                      "the owner of pool {} has no shelf with index {} in its cluster file; update "
                      "that file, and run `pairstore rolling-restart`",
                      pool.get_pool().name, shelf_index);
  }
  return {};
}

}  // namespace

Status check_shelf_addition(const StoreEnvironment& environment, const DiskTable& disks,
                            const ArrayShape& shape, size_t shelf_index) {
  const PoolLocator& pool = environment.pool;
  if (Status status = check_shelf_listed(pool, shelf_index); !status) return status;
  if (disks.get_shelf_role(shelf_index) == ShelfRole::kActive) return {};
  const Geometry& geometry = disks.get_geometry();
  if (geometry.rows_per_extent >
      get_max_rows_per_extent(geometry.columns_per_shelf, shape.shelf_count + 1)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the extents of pool {} are too large for segments on {} shelves; move its "
                      "volumes to a new pool",
                      pool.get_pool().name, shape.shelf_count + 1);
  }
  std::vector<size_t> extent_counts;
  for (size_t slot_index = 0; slot_index < shape.disks_per_shelf; ++slot_index) {
    const DiskAddress address{static_cast<uint16_t>(shelf_index),
                              static_cast<uint16_t>(slot_index)};
    const DiskState state = environment.disks.get_disk_state(address);
    extent_counts.push_back(std::max(
        geometry.extents_per_disk,
        grow_geometry(geometry, state.size_bytes, shape.shelf_count + 1).extents_per_disk));
    if (state.is_available && state.size_bytes >= geometry.get_disk_size()) continue;
    return make_error(ErrorCode::kFailedPrecondition,
                      "disk {} is unavailable or smaller than {}; start its shelf with "
                      "data_disks_per_shelf = {}, and see `pairstore status`",
                      get_data_disk_name(pool, address), format_size(geometry.get_disk_size()),
                      shape.disks_per_shelf);
  }
  // Every segment spans every shelf, so a smaller shelf would take space from the others.
  const size_t segment_count = disks.count_segment_capacity(~DiskMask());
  if (!disks.has_unequal_disks() ||
      count_shelf_segments(extent_counts, geometry.columns_per_shelf) >= segment_count) {
    return {};
  }
  const uint64_t column_size = segment_count * geometry.get_extent_size();
  return make_error(
      ErrorCode::kNoSpace,
      "pool {} uses {} of each shelf, counting at most {} of one disk, but {} has less; "
      "give it larger disks",
      pool.get_pool().name, format_size(column_size * geometry.columns_per_shelf),
      format_size(column_size), pool.get_pair().shelves[shelf_index].name);
}

Status check_shelf_retirement(const StoreEnvironment& environment, const DiskTable& disks,
                              ArrayShape shape, size_t shelf_index, uint64_t data_bytes) {
  const PoolLocator& pool = environment.pool;
  if (Status status = check_shelf_listed(pool, shelf_index); !status) return status;
  if (disks.get_shelf_role(shelf_index) != ShelfRole::kActive) return {};
  const std::string& shelf_name = pool.get_pair().shelves[shelf_index].name;
  if (--shape.shelf_count < kMinDataShelfCount) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "pool {} needs data disks on {} shelves; add another shelf before you retire {}",
        pool.get_pool().name, kMinDataShelfCount, shelf_name);
  }
  if (!shape.can_hold_with_parity(data_bytes)) {
    return make_error(ErrorCode::kNoSpace,
                      "without {}, the disks of pool {} are too small for {}; lower its capacity, "
                      "add another shelf, or raise data_disk_size and run `pairstore disk grow`",
                      shelf_name, pool.get_pool().name, format_size(data_bytes));
  }
  const DiskMask other_disks = disks.select_disks([shelf_index](const Disk& disk) {
    return disk.is_usable() && disk.address.shelf_index != shelf_index;
  });
  if (disks.count_columns(other_disks) == disks.get_full_data_column_count()) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "pool {} needs all its other shelves to take the data of {}; start or replace "
                    "the disks that `pairstore disk list` does not show as online",
                    pool.get_pool().name, shelf_name);
}

}  // namespace pairstore::stripes
