#pragma once

#include "store/stripes/segment_table.h"

namespace pairstore::stripes {

// Decides when a disk that is replaced, rolled back or too small is given up and rebuilt. A shelf
// creates an empty file for each absent one, so a replacement may only hide an intact original.
class ReplacementController {
 public:
  // on_invalidation runs after disks were invalidated.
  ReplacementController(StoreEnvironment& environment, DiskTable& disks, const SegmentTable& table,
                        Callback<> on_invalidation);

  // Starts each rebuild that is safe, and retries the others periodically. Requires that every
  // segment is restored.
  void start_safe_rebuilds();
  // A new owner does not know yet which disks are unreadable. If disks need a rebuild already, it
  // decides at the first retry, after its first probes.
  void handle_restore();
  // See DiskManager.
  Status accept_replacement(size_t disk_index, bool accepts_data_loss);
  // True if some data is not readable from the other disks.
  [[nodiscard]] bool is_required(size_t disk_index) const;
  // True if an empty disk in its slot would be rebuilt without an operator.
  [[nodiscard]] bool can_replace(size_t disk_index) const;

 private:
  [[nodiscard]] DiskMask select_candidates() const;
  [[nodiscard]] bool can_rebuild_together(const DiskMask& candidates) const;

  StoreEnvironment& environment_;
  DiskTable& disks_;
  const SegmentTable& table_;
  Callback<> on_invalidation_;
  bool is_awaiting_probes_ = false;
  DiskMask reinstalled_disks_;  // Since retry_timer_ last expired.
  std::unique_ptr<Timer> retry_timer_;
};

}  // namespace pairstore::stripes
