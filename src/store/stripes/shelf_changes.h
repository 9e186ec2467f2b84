// The conditions under which an operator can add or retire the data disks of a shelf.
#pragma once

#include "store/stripes/capacity.h"
#include "store/stripes/disk_table.h"

namespace pairstore::stripes {

// shape is that of the active shelves.
Status check_shelf_addition(const StoreEnvironment& environment, const DiskTable& disks,
                            const ArrayShape& shape, size_t shelf_index);
// data_bytes is the most host data that the pool may hold.
Status check_shelf_retirement(const StoreEnvironment& environment, const DiskTable& disks,
                              ArrayShape shape, size_t shelf_index, uint64_t data_bytes);

}  // namespace pairstore::stripes
