#pragma once

#include <vector>

#include "host/nbd/nbd_export.h"
#include "runtime/condition.h"

namespace pairstore::nbd {

// Decides when a connection may start its next request. Shared by the connections of one loop.
class Admission {
 public:
  Admission(Clock& clock, const NbdLimits& limits, size_t export_count)
      : limits_(limits), block_counts_(export_count), condition_(clock) {}

  [[nodiscard]] bool can_admit(size_t export_index, uint64_t connection_bytes,
                               uint64_t request_bytes) const {
    return block_counts_[export_index] == 0 && connection_bytes < limits_.connection_memory_bytes &&
           (total_bytes_ < limits_.total_memory_bytes ||
            connection_bytes + request_bytes <= limits_.guaranteed_memory_bytes);
  }

  // The memory that one connection uses has changed from old_bytes to new_bytes.
  void update_memory_use(uint64_t old_bytes, uint64_t new_bytes) {
    const bool was_full = total_bytes_ >= limits_.total_memory_bytes;
    total_bytes_ = total_bytes_ - old_bytes + new_bytes;
    if (was_full && total_bytes_ < limits_.total_memory_bytes) condition_.notify_all();
  }

  // No request to the export is admitted until each block_export() has its unblock_export().
  void block_export(size_t export_index) { ++block_counts_[export_index]; }
  void unblock_export(size_t export_index) {
    if (--block_counts_[export_index] == 0) condition_.notify_all();
  }

  // Notified when can_admit() may have become true. Waiters resume in the order of their arrival.
  Condition& get_condition() { return condition_; }

 private:
  NbdLimits limits_;
  uint64_t total_bytes_ = 0;
  std::vector<size_t> block_counts_;
  Condition condition_;
};

}  // namespace pairstore::nbd
