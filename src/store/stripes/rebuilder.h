#pragma once

#include "runtime/condition.h"
#include "store/stripes/segment_table.h"

namespace pairstore::stripes {

class Pacer;

// Restores the missing rows of every column that is on a usable disk, in place.
class Rebuilder {
 public:
  Rebuilder(StoreEnvironment& environment, SegmentTable& table)
      : environment_(environment), table_(table), work_added_(environment.runtime) {}

  void start_task() { task_ = run_rebuilds(); }
  // A disk may have become usable, or a column invalid.
  void check_for_work() { work_added_.notify_all(); }

  // Both count data bytes of the current rebuild.
  [[nodiscard]] uint64_t get_completed_bytes() const { return completed_bytes_; }
  [[nodiscard]] uint64_t get_remaining_bytes() const;

 private:
  Task<> run_rebuilds();
  // Takes segments from next_id on, which it shares with concurrent calls.
  Task<> rebuild_segments(SegmentId& next_id, Pacer& pacer);
  // Returns early if a disk fails.
  Task<> rebuild_segment(SegmentPointer segment, Pacer& pacer);
  // Starts the timeout of the current rebuild at the first call. Returns false once it has passed.
  bool try_wait_for_read_errors();

  StoreEnvironment& environment_;
  SegmentTable& table_;
  Condition work_added_;
  uint64_t completed_bytes_ = 0;
  std::optional<TimePoint> read_error_deadline_;
  Task<> task_;
};

}  // namespace pairstore::stripes
