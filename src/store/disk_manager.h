#pragma once

#include "config/cluster_config.h"
#include "shelf/disk_array.h"

namespace pairstore {
namespace proto {
class RedundancyStatus;
}

// A controller can report a shelf that the caller's cluster file does not list yet.
inline std::string get_shelf_name(const PoolLocator& pool, size_t shelf_index) {
  return shelf_index < pool.get_shelf_count() ? pool.get_pair().shelves[shelf_index].name
                                              : fmt::format("unlisted-shelf{}", shelf_index);
}

// Returns the shelf's name and the stem of the disk's file, such as
// "pair0-shelf1/pair0-a-pool0-data0".
inline std::string get_data_disk_name(const PoolLocator& pool, DiskAddress disk) {
  return fmt::format("{}/{}-data{}", get_shelf_name(pool, disk.shelf_index), pool.get_pool().name,
                     disk.slot_index);
}

inline std::unexpected<Error> make_required_disk_error(std::string_view disk_name) {
  return make_error(ErrorCode::kFailedPrecondition,
                    "the other disks cannot rebuild all data of disk {}; restore the original "
                    "files of the disks that `pairstore disk list` does not show as online and "
                    "restart their shelves, or give up that data with --accept-data-loss",
                    disk_name);
}

// What an operator can see of a pool's data disks and do to them. A change takes effect at once,
// and is durable after the next checkpoint, which it requests. See is_record_uncommitted.
class DiskManager {
 public:
  virtual ~DiskManager() = default;

  [[nodiscard]] virtual proto::RedundancyStatus get_redundancy_status() const = 0;
  // Stops writing to the disk until it is replaced, and reads it only as a last resort. Refused if
  // the pool could not read all of its data, or could not write, without it.
  virtual Status fail_disk(DiskAddress disk) = 0;
  // Starts to rebuild a disk that is DISK_HEALTH_MISSING, and has no effect on any other. Refused
  // if data depends on the original disk, unless accepts_data_loss.
  virtual Status accept_replacement(DiskAddress disk, bool accepts_data_loss) = 0;
  // Makes new segments span the shelf, and relocates the others. It also ends a drain. Refused
  // unless the shelf has enough available disks. Requires Feature::kDataShelves.
  virtual Status add_shelf(size_t shelf_index) = 0;
  // Relocates all segments with a column on the shelf, and then forgets its disks. Refused if
  // the other shelves cannot hold the pool's capacity, or could not write.
  virtual Status retire_shelf(size_t shelf_index) = 0;
  // Starts a scrub from the beginning.
  virtual void start_scrub() = 0;
};

}  // namespace pairstore
