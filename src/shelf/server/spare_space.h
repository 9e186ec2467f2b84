#pragma once

#include "config/cluster_config.h"
#include "runtime/runtime.h"

namespace pairstore {

// With sparse disks, a full file system blocks checkpoints, and only a checkpoint lets the pool
// reuse the space of a deleted volume. So a shelf whose file system could fill keeps a file as
// large as the pool's journal, and removes it when the journal holds a deletion (journal/0430).
class SpareSpace {
 public:
  SpareSpace(Runtime& runtime, const PoolLocator& pool, size_t shelf_index);

  // Call periodically. Does nothing with shelf.preallocate.
  void allocate_if_needed();
  // Implements ShelfOpcode::kReleaseSpareSpace. Returns true if it has removed the file.
  bool release_if_full();

 private:
  Runtime& runtime_;
  std::string directory_;
  std::string path_;
  uint64_t size_bytes_;
  uint64_t sparse_disk_bytes_ = 0;  // Of all pools in the shelf.
  bool is_allocated_ = false;
  TimePoint next_allocation_time_;
};

}  // namespace pairstore
