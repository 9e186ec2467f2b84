#include "shelf/server/spare_space.h"

#include "config/topology.h"

namespace pairstore {
namespace {

// Leaves the released space to the checkpoints that it was released for.
constexpr Duration kSpareReallocationDelay = std::chrono::seconds(60);

}  // namespace

SpareSpace::SpareSpace(Runtime& runtime, const PoolLocator& pool, size_t shelf_index)
    : runtime_(runtime),
      directory_(pool.get_pair().shelves[shelf_index].directory),
      path_(fmt::format("{}/{}.spare", directory_, pool.get_pool().name)),
      size_bytes_(pool.get_pair().get_journal_region_size()),
      next_allocation_time_(runtime.get_time()) {
  const ShelfConfig& shelf = pool.get_pair().shelves[shelf_index];
  if (pool.get_settings().shelf.preallocate || shelf.has_devices() || !shelf.has_data_disks) return;
  for (const PoolConfig& config : pool.get_pair().pools) {
    sparse_disk_bytes_ +=
        config.data_disks_per_shelf *
        get_target_data_disk_size(config, get_columns_per_shelf(config), pool.get_shelf_count());
  }
}

void SpareSpace::allocate_if_needed() {
  if (sparse_disk_bytes_ == 0 || is_allocated_ || runtime_.get_time() < next_allocation_time_) {
    return;
  }
  const uint64_t free_bytes = runtime_.get_free_bytes(directory_);
  if (free_bytes >= sparse_disk_bytes_ + (2 * size_bytes_) || free_bytes < 2 * size_bytes_) return;
  is_allocated_ = runtime_.allocate_file(path_, size_bytes_);
}

bool SpareSpace::release_if_full() {
  if (runtime_.get_free_bytes(directory_) >= size_bytes_) return false;
  is_allocated_ = false;
  next_allocation_time_ = runtime_.get_time() + kSpareReallocationDelay;
  return runtime_.remove_file(path_);
}

}  // namespace pairstore
