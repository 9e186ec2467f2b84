#pragma once

#include <vector>

#include "host/nbd/nbd_export.h"
#include "runtime/condition.h"

namespace pairstore::nbd {

// Decides when a connection may start its next request. Shared by the connections of one loop.
class Admission {
 public:
  Admission(Clock& clock, const NbdLimits& limits, size_t export_count)
      : limits_(limits),
        export_share_bytes_(limits.total_memory_bytes / std::max<size_t>(export_count, 1)),
        exports_(export_count),
        condition_(clock) {}

  [[nodiscard]] bool can_admit(size_t export_index, uint64_t connection_bytes,
                               uint64_t request_bytes) const {
    const ExportBudget& volume = exports_[export_index];
    return connection_bytes < limits_.connection_memory_bytes &&
           (has_memory(volume) ||
            connection_bytes + request_bytes <= limits_.guaranteed_memory_bytes);
  }

  // The memory that one connection uses has changed from old_bytes to new_bytes.
  void update_memory_use(size_t export_index, uint64_t old_bytes, uint64_t new_bytes) {
    ExportBudget& volume = exports_[export_index];
    const bool was_full = is_full();
    const bool had_memory = has_memory(volume);
    total_bytes_ = total_bytes_ - old_bytes + new_bytes;
    volume.memory_bytes = volume.memory_bytes - old_bytes + new_bytes;
    if ((was_full && !is_full()) || (!had_memory && has_memory(volume))) condition_.notify_all();
  }

  // A client is a connection whose requests must be executed. remove_client() returns true if the
  // export has none left.
  void add_client(size_t export_index) { ++exports_[export_index].client_count; }
  bool remove_client(size_t export_index) { return --exports_[export_index].client_count == 0; }

  // Notified when can_admit() may have become true. Waiters resume in the order of their arrival.
  Condition& get_condition() { return condition_; }

 private:
  struct ExportBudget {
    uint64_t memory_bytes = 0;
    size_t client_count = 0;
  };

  [[nodiscard]] bool is_full() const { return total_bytes_ >= limits_.total_memory_bytes; }
  [[nodiscard]] bool has_memory(const ExportBudget& volume) const {
    return !is_full() || volume.memory_bytes < export_share_bytes_;
  }

  NbdLimits limits_;
  uint64_t export_share_bytes_;
  uint64_t total_bytes_ = 0;
  std::vector<ExportBudget> exports_;
  Condition condition_;
};

}  // namespace pairstore::nbd
