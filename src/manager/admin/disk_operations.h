#pragma once

#include "manager/admin/pool_view.h"
#include "store/disk_manager.h"

namespace pairstore {

struct DiskLocator {
  PoolLocator pool;
  DiskAddress address;
};

// name is a result of get_data_disk_name().
Result<DiskLocator> find_data_disk(const ClusterConfig& config, std::string_view name);

// Returns the owner's report, or an error that says why the pool is offline.
Result<proto::RedundancyStatus> get_redundancy_status(const PoolView& view);

// Sends request to the owner. A refusal for lack of redundancy is retried while a shelf reconnects.
Task<Status> send_disk_change(Runtime& runtime, PoolLocator pool,
                              const proto::AdminRequest& request);

// Returns once a checkpoint has stored the disk's state.
Task<Status> fail_disk(Runtime& runtime, DiskLocator disk);
Task<Status> start_scrub(Runtime& runtime, PoolLocator pool);
Task<Result<proto::LossList>> fetch_losses(Runtime& runtime, PoolLocator pool);
Task<Status> discard_losses(Runtime& runtime, PoolLocator pool);

// Has the shelf install a disk in a slot that is out of service, and waits until the owner has
// accepted it. The rebuild continues afterwards. Refused if data depends on the disk that the slot
// had, unless accepts_data_loss.
Task<Status> replace_disk(Runtime& runtime, DiskLocator disk, bool accepts_data_loss);

// Has the running shelves install the disks that the cluster file lists and they lack, and waits
// until the owner has accepted them. Returns their count.
Task<Result<size_t>> add_disks(Runtime& runtime, PoolLocator pool);

// Has the running shelves extend the pool's data disks to get_target_data_disk_size(), and waits
// until the owner uses them. Returns that size. Repeating it is harmless.
Task<Result<uint64_t>> grow_disks(Runtime& runtime, PoolLocator pool);

}  // namespace pairstore
