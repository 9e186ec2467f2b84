#pragma once

#include "config/cluster_config.h"
#include "shelf/disk_array.h"

namespace pairstore {
namespace proto {
class RedundancyStatus;
}

// Returns the shelf's name and the stem of the disk's file, such as
// "pair0-shelf1/pair0-a-pool0-data0".
inline std::string get_data_disk_name(const PoolLocator& pool, DiskAddress disk) {
  return fmt::format("{}/{}-data{}", pool.get_pair().shelves[disk.shelf_index].name,
                     pool.get_pool().name, disk.slot_index);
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
  // Starts a scrub from the beginning.
  virtual void start_scrub() = 0;
};

}  // namespace pairstore
