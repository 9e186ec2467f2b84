#pragma once

#include "shelf/server/shelf_disk.h"

namespace pairstore {

// Detects a log disk that was rolled back without its mailbox disk. The log is never synced, so no
// controller learns its write generation. Instead, while it is being written, the shelf advances
// the generation periodically and copies it into the label of the mailbox disk.
class LogDiskTracker {
 public:
  explicit LogDiskTracker(Clock& clock) : clock_(clock) {}

  // Called first. The disks must outlive the tracker.
  void set_disks(ShelfDisk& mailbox_disk, ShelfDisk& log_disk, Duration interval);
  void record_write();
  // Gives a rolled-back log disk a new ID, so that no controller relies on it before its repair.
  Task<> invalidate_if_rolled_back();

 private:
  [[nodiscard]] bool is_rolled_back() const;
  Task<> write_markers();

  Clock& clock_;
  ShelfDisk* mailbox_disk_ = nullptr;
  ShelfDisk* log_disk_ = nullptr;
  Duration interval_{};
  proto::LogMarker marker_;  // The newest that this process has written.
  bool has_unmarked_writes_ = false;
  Task<> task_;
};

}  // namespace pairstore
