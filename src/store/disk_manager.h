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

// What an operator can see of a pool's data disks and do to them. A change takes effect at once,
// and is durable after the next checkpoint, which it requests.
class DiskManager {
 public:
  virtual ~DiskManager() = default;

  [[nodiscard]] virtual proto::RedundancyStatus get_redundancy_status() const = 0;
  // Stops writing to the disk until it is replaced, and reads it only as a last resort. Refused if
  // the pool could not read all of its data, or could not write, without it.
  virtual Status fail_disk(DiskAddress disk) = 0;
  // Starts a scrub from the beginning.
  virtual void start_scrub() = 0;
};

}  // namespace pairstore
