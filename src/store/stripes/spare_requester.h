#pragma once

#include "store/stripes/replacement_controller.h"

namespace pairstore::stripes {

// Asks a shelf with devices for a spare in place of a disk that has failed for rebuild.spare_delay.
// The owner decides that, because only it knows whether data still depends on the disk.
class SpareRequester {
 public:
  SpareRequester(StoreEnvironment& environment, const DiskTable& disks,
                 const ReplacementController& replacements)
      : environment_(environment), disks_(disks), replacements_(replacements) {}

  void start_task();

 private:
  struct FailureHistory {
    uint64_t disk_id = 0;  // Of the slot's last available disk.
    // Grows while the disk fails and shrinks while it works, so one that mostly fails is replaced.
    Duration failed_time{};
    bool is_reported = false;
  };

  Task<> run_checks();
  // Returns true if the disk is due for a spare.
  bool update_history(size_t disk_index);

  StoreEnvironment& environment_;
  const DiskTable& disks_;
  const ReplacementController& replacements_;
  std::array<FailureHistory, kMaxDiskCount> histories_;
  size_t request_count_ = 0;
  Task<> task_;
};

}  // namespace pairstore::stripes
